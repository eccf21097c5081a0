# Released extents filled the inbox

- **Found by** a model that tested the control plane, and by one that checked histories of calls.
- **How it showed.** After 256 extents were added, accepted and released within a minute, every add and give to that host was refused.
- **Cause.** An accepted record stayed until its deadline so that a repeated add could find its id, even if no caller had named one.
- **Fix.** An id that an add made up is marked. Once an inbox is over half full, each add, each release by tag and every sixteenth round of a cleaner ends the records that hold nothing and have no id to repeat.
- **Cost.** An add to a crowded inbox reads each accepted record's words. An extent with a named id still counts until its deadline, because a repeat must find it. If 256 held extents are released at once, gives are refused for up to 4 s.
- **Test.** `tests/extents/test_hand_over_ends.py`: `test_extents_that_were_released_leave_room_in_the_inbox`.
