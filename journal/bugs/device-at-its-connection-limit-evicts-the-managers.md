# A device at its limit of connections evicted the managers

- **Found by** a model that tested under stress.
- **How it showed.** With 1,024 open files and 200 hosts, a dead host was unfenced after 45 s, and `health` was clean.
- **Cause.** The victim came from the account with the most connections, which was a manager's.
- **Fix.** Connections that beat, poll, fence or sweep are never evicted, and `health` names a crowded device.
- **Cost.** Such a device can go over its limit by those connections.
- **Test.** `LimitsTest.AFullDeviceKeepsTheConnectionsThatBeatPollAndSweep`.
