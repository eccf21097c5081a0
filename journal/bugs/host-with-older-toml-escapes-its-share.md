# A host whose `cluster.toml` lacked a device got no share

- **Found by** a model that tested the core under faults.
- **How it showed.** In a full pool its cache held about 100 blocks of a share of 768.
- **Cause.** A head's records lie on a device that follows from the number of devices, so the host and the managers looked in different places.
- **Fix.** The managers also serve the homes that a host would have if it did not know the latest devices. That gave it only 620 to 650 blocks, since the rest of its room lay on the device that it lacks. So while its demand is steady, they also gather that room on one of its own devices, as for a placed claim.
- **Cost.** One more load and store in each round, for such a host. Other hosts are asked to move blocks for it, as they are for one that is cut off from a device for long.
- **Test.** `src/daemons/manager/manager_test.cc`, `FiguresAlsoGoToTheHomeOfAHostThatLacksTheLatestDevice`. `OthersMoveOffTheDevicesOfAHostThatLacksOneWhileItsDemandIsSteady` in `water_level_test.cc` beside it, and `test_a_host_whose_file_lacks_a_device_gets_its_share` in `tests/room/test_fair_shares.py`.
- **A fault of the first fix.** It asked every other host to move, so a cache whose file lacked the device too was emptied. A model that tested the fix found that. Only hosts that have every device, and are claiming, move now: `NobodyMovesForSuchAHostWhoCouldNotOrWouldNotClaimAgain`.
- **Still open.** Beside an idle cache such a host stays at about 50 blocks of a share of 256, since that cache is not asked for blocks on the right device. A fix would direct its debt there, and ask for no more. `ExpectedToFailAnIdleHostPaysItsDebtWhereSuchAHostCanUseIt` shows it.

A model that tested these fixes found two more cases. A cache under a quota that was asked to move fell from 300 blocks to 151 and stayed there, which 0.3.0 did not do. So no host with a quota is asked now, at the cost that
the other host gets less, as `ExpectedToFailAHostWithAQuotaMovesForSuchAHost` shows. And of two hosts that both lack a device, the later gets nothing, since the pool does not seem full. That is **open**, with no fix tried: see `WaterLevelTest.ExpectedToFailTwoSuchHostsShareTheDeviceThatTheyHave`.
