# SIGTERM to the `up` of an upgraded pool freed it

- **Found by** a model that tested the operator's commands.
- **How it showed.** Every daemon under `up` was upgraded from 0.3.0. SIGTERM to `up`, which 0.4.0 says keeps the memory, then ended every claim.
- **Cause.** The steps left the `up` of 0.3.0 running, and that release frees the pool at SIGTERM.
- **Fix.** No later program can change what the old one does, so the changelog's first step is to end it with SIGKILL and run the new one. The case passes with that step, and cannot without.
- **Cost.** None.
- **Test.** `test_a_pool_under_up_keeps_its_claims_through_the_changelogs_step` in `tests/release/test_upgrade.py`.
