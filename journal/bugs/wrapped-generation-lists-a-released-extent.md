# A wrapped generation lists a released extent as held

- **Found by** a model that followed the other testers' leads.
- **How it showed.** In the narrow build, a released extent was listed at every fourth claim of the same blocks. The usual build would need 2³² changes of a word.
- **Cause.** An extent counts as held while its blocks have the words that its accept gave them, and a word can recur.
- **Fix.** **Open; none was tried.** Its record could end once it holds nothing, but an id must outlive the blocks. It would take over four billion claims of one block within the 24 hours of a deadline.
- **Cost.** None.
- **Test.** `tests/cluster/test_open_extents.py`, expected to fail.
