# Rotating keys

Every key derives from the root: the managers' key, each head's key, and each worker's slot key. A leaked root could only be cured by a new
pool. Rotation has to change all of them with no claim lost, on machines that share no disk.

## How the new keys travel

| Option | Verdict |
|---|---|
| Over the pool's own connections | One command, but whoever has the old key can read those connections: they have no forward secrecy. That defeats the usual reason to rotate. Not built |
| As files that the operator copies | Chosen. It is how every other key travels |

## How daemons take them up

| Option | Verdict |
|---|---|
| Each daemon watches its key file | It must find every channel that has the old key, and a device must close each connection that the old root admitted. Not built |
| The daemon is restarted | Chosen. A restart already costs no claim, and closes every old connection. The price is two restarts of each device, of about a second each |

Workers cannot restart, so theirs is the only key that changes in place: a grant with a new key for the same tenancy is no longer taken for a fence.

## Three steps

Devices learn the next root; hosts and managers switch; devices forget the old root. Two steps would do if clients tried both keys, but each
wrong try is a failed handshake, which operators are alerted to, and the old root would still have to be taken away afterwards.

The stage is read from the key files alone, and the command moves on only when the pool shows that the stage is in force. A device tells which agents and
managers it has admitted under the next root. Without that, the last step would cut off a host whose copy was forgotten, and its claims would go with its fence.

The first version held up the last step only for managers whose notices a device had. A device that had just restarted had none, so both managers were
left with the old key, and nobody was fenced any more. The runbook's examples caught it. Now a manager counts as running until a device has listened for 3 s
without hearing it.

## What it cannot do

A first guess was to keep workers' slot keys, so that workers with the first release's library need not notice. But the old head key derives those very
keys, so it would still admit its holder as any running worker. The command therefore refuses while such workers run, and `--force` fences their slots.
