# An heir that left quickly had its share counted as dropped

- **Found by** the long run of the cache's simulation, at seed 902.
- **How it showed.** Three hosts left together, with room and no fault. One reported six values as `dropped_out_of_reach`. No value was lost.
- **Cause.** Its heir took the parcel before it had seen its own mark, passed everything on, and shut down 70 ms later. A giver learned that an heir leaves too only by asking, every 200 ms. It next found that one gone, and took its share for lost.
  A receipt that itself said so was no help either, since the share was made after that bid had been read.
- **Fix.** An heir tells its recent givers when it begins to leave, and a giver keeps no share for an heir whose latest bid says so.
- **Test.** `cache_simulation` runs that seed. It shows the race only while the seeds keep their order.
