# An empty cache made its whole host give way

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A host with 153 of 4,096 blocks was refused single blocks beside 40 free ones, while one of its workers retried a claim of 64. The long history at the brim had shown the same.
- **Cause.** A host's cache must leave room for a sibling's placed claim. But figures are for a whole host, so all its workers left it.
- **Fix.** The figures have a flag that says that only caches must.
- **Test.** `GivenFigures.RoomThatOnlyCachesMustLeaveIsGrantedToTheirSiblings`.
- **Cost.** Meanwhile a worker of 0.6.0 on that host borrows no idle room.
