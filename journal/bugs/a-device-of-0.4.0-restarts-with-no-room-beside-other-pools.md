# An upgraded device of 0.4.0 has no room at first, beside other pools (open)

- **Found by** the long upgrade test, in one of 18 runs. Three of its pools of 8 TiB shared one tmpfs of 126 GiB.
- **How it showed.** Just after the devices of a 0.4.0 pool had restarted, a claim of one block was refused as `full`.
- **Shown by** starting two idle pools of 8 TiB in the same tmpfs first. Then 2 of 6 upgrades from 0.4.0 failed so, and 0 of 6 from 0.5.0. Alone, 0 of 12 from 0.4.0 did.
- **Cause,** by reading. A device of 0.4.0 has recorded no promise of memory, so the other pools' devices had promised all of it. They give way only at their next look.
- **Not fixed.** Until then the memory is theirs, and granting it twice is what the capacity is there to prevent. The device could hold its claims back for that moment, which was not tried. Setting each `memory_budget` avoids it.
