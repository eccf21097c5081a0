# A namespace passes its limit after a device has lost its memory

**Open.**

- **Found by** [the independent check](../independent-check-of-0.6.0.md), once, and again when its scenarios were run on the released code.
- **How it shows.** Four hosts write to a namespace with a limit of 48 MiB, which may take 56. A device comes back with an old or an empty memory. The namespace then held 55, 83, 71 and 76 MiB over 30 s, and was back at 46 after a fence of one host.
- **A wrong guess.** [The last change to stakes](limit-counts-values-that-have-gone.md) was suspected, since no earlier run had shown it. But in runs with a device's restart or loss in every round, the code from before that change broke the limit in 3 of 5, and the released code in 5 of 5. Those runs reached 68 MiB.
- **Cause.** Not traced. A guess: after the loss, the keepers do not all exchange their stakes on the same device.
- **Test.** None.
