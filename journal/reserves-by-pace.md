# Dividing the cap on reserves

**The problem.** All reserves together may hold 2% of a full pool, and that was cut evenly. Across a real network [the busiest hosts ran dry](where-the-time-goes.md), while the quiet ones held blocks only to save packets.

**The choice.** A worker's record says the most that its reserve was lately asked for during one refill. Two eighths of the cap go evenly, five go by that count, and one is in no cap.

## What was tried

These are single runs on the simulated clock. *The main job* is one worker of each of its 64 hosts, with a round trip of 10 ms and phases of 6 s. *Long tails* is `inserts/overload.toml` at an eighth, with 4,000 packets a second, as the pool runs out.

| Goes evenly, and by pace | Pace is | The main job: takes that wait, steady / at three times the load | Its reserves hold | Long tails: take p99, in round trips |
|---|---|---|---|---|
| All, none | | 2.3% / 14.4%, with a p99 of 1.5 s | 1.34% | 13 |
| Half, half | The record's want | 0.1% / 0.1% | 1.40% | 571 |
| Three eighths, half | The same | 0.2% / 0.1% | 1.18% | 654 |
| Half, half | What is drawn in a refill | 0.0% / 0.1% | 1.41% | 3 |
| None, seven eighths | The same | 0.1% / 0.3% | 1.21% | 272 |
| **Two eighths, five** | **The same** | **0.0% / 0.1%** | **1.20%** | **16** |
| Eight times the cap | | 0.0% / 0.0% | 2.50% | |

- **Wants lost.** They are 1 until a worker has been refused, and know nothing of the round trip or of one large take. A quiet worker with a long tail of sizes then had too little for a single take.
- **Dividing all of the cap raised what lies idle,** because caps that follow the load are better filled. With half and half, 96.9% was held as the pool ran out, where a test asks for 97%. Hence the eighth that is left out.
- Max-min shares of the needs were not built. At three times the load the needs add up to 6% by arithmetic, and the level would be back near the even cut.

The cap is one number for each host, since the figures have no room for one for each worker. So one busy worker among seven idle ones gets an eighth of its host's part.

[On 70 machines](where-the-time-goes.md) the takes' p99 then came down to about that of `noop`.
