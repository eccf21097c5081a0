# A wrapped generation lists a released extent as held

- **Found by** a model that followed the other models' leads.
- **How it showed.** In the narrow build, a released extent was listed at every fourth claim of the same blocks. The usual build would need 2³² changes of a word.
- **Cause.** An extent counts as held while its blocks have the words that its accept gave them, and a word can recur.
- **Fix.** **Open, and none exists within the released formats.** When the word recurs, the table and the record are bit for bit as they were while the extent was held, so no reader can tell the two apart. Something must change at the release.
  The record cannot end, since an id must outlive the blocks and other blocks may still be held. It cannot be marked, since the guard lets nobody store to a body after `writing`, and has no stage after `accepted`. The word has no spare bit.
  A new record for each release would need a free place in the inbox, which a release cannot wait for, and a worker that is killed writes none.
- **How far it reaches.** The same slot of the same incarnation must claim the block at exactly its 2³²nd change, while the record stands. The listing is wrong until that claim ends, and no block has two owners.
- **Cost.** None.
- **Test.** `tests/cluster/test_open_extents.py`, expected to fail.
