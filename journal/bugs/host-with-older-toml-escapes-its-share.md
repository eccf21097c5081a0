# A host whose `cluster.toml` lacked a device got no share

- **Found by** a model that tested the core under faults.
- **How it showed.** In a full pool its cache held about 100 blocks of a share of 768.
- **Cause.** A head's records lie on a device that follows from the number of devices, so the host and the managers looked in different places.
- **Fix.** The managers also serve the homes that a host would have if it did not know the latest devices. That gave it only 620 to 650 blocks, since the rest of its room lay on the device that it lacks. So while its demand is steady, they also gather that room on one of its own devices, as for a placed claim.
- **Cost.** One more load and store in each round, for such a host. Other hosts are asked to move blocks for it, as they are for one that is cut off from a device for long.
- **Test.** `src/daemons/manager/manager_test.cc`, `FiguresAlsoGoToTheHomeOfAHostThatLacksTheLatestDevice`. `OthersMoveOffTheDevicesOfAHostThatLacksOneWhileItsDemandIsSteady` in `water_level_test.cc` beside it, and `test_a_host_whose_file_lacks_a_device_gets_its_share` in `tests/room/test_fair_shares.py`.
- **A fault of the first fix.** It asked every other host to move, so a cache whose file lacked the device too was emptied. A model that tested the fix found that. Only hosts that have every device, and are claiming, move now: `NobodyMovesForSuchAHostWhoCouldNotOrWouldNotClaimAgain`.

Models that tested these fixes found three more cases. Each was then run on real processes, with two hosts on 2,048 blocks, of which the later host's file names 1,024.

| The other host | Cause | Fix | The later host then held |
|---|---|---|---|
| Is an idle cache | It paid its debt on any device, and what came free out of reach seemed to cover the want | It pays on a device that the host has. Free blocks out of reach are no room, once the demand is steady or room is short | 996 after 2 s. It was 800 while debts were directed only under steady demand, since some had been paid by then |
| Has a quota | Asked to move, it fell from 300 blocks to 151, since its parts stayed behind. So it was no longer asked | It moves a sixteenth at a time, and the managers move what is left of its quota to the lacked device | 1,024 after 8 s, while the other dipped from 800 to 762 |
| Lacks the device too | The pool did not seem full | Hosts that lack the same devices share the others, once a demand among them is steady | 512 after 5 s |

**A wrong guess.** Letting a host move only within its usual parts passed the unit test, and changed nothing on processes: a host at its quota has filled those, and the other stayed at 624.

**A fault of the first form,** found by reading. All that was free out of reach was added to the want, so beside a large new device the other host evicted with 3,000 blocks free.
It now adds no more than others could give on the host's own devices: `NoRoomIsKeptForSuchAHostThatItCouldNeverUse`.
A model that tested the fix found that too, and that others' growth was curbed as if such hosts could take the whole pool: 193 of 350 claims were refused with 2,526 blocks free. They now count only for what they can reach: `TwoSuchHostsCurbNobodyOnTheDeviceThatTheyLack`.

Hosts that lack different devices [were mended later](hosts-that-lack-different-devices.md).

**Tests.** `AnIdleHostPaysItsDebtWhereSuchAHostCanUseIt`, `AHostWithAQuotaMovesForSuchAHost` and `TwoSuchHostsShareTheDeviceThatTheyHave` in `water_level_test.cc`, and `confined_host_test.cc`.
