# On a busy link, a fenced host's blocks stayed held for over 10 s

- **Found by** a trial of upkeep on shaped links.
- **How it showed.** Fence to free took 13.9 s behind streaming writers, and 11.2 s when a fifth of the hosts rebooted amid inserts.
- **Cause.** A sweep sent a CAS for each block, and its connections got no more of the link than any other.
- **Fix.** [Packed frames and the sweep request](../sweeping-a-busy-link.md). The same runs took 0.28 s and 0.03 s.
- **Cost.** Two features in the handshake, and a parser. A device of 0.4.0 is still swept the old way.
- **Tests.** `AMillionBlocksAreFreeInTwoSeconds` in `sweep_test.cc`, and `tests/links/test_busy_links.py`.
