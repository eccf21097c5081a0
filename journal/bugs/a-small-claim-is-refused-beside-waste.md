# A small claim is refused beside blocks that only it could use

- **Open,** with no test or attempt. Found by a model that tested the shares. 0.5.0 has it too.
- **How it shows.** 30 of 32 devices have 116 free blocks each, and a cache claims 120 at a time. A host whose last grant was of 140 is refused 10 as `full`, with 43% of the pool free.
- **Cause, from reading.** `count_waste` judges a quiet worker by the size that it was last granted, and a refusal does not change that.
- **A fix to try.** Let a refusal lower that size.
