# Blocks idled for 60 s if their giver died before it had listed their values

- **Cause.** An heir accepts a parcel's offers only once it has the manifest. Without one its promise lapsed, and the offers stood until they expired.
- **Fix.** The heir remembers a lapsed promise, and bids for it each second. It releases the blocks once the giver is on no roll, or a later keeper there says that it knows of no such parcel.
- **Not chosen.** Releasing at the lapse, or a shorter life for the offer: a giver that is only paused, or an heir that restarts, would lose the values. Sending the manifest before the give would save them too, but the dead host has lost all its others anyway.
- **Later.** If the heir's keeper restarted as well, the offers waited out their 60 s. An heir now notes its tickets in a file, so its next keeper asks after them: `test_they_are_soon_free_though_the_heirs_keeper_restarts_too`.
- **Tests.** `test_blocks_whose_giver_dies_before_their_manifest_are_soon_free` and `test_a_giver_that_is_paused_before_its_manifest_loses_nothing`.
