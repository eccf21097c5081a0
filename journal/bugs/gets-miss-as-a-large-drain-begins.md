# Gets missed as the drain of a large cache began

- **Found by** a model that tested the new hand-over.
- **How it showed.** With a million values, other hosts' gets missed for half a second.
- **Cause.** The thread that answers them listed and sorted the values.
- **Fix.** Another thread does. In a full pool they are still ordered anew on the first.
- **Test.** None in the suite, since only a length of time shows it.
