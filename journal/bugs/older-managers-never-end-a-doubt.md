# Managers of 0.3.0 never end a doubt

- **Found by** a model that tested the fixes to the daemons.
- **How it showed.** Midway through an upgrade a device and all the agents restarted together. Changes of policy were made, but exited with 1 and advised starting managers that ran.
- **Cause.** It came with [the lasting doubt](restored-device-loses-a-ban.md). A manager of 0.3.0 does not say that it has brought its disk to a device that already serves.
- **Fix.** The refusal is right, since nothing shows that the change will hold. The message and the changelog now say to upgrade the managers. A rolling upgrade does not meet it, because the agents have marks.
- **Cost.** None.
- **Test.** None of its own: only the advice changed.
