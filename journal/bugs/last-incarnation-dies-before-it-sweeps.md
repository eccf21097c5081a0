# The last incarnation of a wrap died before it could sweep

- **Found by** the simulation in the narrow build: seed 1144 broke promise 4, in the scene in which every host keeps rebooting with no manager.
- **How it showed.** Each of three hosts attached as the last incarnation of its wrap, and lost power a millisecond later. Every later attach was refused, and nothing was swept until a manager came. With 15 bits it takes 32,768 attaches of each host with no sweep between them.
- **Cause.** Only a live incarnation may sweep. An agent whose attach had to wait for a sweep fenced its predecessor, and so ended the last party that could do one. [The earlier fix](every-host-locked-out-after-a-wrap.md) assumed that the last incarnation lives long enough.
- **Wrong guess.** The graces for paused workers and new addresses, which had just changed. No grace is involved.
- **Fix.** Such an agent sweeps in its predecessor's name, and then fences it. If it dies meanwhile, the next agent carries on. The device could sweep within the attach instead, but that would hold a lane for a whole sweep, and would not help with a device of 0.5.0.
- **Cost.** That fence comes one sweep later.
- **What remains.** The fence follows even if the sweep fails, as on a broken link. With every head wrapped, that still needs a manager.
- **Test.** `AgentTest.SweepsForTheLastIncarnationOfAWrapIfThatDiedFirst`. `AgentWithNoManager.ExpectedToFailAttachesAfterAWrapThoughItsSweepWasCutOff` shows what remains: two minutes after the link is back, the host is still locked out. Without the cut it attaches.
