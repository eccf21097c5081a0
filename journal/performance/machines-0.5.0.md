# A fifth of 1,024 hosts reboot, on separate machines

## The question

Do 1,024 hosts keep every second's take p99 under 20 ms, and have a fenced host's blocks free within 2 s, while a fifth of them reboot, on links that are limited by packets?
[The last such run](machines-0.4.0.md) had a worst second of 406 ms, and took 12 s to free blocks, which broke promise 4.

One machine cannot answer it. `inserts/hall-reboot.toml` makes a million inserts a second from 2,048 workers, and 32 cores are saturated at times by `inserts/half-reboot.toml`, with 36,000.
Shaped links on one machine limit bytes, and have no round trip of 2 ms.

The smallest cluster that carries the load is the last run's, with half the cores for the devices, which used 14 of their 128: 64 machines of 4 cores for the hosts, 16 of 4 for the devices, and 2 of 2 for the managers.
