# Large claims within a quota kept waiting for the managers

- **Found by** a model that tested the library's calls.
- **How it showed.** A worker claimed and released up to 500 blocks within a quota of 512, on three devices. About 3% of its claims waited over 40 ms, and it made under a tenth as many as with 0.3.0.
- **Cause.** Managers moved only as much of a quota as one claim needed, and moved it back as soon as that claim no longer fitted.
- **Fix.** Once claims of two sizes have needed a move within 5 s, all that is left of the quota lies on one device, as far as that has room. The worker then made 143,000 claims in 10 s, of which 41 waited, against 190,000 and 20 with 0.3.0.
- **Cost.** If that device dies within those 5 s, the host's [quota is stranded](moved-quota-is-stranded-on-a-dead-device.md) until it returns or is removed, as in 0.3.0. No part can grow while a device is away, so a quota cannot be both at hand on one device and safe from its loss.
- **Test.** `tests/room/test_quota_moves.py`, `test_few_claims_within_the_quota_wait_for_it_to_move`.
