# Paused readers made a third host miss for 10 s

- **Found by** a model that read 0.5.0. Another showed it with 20 paused processes, each in eight gets of 1,024 keys.
- **Cause.** Their answers filled the 8 MiB that a device keeps for one host's waiting letters.
- **Fix.** When that is spent, the device ends the host's letters to receivers that have taken nothing for 50 ms. An allowance for each receiver would have multiplied the bound on memory.
- **Cost.** Those gets miss, where they used to have 10 s.
- **Test.** `Letters.ToAStalledReceiverGiveWayWhenTheSendersAllowanceIsSpent`.
