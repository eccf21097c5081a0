# Commands called a distant device silent

- **Found by** a model that tested the operator's tools.
- **How it showed.** With a round trip of 0.8 s, `status`, `health`, `quota`, `silence` and `extent add`, `release` and `list` said after 5 s that the device did not answer. Changes of policy worked, [unless another device was near](changes-call-a-distant-device-silent.md).
- **Cause.** A status takes seven round trips with its handshake, and had 5 s for all of them. The extent commands also had 10 s in all. The first guess, a channel's patience of 1 s, was wrong, since each step of a handshake renews that.
- **Fix.** A status goes on for as long as the device answers, for up to a minute more, as a change does. The live page and `Fabric`'s calls keep to their timeouts. `extent add` first times one reading, since an add waits for a silent device until its limit.
- **Cost.** `extent add` reads the pool once more, which takes 1 s beside a paused device.
- **Measured** through a proxy at 0.8 s, once each with one device and with two: `status` takes 6 s, `extent list` 11, `release` 14 and `add` 11 to 19. A round trip of over 1 s still counts as silence.
- **Test.** `Quorum.AStatusWaitsForADistantDeviceOnlyWhileThatAnswers`, and the long `test_commands_do_not_call_a_very_distant_device_silent`.

## Still open: a round trip of over 1 s

Until its first answer, a distant device looks like a paused one, so each second of patience is paid beside every paused device. An attempt gave a command's links 4 s in place of 1:

| | Now | With 4 s |
|---|---|---|
| `status` at a round trip of 1.5 s | fails | works, in 9.1 s |
| `fence` at 1.5 s | fails | fails, since its first reading outlasts the timeout |
| `status` at 3 s | fails | fails |
| `status` or `health` beside a paused device | 2.1 s | 4.1 s |
| `extent reclaim` beside one | 6.0 s | 9.1 s |

Each ran once. It moved the limit for reads alone, and slowed the commands that an outage calls for, so it was taken out. `test_a_round_trip_of_3_s_is_no_silence` is expected to fail.

`extent reclaim` was suspected of waiting a minute for its count of blocks, since it gives `held_by` 60 s. It does not: beside a paused device that call ends after 1.0 s. The minute passes only while a device answers.
