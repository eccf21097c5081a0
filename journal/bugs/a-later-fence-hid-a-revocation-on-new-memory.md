# A later fence hid a revocation on new memory

**Found** by the simulation, in one seed of 8,000: a revocation was complete while the old key's incarnation was still live. The device refused that key's requests, so nothing could be written. Its blocks would have waited for the fence for silence.

**Cause.** The device was wiped before any manager had saved the revocation. While the command was reconnecting, the managers admitted the new memory, an operator's fence of the same head reached it, and the host attached with its old key.
The command then raised the key's floor there, but its order to fence was no news beside the later one. It has a direct fence for such cases, which spared every incarnation that was newer than the command. That is right for `tenure fence`, and wrong for a revocation.

**Fix.** Before it ends, a revocation asks each device to fence the current incarnation if its key is revoked. The device spares a newer key. The test is in `revoking_test.cc`.
