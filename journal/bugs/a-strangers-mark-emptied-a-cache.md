# Another account's mark emptied a cache

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** In a folder of mode 1777, a stranger made the file `.leaving`. The cache dropped all values, and took no sets.
- **Cause.** The keeper did not look at the file's owner.
- **Fix.** In a sticky folder, that and the other files that keepers leave count only if their owner or group may join the agent.
- **Tests.** `test_a_strangers_mark_in_a_public_folder_counts_for_nothing`.
- **Cost.** Nothing.
