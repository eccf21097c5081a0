# Devices of one machine granted the same memory twice

- **Found by** a test of [the capacity](../capacity.md), before its release.
- **How it showed.** After `device add` beside a device that had granted all of a tmpfs, 142 of 388 earlier blocks could not be written. Two devices on different addresses of one machine each counted the whole tmpfs.
- **Cause.** Each took an equal part, whatever its neighbours had granted already, and knew them only by their address.
- **Fix.** A device reads what each neighbour has promised from that one's memory file, and grows only into the rest. The file also shows that it is a neighbour. One that starts promises no more than it did before, until it has looked.
- **Not chosen.** Letting neighbours' promises shrink a device as well. When the total falls, each would give way for the whole fall.
- **Cost.** A device that is added beside a full one grants little until that one's blocks are released.
- **Test.** `test_a_device_leaves_a_neighbour_the_memory_that_it_has_granted`.
