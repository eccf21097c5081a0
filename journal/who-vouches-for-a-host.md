# Who vouches for a host while its agent cannot

**Problem.** Ten tests showed a healthy host losing claims or hand-overs, or a dead worker keeping its blocks. In most, something less than the agent spoke for the host: a bare beat at a device's old address, or workers that beat for a stopped agent.
Those could say that the host lived, but not which workers did.

**While the agent runs,** the poorer substitute is gone. One `IncarnationKeeper` does all of the work, wherever the device last answered.

**While it is stopped,** the host's kernel still knows who lives. Only the second and the last two rows were built.

| Option | Verdict |
|---|---|
| The agent leaves a small process behind | It would know everything, but systemd and containers kill it with the agent, and it would run the old program through an upgrade |
| Always 60 s of grace | Each shutdown then keeps its blocks for 60 s, where 10 are promised |
| 60 s, cut short when the last worker hangs up | A worker that dies before its link for beats has opened never hangs up there |
| A worker whose connections close is dead | No. A reset would cost a living worker its claims |
| **5 s, lengthened to 60 if a worker is still connected when the fence comes** | Any connection counts, so it needs nothing of the library. It errs only towards keeping blocks |
| **The stopping agent gives each worker its siblings' lock files** | A worker sees a death by the agent's own test, and fences and sweeps the slot on its link for beats |

**What that widens.** While its agent is stopped, a worker may fence another slot of its host, and the audit allows that. The host was the trust boundary already.

**What no design can do.** If no process of the host runs, none can see a death: the last worker's blocks take 5 s, and those of one whose siblings are all paused wait for them or for the agent.
Take two runs with the agent stopped and the siblings paused. In one the worker is killed. In the other it is paused, and a proxy closes its links. Every party outside the host sees the same bytes in both, so it does the same in both,
and in the second the claims must stay. `test_stopped_agent.py` has both runs, the first as an expected failure.

**A wrong guess.** I took sweeping to be open to anyone live, as a comment said. The first run fenced the slot and freed nothing, since workers may not load the stale lists. They may now ask for a step, which frees all that it takes.
