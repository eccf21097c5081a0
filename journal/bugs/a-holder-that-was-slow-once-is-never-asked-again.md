# A holder that was slow once was never asked again

- **Found by** a model that tested workers under faults.
- **How it showed.** A listener ignored requests for 2 s. Long after, a host that held nothing waited 15 s for 600 of its 4,000 blocks, and it heard nothing. A test had been made to release a block every 3 s, which hid this.
- **Cause.** It stayed firm until it claimed or released. Firm blocks give a claim no hope, so the claim was dropped, and nothing was wanted of it.
- **Fix.** The default lapses 2 s after the debt does. That doubles up to 8 s for a worker that still does not pay, which is within promise 9's ten seconds.
- **Cost.** A listener that never answers is counted on for a moment every 8 s, while a claim needs its blocks.
- **Test.** `src/daemons/manager/fair_shares_test.cc`, `AListenerThatWasBusyOnceIsAskedAgain`.
