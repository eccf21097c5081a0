# A host whose `cluster.toml` lacked a device got no share

- **Found by** a model that tested the core under faults.
- **How it showed.** In a full pool its cache held about 100 blocks of a share of 768.
- **Cause.** A head's records lie on a device that follows from the number of devices, so the host and the managers looked in different places.
- **Fix.** The managers also serve the homes that a host would have if it did not know the latest devices. **This is only partly mended:** the host now gets 620 to 650 blocks, and the script asks for 683. The rest of its room lies on the device that it lacks, and nobody is asked to move blocks there.
- **Cost.** One more load and store in each round, for such a host.
- **Test.** `src/daemons/manager/manager_test.cc`, `FiguresAlsoGoToTheHomeOfAHostThatLacksTheLatestDevice`. The rest is shown by `test_a_host_whose_file_lacks_a_device_gets_its_share` in `tests/cluster/test_open_room.py`, which is expected to fail.
