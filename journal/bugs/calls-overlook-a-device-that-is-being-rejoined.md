# Calls overlooked a device that was being rejoined

- **Found by** a model that tested workers under faults.
- **How it showed.** Just after a fence, a claim was refused as `full` with 512 blocks free, and `accept` with a timeout of 0 missed a waiting offer. So did an accept beside a paused device.
- **Cause.** New tenancies arrive one by one, and a device between two was in none of the router's sets, so the first to rejoin decided the call. A paused device was passed over only after about 100 ms, which is all that such an accept has.
- **Fix.** Claims and accepts wait for a device for 500 ms after its tenancy ends, unless the host is banned. An accept passes over late devices once half its time has gone.
  That was not enough: a read of the inbox that met the fence counted as an empty inbox, and did not end the tenancy. It now asks why it failed, and is repeated once.
- **Cost.** A refusal can come up to 500 ms later just after a device has lost its memory.
- **Test.** `src/client/worker/rejoining_test.cc`.
