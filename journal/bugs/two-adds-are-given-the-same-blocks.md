# Two adds were given the same blocks

- **Found by** a model that checked histories of calls.
- **How it showed.** An add's commit was lost, and a second add to the same host picked the same blocks. Both exited with 0, and only one could be accepted.
- **Cause.** Two adds that offer a block to one host write the same word. After the broken link the first took that word for its own work, and marked its record ready.
- **Fix.** [An add no longer judges by words](late-request-makes-add-offer-twice.md). Its record becomes ready only by a chain that itself won every word.
- **Cost.** As there.
- **Test.** `LostAdd.DoesNotTakeTheBlocksOfAnotherAddForItsOwn`.
