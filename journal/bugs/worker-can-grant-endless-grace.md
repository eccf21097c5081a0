# A worker could spare its host the fence for ever

- **Found by** a model that tested the guards.
- **How it showed.** One store over the wire gave a year of grace, and the dead host kept its blocks.
- **Cause.** The device took any value.
- **Fix.** It cuts the value to 60 s from now.
- **Cost.** None.
- **Test.** `Grace.IsCutToItsLimitHoweverMuchIsAskedFor`.
