# A giver's restart dropped the parcel that was under way

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** A drained host's keeper got SIGTERM while an heir was paused for 5 s. A quarter of its values were lost.
- **Cause.** A keeper that stopped waited 3 s for its parcels, and then gave up on them, though only it had their lists.
- **Fix.** It leaves the manifests to the next keeper in a file, and asks the heirs to hold their promises. A host with no block left is on no roll between keepers, so only that promise keeps deletes in doubt, and the next keeper may not ask for another.
- **Tests.** `test_the_givers_next_keeper_goes_on_with_its_parcel`.
- **Cost.** Those values miss until their heir has adopted them. If the heir's keeper restarts too, and the giver has no other block, they are lost and counted.
