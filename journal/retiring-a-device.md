# Retiring a device

A device's place in `cluster.toml` is its index, and the sizes before it give its block numbers. Deleting an entry therefore renumbered the later devices, which
then refused their own memory. Leaving a dead one in place made every command that waits for all devices fail for ever.

## Stopping new claims

| Option | Verdict |
|---|---|
| Set every head's quota share on that device to 0 | Needs no change to the device. But refusals would say `quota`, managers raise shares again by themselves, and workers would keep trying the device |
| A key in `cluster.toml` | Takes effect only when the file reaches each machine, and a worker could still claim there |
| A setting in the policy, which the device enforces | Chosen. It takes effect at once, binds old workers too, and outlasts the loss of the device's memory. The device also shows no free blocks in its summaries, so that new workers pass over it at no cost |

The simulation found a drained device that granted a block. An undrain's request had been held up for 4 s, past a later drain. Its CAS of the duty missed, but
its CAS of `admitting`, which has only two values, won.

| Option | Verdict |
|---|---|
| A counter in `admitting` | Devices, workers and managers of 0.2.0 compare the whole word with 2 |
| A chain: the duty, then `admitting` | Chosen. A chain is not atomic, so the device also answers it only once older requests have ended, as it does for a share. The later command's next read then sees what an earlier chain did, and mends it |

## Taking it out

| Option | Verdict |
|---|---|
| Leave removed devices out of the lists that managers, agents and commands hold | No code would have to know of removal. But those lists are indexed by device everywhere, and so are credentials |
| Keep the entry with `removed = true`, and let its channels answer `removed` at once | Chosen. Each place that waits for every device treats that answer as complete. The price is that a removed device still uses one of the 16 indices |

A device that does not answer is removed without `--force`. A dead device is the usual reason to run the command, and its claims are lost already. The guard against a mistake
is that another device must answer, which shows that it is not the operator who is cut off. The drain is recorded first, so a device that returns grants nothing.
