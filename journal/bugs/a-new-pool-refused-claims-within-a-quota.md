# A new pool refused claims within a quota

**Found** by CI, before any release had it. In a pool's first 0.1 s, a claim that needed a quota's parts to move was refused at once, in most runs on idle cores. A claim with `evict` ended 300 blocks for 30 instead, in one run of six.

**Cause.** A worker waits for such a move only if a manager has lately dated the device's board. To save a packet, managers had begun to send that date with their next poll. So a device served for 0.1 s with a board that had never been dated.

**Fix.** A manager that finds the date over a second old writes it at once.

**A wrong first fix** took a board with no date for a tended one, and only in the wait for a quota. It missed the evicting, and would have lasted for ever if the manager had died in that 0.1 s.

**A wrong second fix** (712146c7, ce8cca9a) had workers go by the memory's `born_at` too. That doubled a load, and so needed a second form of it. It was chosen because it kept the order of events in the simulation's seeds:
with the right fix, 3 of the first 8,000 failed. All three were faults of the product, which the usual order happened to miss. To see them, run `tenure-sim --replay SEED` at the commit "Date a device's board at once when it is late".

| Seed | The fault |
|---|---|
| 2052 | [An insert stopped half way through the devices](an-insert-stopped-half-way-through-the-devices.md) |
| 2256 | [A later fence hid a revocation on new memory](a-later-fence-hid-a-revocation-on-new-memory.md) |
| 6620 | [Crumbs on three devices used up a newcomer's want](crumbs-used-up-a-newcomers-want.md) |
