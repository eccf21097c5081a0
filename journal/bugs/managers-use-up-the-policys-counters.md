# Managers used up the policy's counters

- **Found by** a model that followed the other models' leads.
- **How it showed.** Two managers reached different sets of new devices while a third was down. The counter floor rose by 2,500 a second, which would have used up its 24 bits in 111 minutes.
- **Cause.** Each leapt whenever the floor was for another set of new devices than the one that it saw.
- **Fix.** The leap is made only when a device is about to be admitted. A record of the leap on each device was the first idea, but three overlapping views would still have chased each other.
- **Cost.** None.
- **Test.** `NewMemory.CostsNoCountersWhileItWaitsForAManager`.
