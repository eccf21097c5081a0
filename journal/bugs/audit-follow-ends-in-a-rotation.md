# `audit --follow` ended in a rotation of the keys

- **Found by** a model that followed the other models' leads.
- **How it showed.** From another machine, it failed at step 3.
- **Cause.** It kept the key that it began with.
- **Fix.** After a failed call it takes the folder's present key and addresses, as `Fabric` does.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_an_audit_follows_across_a_rotation`.
