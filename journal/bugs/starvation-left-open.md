# Starvation that is left open

Found by a model that tested room and refusals. Each is a refusal under pressure that loses nothing, and no fix was tried: changes to the shares have broken other rules before, so these come after every loss and wrong answer.
`tests/cluster/test_known_bugs.py` runs each script, and expects it to fail.

| Script | How it shows |
|---|---|
| `hopeless_waiter_starves_a_smaller_one` | A host that holds nothing waits 15 s for 600 blocks behind a claim that cannot fit, and is refused |
| `waiting_claim_starves_beside_idle_room` | A host below its share waits 20 s for 800 blocks, and is refused |
| `run_starves_among_evicting_caches` | A run of 512 blocks is refused after 25 s, in which a cache turned the pool over 167 times |
| `extent_add_gets_no_room` | An add of 8 blocks is refused for the quota, which the host's own cache fills |
| `quota_needs_a_manager` | With no manager, a host that holds nothing is refused 200 blocks of a quota of 512 on several devices |
