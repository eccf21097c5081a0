# A host lost its time to follow a new address, or kept it after following

Found by a model that tested the real programs.

| How it showed | Cause | Fix |
|---|---|---|
| A host whose agent had lately restarted was fenced 3 s after the old address ended | The device's excuse and a stopped agent's grace share a word, and the agent took any value for its predecessor's | An excuse has a tag in its lowest bits. An agent neither shortens nor ends it until it is at the address that the managers dial |
| So was any late host, if the device had restarted with its new file a minute before the managers followed | The device compared the managers' word with the name under which it had started | It compares that with their last word, which it keeps in its memory |
| After a change was undone, a host that crashed kept its blocks for 55 s | Only an agent whose own file changed ended its excuse | Each agent looks every 4 s, in a load that it made already |

- **Not chosen.** A word of its own, since the head's record is full and managers of 0.5.0 would not heed it. Letting nobody end an excuse, since every crash in that minute would be fenced late.
- **Cost.** The tag takes up to 17 ms off the 60 s. A host that reaches the device by another name than the managers keeps its whole excuse. An agent of 0.5.0 still ends it at a restart.
- **Tests.** `AgentTest.KeepsItsTimeToFollowANewAddressThroughRestartsUntilThatIsUndone` and `Grace.BeginsWhenAManagerFollowsThoughTheServerRestartedWithItsAddressLongBefore`.
