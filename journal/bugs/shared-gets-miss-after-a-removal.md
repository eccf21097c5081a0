# Shared gets miss for a moment after a device's removal

- **Open.**
- **How it shows.** With one of three devices removed, about a third of another host's keys missed, for 0.02, 0.04 and 0.5 s in three runs. The holder's own gets all hit, and no value was lost.
- **Cause.** A drain moves values, but a hint's place depends on which devices are in the pool. Each host hears of a removal from its own agent, and the holder publishes the hints again only then.
- **Why it is not mended.** Keepers and setters would have to write each hint to a second place throughout a drain, and a grant does not say that a device drains.
- **Test.** `tests/cache/test_open_sharing.py`, which pauses the holder's agent to hold the moment open.
