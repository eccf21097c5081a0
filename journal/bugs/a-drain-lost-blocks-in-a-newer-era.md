# A drain lost the blocks that lay in an era newer than their keeper

- **Who.** Found by a model that tested the operator's runbooks.
- **How it showed.** A keeper had restarted once, the devices were rebooted later, and a writer was killed. The host's drain then lost values, though an heir had room.
- **Cause.** A parcel with spoiled bytes goes to its own host first. The keeper's worker still accepted only in the eras in which it had enrolled at its start, so that accept timed out.
- **Fix.** The list of eras is kept up while a parcel is made ready, and the accept waits as long as the offer lasts.
- **Test.** `test_spoiled_blocks_are_passed_on_in_an_era_that_is_newer_than_their_keeper`.
- **Cost.** Nothing.
