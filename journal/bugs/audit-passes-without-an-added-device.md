# `audit` passed without reading every device

- **Found by** a model that tested the operator's commands.
- **How it showed.** It said that the promises held, from a folder that lacked a device, and after following while one was added.
- **Cause.** It took its devices from `cluster.toml` once, and never asked the pool.
- **Fix.** At the end it reads the file again, audits the devices that are new, and lists as incomplete any that the pool has and the file lacks. `log`, `events` and the list of quotas fail likewise. A stalled device now makes the audit incomplete too. A first attempt followed an added device as soon as it appeared. That took more code, and the script still failed, since it damages records that the follower has already read.
- **Cost.** A long `--follow` fails if an added device's log has wrapped. Each command reads the pool's status once more.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_device_that_is_added_is_audited_or_named`.
