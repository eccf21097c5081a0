# Values missed after a device's drain during their keeper's restart

- **Found by** a model that tested the fixes of drains, once.
- **How it showed.** Only 25 of 100 values hit after the drain, which reported no loss.
- **Still open.** The cause is unknown. The finder's 586 aimed tries did not repeat it, so there is no test.
