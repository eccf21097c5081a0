# A host that was drained just as it promised to take a parcel evicted a value for a set

- **Found by** a model that repeated the drains' ledger. The case `small-2-2` failed in about one run of ten, with room for everything.
- **The wrong guess** was the device's drain that ran beside it, since that counted the eviction. The next was a refusal that came before the keeper knew of its drain. A log of every refusal showed none.
- **Cause.** An heir under a quota stops growing for a while, so that its own sets leave room for the parcel. A drain is a quota of 0, so a drained heir did that too. Its next set was then held back without asking a device, and evicted. A set that asks learns of the drain, and fails without evicting.
- **Fix.** A drained host keeps no room, since it can claim none.
- **Test.** The ledger itself. That case failed 7 of 92 runs before, and 0 of 70 after. No test forces the moment.
