# Changes of policy failed or crawled beside a slow device

- **Found by** a model that tested the control plane of 0.5.0, and models that ran it under stress and audited its checks.
- **How it showed.** A command never heard a device 0.22 s away. A paused device delayed an unban by 1.4 s. A change that was past its timeout failed at one slow sync, or blamed managers that ran. With a device 0.3 s away, a quota was not shared out within 65 s.
- **Cause.** A late reply was forgotten if it came during the next reading. Each reading waited 150 ms for a stalled device anew. Any hindrance ended a change in overtime. And each round of allotments spoils those under way, so four parties that began again at once never let one end.
- **Fix.** A device is slow if it has answered since the start of the reading that it lagged in, and otherwise gets 2 ms. The timeout counts from when the change was last unhindered, which is safe now that a command acts once. The loser of a round waits for as long as a round takes.
- **Not chosen, or guessed wrong.** The longer overtime was expected to be enough. The duel of rounds showed only with it. From 0.6 s, managers that ran were still blamed, since they wait for that device too. So the timeout also grows by 16 readings, which mends it up to 0.7 s.
- **From 0.8 s** an unban still acted nowhere, since a manager answered no device until it had settled with all. While one steadily lags, a manager now settles with the others beside each round, and answers them. It passes for ready there only if it was so when that settlement began. A command also gives its writes the patience that its last reading took. A settlement for each device was not needed.
- **Cost.** Managers read the other devices twice as often while one lags. The unban takes 0.3 to 0.4 s.
- **Tests.** `LaggingDevice.*` and `test_a_change_that_is_past_its_timeout_outlasts_a_managers_short_stall`.

A model that tested the core then found two more.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A healthy device waited 6 to 20 s after its restart | A settlement that had left it out was still waiting for the stalled one | A device whose reading is overdue counts as lagging too, from any moment of a round | `LaggingDevice.KeepsNoOtherWaitingAfterItsRestart` |
| Beside a device 0.25 s away, a quota's parts never moved | Every round of fair shares gave up on that device, before it noted the wants | The patience grows by the device's steady lag | `FairShares.AQuotaMovesBesideASlowDevice` |

That patience alone failed hosts whose home is the slow device, probably because their workers take it for silent. Managers now read the next home too. The unit test shows only this second fault: the first showed on real processes alone.
From 0.5 s the parts still did not move, [for a cause in the worker](a-distant-device-keeps-a-quota-from-moving.md).
