# Chance failures in the tests of room, extents, faults and agents

Each test was read, and run while its threads were held up for up to a second. *Seen* means that it failed then.

| Test | Cause | Fix | Seen |
|---|---|---|---|
| Three of the order of hand-overs on two devices | An accept passes over a device that is silent for 50 ms, as documented. One test also timed that | `OffersOnTwoDevices` judges order and delay on the simulated clock. Processes always show the order within a device | Yes |
| `an_accept_with_no_time` | Its one look ends after 100 ms | It may fail only after that long | Yes |
| `what_is_not_accepted_goes_back` | The accept waits only 50 ms for the rest to be freed | It waits. `the_rest_of_an_extent_is_free` judges the moment | No |
| Four that list the rejections | An agent dials again after 200 ms, and its old beat is logged as `replaced` | `rejections` leaves those out | Yes |
| Eight that fill several devices as they set up | A device that is silent for 0.5 s counts as full | `wait=True` | Two |
| Five in which claims that fit must not be refused | The same, or the quota does not move in 0.8 s | `Unrefused` allows a refusal only after 0.5 s, or while a device is late. Time alone was not enough: a device that was silent already gives a refusal in 4 ms | Three |
| `few_claims_within_the_quota_wait` | Up to 43 of the first 1,200 claims wait with no stall, and none later. The limit was 50 of 5,000 | The same 1%, of 20,000. The bug made 3% wait throughout | Reached 45 |
| `a_cache_keeps_its_part_of_a_quota` | [A fault of the managers](a-silent-draining-device-halves-a-cache.md) | Mended | Yes |
| `a_waiting_claim_moves_on` | In 4 runs of 240 the willing holder was no longer asked, probably since a debt of 250 ms had made it firm. Answering every kind of request did not cure it | It releases a block every 3 s, where 52 are needed | Yes |
| `whose_file_lacks_a_device` | Probably that a pause of 0.3 s ends the steady demand that promise 12 needs | Its 10 s count from the last such pause | Yes |
| Those with a `Hoarder` | A listener that stands still is asked again, and paid twice. Two threads raced for its last claim. `fill` stopped at any refusal | It skips repeats, and fills to a count | No |
| `a_take_is_an_ordinary_claim`, `gives_its_blocks_back_when_asked` | An unused reserve shrinks after a second, and none serves from a silent device | The first needs one undisturbed round. The second takes first | No |
| Promise 2 | It raced the known refusal of the last blocks | It waits for them | No |
| `race_through_a_second_reboot` | A trapped request is sent again after a second | The repeats are trapped too | No |
| `whole_or_nothing`, `stream_of_rings`, `old_quota`, the status in `joins_a_full_pool` | A short wait, or none, stood for a condition | They wait for it | No |
| Seven with a short timeout, lifetime or sleep that was not the subject | A stall outlasts it | It is longer | No |

What remains needs a stall of about a second at one moment. A worker that misses its stopping agent's roll call gets 60 s of grace, which three tests of shutdown do not expect. A worker whose trapped request is sent again before the test pauses it finishes its call.
