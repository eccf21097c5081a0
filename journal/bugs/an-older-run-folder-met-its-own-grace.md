# An agent with an older run folder waited out its own grace

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A host was out for 60 s if a worker was paused as its agent stopped, and the agent then started from an older run folder.
- **Cause.** The agent had asked for the whole grace, and the device refused any fence for silence during that.
- **Fix.** A host's own agent may fence it during an agent's grace. The grace for following a device's new address still stands.
- **Test.** `StoppedAgent.MayDoSoThoughItHadAskedForItsWholeGrace`.
- **Cost.** A second machine with the same head can take over during that grace, if none of the first one's workers beats.
