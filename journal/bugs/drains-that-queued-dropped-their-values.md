# Drains that queued for one full heir dropped their values

- **Who.** Found by a model that tested leaving hosts. 0.6.0 has it too.
- **How it showed.** Four hosts were drained across 40 ms, and their one heir was at its quota, with older values. Those that waited for 30 s dropped 9,180 of 9,600 values, and exited with 0.
- **Cause.** An heir copies for one giver at a time. The others counted its refusals as rounds without progress, and gave it up. That was all that reading showed, and mending it did not help. The heir also waited a round trip before each refusal, so the repeated proposals came faster than it answered, and it seemed silent.
- **Fix.** An heir refuses without a round trip. A refusal by a busy heir begins that count again, and a giver does not end while an heir is busy.
- **Test.** `Bids.WaitsItsTurnAtABusyHeirWithoutEnd`. The backlog has no test of its own, since it takes a slow link and most of a minute.
- **Cost.** A drain that must drop values waits up to 30 s for an heir that is busy with another.
