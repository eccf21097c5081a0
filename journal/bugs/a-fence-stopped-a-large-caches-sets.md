# After a fence, a large cache took no sets until it had forgotten every value

- **Found by** a model, from the cost of forgetting one: 3 µs, so a minute for 16 million.
- **Cause.** The keeper freed each lost value's entry and pieces before it served anybody.
- **Fix.** It only erases them, in one pass, and collects them between sets as it does after a clear. Opening a namespace with a capacity collects nothing unless it seems to exceed that.
- **Left.** That one pass still holds sets up, and a leaving host still collects all at once.
- **Test.** `Sets.GoOnWhileLostValuesAreCollected`.
