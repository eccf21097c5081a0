# A limit of the cache that is still open

Models that tested 0.5.0 found them. No fix was tried, and each has an expected failure.

| Bug | Cause | What a fix takes | Test |
|---|---|---|---|
| A worker of the same host can load a deleted value by its address | A delete changes only the index | Storing zeros, which a delete cannot do while the device is away. A host's workers trust each other | The same |
