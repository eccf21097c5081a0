# A device's new address fenced the hosts that waited for it

- **Found by** a model that tested the control plane.
- **How it showed.** The new file reached the managers 8 s before the hosts, and every host was fenced for silence.
- **Cause.** A manager that reaches a device counts silence at once.
- **Fix.** A device that starts at another address gives 60 s of grace to each host that has not beaten since, from when the first manager connects.
- **Cost.** A host that is dead at such a move keeps its blocks for 60 s. One whose file takes longer is still fenced.
- **Test.** `Grace.GoesToHostsThatHaveNotFollowedAMoveWhenAManagerHas`.
