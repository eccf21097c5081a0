# Where a cluster keeps things, and which ports it takes

## The problem

Tests, the benchmark and people all start clusters side by side on one machine, and kill their daemons on
purpose. Two clusters must never share memory, a socket or a port, and one whose folder has been deleted must
not hold its memory until the next boot.

## Memory and sockets

| Option | Verdict |
|---|---|
| In the cluster's folder | The folder is on disk, so the "memory" would be written back, and would outlive a boot |
| In `/dev/shm`, under a random name kept in `cluster.toml` | Deleting the folder loses the name, and with it the memory and the daemons. A copied folder would share the original's memory |
| In `/dev/shm`, under a hash of the folder's real path | Chosen. `down` needs only the path. A move needs more: see below |

None of these was measured. The name can be foreseen, so the folder's owner is checked before it is used. The
pids are kept there too, each with its process's start time, so that `down` never signals a reused pid.

## A folder that moves while it runs

With the hash alone, `down` at the new path said "was not running", and `up` said "already up".

| Option | Verdict |
|---|---|
| Hash the folder's inode | A deleted folder could no longer be stopped, and a reused inode would take over a stranger |
| Rename the runtime folder to the new hash | Workers rejoin their agent at the socket's old path, so they would lose their claims |
| A symbolic link in the folder | `scp -r` and the like follow it, and would copy the pool's memory |
| Two notes that name each other, on top of the hash | Chosen. A copy is told from a move because the original still has its note |

The daemons write their logs and the policy by path. The supervisor holds the folder open, sees its new name, and restarts them,
which is less code than opening every file relative to a descriptor. A new cluster at the old path hashes once more.

## Ports

The usual way is to bind port 0, note the port, and close it. I expected outgoing connections to take such
ports before the daemons could. A script picked 68 ports that way, as a cluster of 64 hosts needs:

| Trial | Result |
|---|---|
| Then 400 outgoing connections: was a picked port taken? | 0 of 50 times |
| Did the 68 picks hold the same port twice? | 25 of 200 times |

So the guess was wrong at this scale, and the danger lies in the picks themselves. Holding all the sockets open
while picking cures that within one cluster, but not between two, nor while a killed device's port lies free.

Chosen: random ports outside the outgoing range, picked under a lock on `/dev/shm`, and listed in the cluster's
folder there until `down`. A separate 127.x.y.z for each cluster would need no lock, but `ssh -L` and container
port mappings expect 127.0.0.1.

## The supervisor's death

Daemons could die with `tenure up`, which would leave no orphans. But then killing one idle process would stop
the whole pool. They outlive it instead, and the next `up` restarts them on the same memory.

`down` refuses to remove memory that a device still locks. I took the lock to end with its process, but in one
test run it was still held after the killed server had been reaped. `down` now waits up to 2 s for it.
