# The machine that booted earlier kept a head whose incarnations had wrapped

- **Found by** a model that read [the fix before it](one-boot-fences-a-rival-again-and-again.md). A unit test then showed it every time.
- **How it showed.** A second machine's attach had to wait for a sweep, so it only fenced the first. The first attached again after the sweep, and the second, whose turn was spent, waited for good.
- **No block had two holders,** as was feared: a device has one live incarnation for each head, whoever wins. It takes 32,767 attaches while one block stays unswept.
- **Cause.** A fenced agent gave way only to a live rival.
- **Fix.** The fence's cause shows that a successor is waiting, and the fenced agent leaves the head to it for 5 s.
- **Not chosen.** Waiting for good, since the successor may have died. Dropping that fence, since a living predecessor's leases would then hold the attach up for ever.
- **Cost.** If the successor dies, the host is out for those 5 s. If it stalls for longer, either machine may win, and `health` names the other.
- **Tests.** `WrappedHead` in `agent_test.cc`.
