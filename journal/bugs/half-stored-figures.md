# Workers read figures that were half stored

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A listener was asked for all its blocks while no claim was refused. That fits [an earlier failure](a-hopeless-claim-once-cost-a-cache-its-blocks.md).
- **Cause.** The device stored word by word, the date first and the shares last. Over erased figures, a load on another lane could see a fresh date with shares of 0.
- **Fix.** The device stores and loads each such record under one lock: figures, workers' records, labels, requests, drain reports, ages and stakes. It stores from the last word to the first, so a kill leaves no fresh date on old contents. That order alone protects an add's want in the header, which too many parties load to give it a lock. Erased figures have no shares, in place of shares of 0. Having the manager store the date by itself was rejected: that is how it rings a head's workers.
- **Test.** `Records.AreNeverSeenHalfStored`.
- **Cost.** One lock for each record that is loaded. A device of 0.6.0 keeps the race until it is upgraded.
