# A delete said that a value which was being moved had not been there

- **Found by** reading, after [a delete returned `False` in CI](chance-failures-of-the-shared-cache.md). That one probably had another cause.
- **Cause.** A walk reads a key's entries newest first. It could pass the copy before that was complete, and reach the original after it was erased. Both were then erased, but neither had been seen as a value. A set that replaces a value has the same two steps.
- **A wrong guess.** A test that only races the two never failed, even with a sleep in the walk. The original's entry is removed at once, and that makes a walk begin again. It stays only while a get is reading it.
- **Fix.** The eraser looks at each entry again as it erases it.
- **Test.** `Packing.AValueThatIsErasedAsItMovesStaysErased` has a reader in every other round. It failed in 26 runs of 40 before, and in none of 40 after.
