# A repeated add failed while its extent was being put back

- **Found by** a model that checked histories.
- **How it showed.** In a full inbox, under a stream of cancelled accepts, about 3% of the adds that repeated an id were `Unavailable`, for want of a record.
- **Cause.** In a full inbox an extent is put back in its own record. The add passes over a record that is being written, so it tried to make a new offer. An add that raced another with its id for the last blocks could be refused in the same way.
- **Fix.** Before an add with an id reports any want of room, it looks for a record that may have that id, and if there is one begins again.
- **Cost.** Such a refusal takes two more round trips. It waits while a stalled party holds that record, as an add with room does.
- **Test.** `RepeatedAdd.FindsAnExtentThatIsBeingPutBackInAFullInbox`.
