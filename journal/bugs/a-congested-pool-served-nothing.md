# A congested pool served nothing

**Problem.** 64 devices on one core served 500 of 4,000 inserts a second, and caches lost a fifth of their blocks in 8 s. Workers used eight cores.

**How it was traced.** The devices' core was full before any insert, so the load was not the cause. `placement_speed --one-core` repeated it with 5,000 packets a second for 16 devices: within 3 s every worker had dialled every device, and judged nearly all of them late.

**Cause.** Three rules made a loop.

1. Congestion excused a wait of at most 500 ms. Past that every device in use was late.
2. A device that the worker had never asked counted as prompt, so the late ones stayed late, and their blocks counted for nothing. Every claim then seemed large, and asked all devices for the facts.
3. With no figures, so did every insert under a new ceiling. Those requests made the round trip longer still.

**Fix.** Congestion excuses up to 5 s. In a congestion a late device is used again at its next answer, unless an eighth of the worker's blocks lie on prompt ones. And a ceiling is then enough to evict by.

| Inserts served within 100 ms, of 40,000 a second, on the simulated clock | 16 devices | 64 |
|---|---|---|
| Before | 0 | 0 |
| Without the first | 0 | Not run |
| Without the second | 15,000 | 0 to 3,000 |
| All three | 15,000 | 8,000 to 21,000 |

The rows lacking one were measured with some of the following rules on. [Seven more rules](../growth-by-pace/congestion-rules.patch) were tried, such as no looks at other devices, and a ceiling that outlasts the inserts. Six changed nothing. Asking only the devices that it lies on for the facts kept 5 points more on 64, and was left out as one more rule.

On real processes, in one run each, the 64 devices then served 3,900 to 4,100 a second and caches held 97%. That includes [figures that stand](../standing-budgets.md). **A second's p99 was still 0.5 to 2.7 s,** since upkeep alone fills that core.
`APoolThatStartsOnStarvedDevicesGoesOnServing` holds it.
