# Slow inserts kept dropped blocks

**Problem.** A program dropped 120 blocks and went on inserting one every 0.2 s. They stayed owned for over 14 s, and another host was refused meanwhile.

**Cause.** Spare blocks were freed only when the oldest had lain for a while, so each insert renewed the time of them all.

**Fix.** All spare blocks leave 250 ms after a drop. A limit on every block's age was tried first, and lost: with no manager, what is left of a victim must last for the slow inserts that follow, or rivals take it and the cache shrinks.
