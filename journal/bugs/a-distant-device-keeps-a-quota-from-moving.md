# A device 0.5 s away kept a quota's parts from moving

- **Found by** a model that tested the fix for [a slow device](changes-beside-a-slow-device.md).
- **How it showed.** Under a quota of 100 on two devices, a waiting claim of 80 was refused after 30 s.
- **Cause.** The managers never heard of the want, as a trace of both sides showed. A worker told them only after it had read every device, and it takes one that needs over 0.5 s for silent.
  Where it did tell them, the want stood for 250 ms, and they look only once in a round trip to the slowest device.
- **Fix.** The worker tells them if the claim fits by the devices that answer. They count for themselves, so a wrong want moves nothing. It stands two of the slowest round trips longer, up to 2 s.
- **Wrong guess.** The managers' new patience was blamed, since 0.5 s had passed before it. It did make their looks rarer, but it is needed, and 0.7 s had failed without it too.
- **Cost.** While a device is silent, a refusal for quota takes one more round trip to the others. A claim that is granted at once pays nothing.
- **Test.** `FairShares.AQuotaMovesBesideASlowDevice`.

Seconds until the grant on the simulated clock, over both heads and either device:

| Round trip | Before | Now |
|---|---|---|
| 0.45 s | 8 to 20 | 7 to 8 |
| 0.5 s | 6 to over 30 | 6 to 9 |
| 0.55 to 1 s | Over 30 | 3 to 18 |
| Up to 1.2 s | Over 30 | 6 to 28 |
