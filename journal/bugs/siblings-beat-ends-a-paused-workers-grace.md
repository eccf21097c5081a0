# A sibling's beat ended a paused worker's grace

- **Found by** a model that tested the real programs.
- **How it showed.** An agent was stopped, a worker paused, and the device restarted. When the host's other worker then ended, the paused one was fenced after 5 s, not 60.
- **Cause.** The device allowed for an earlier server's connections only while it had heard nothing from the whole host.
- **Fix.** It also does while any slot that holds blocks has yet to connect to this server.
- **Cost.** If such a worker dies unseen, its blocks wait for up to 60 s.
- **Guessed wrong.** That a running worker always renews its link for claims. That link waits for the agent, so a shutdown took over 25 s. A beat now counts too.
- **Tests.** `StoppedAgent.HasItTooIfASiblingHasBeatenSinceAndThenHungUp`, and the one after it.
