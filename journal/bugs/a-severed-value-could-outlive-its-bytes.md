# A severed value could outlive its bytes

- **Who.** Found by a model that read the code.
- **How it showed.** It was not seen. A value that lay partly in a parcel was zeroed there, and stayed in the index if the give was then refused. Its digest would have made gets miss, while `exists` said yes.
- **Cause.** Such values were evicted only as the parcel ended, and only from blocks that had gone.
- **Fix.** The seal evicts them.
- **Tests.** `Giving.EvictsASeveredValueBeforeItsBytesAreZeroed`.
- **Cost.** Nothing.
