# Keeping limits and floors across hosts

**Problem.** In 0.6.0 a keeper's stake mixed what it held with what it wanted, and lay on one device. Testers (models) broke that in ten ways. After a fence, keepers chose different devices, and a namespace held 143 MiB under a limit of 48. A set that could never fit made another host evict 117 of 128 values. 400 floors had each keeper send 55,000 letters a second.

**Decision.** A keeper publishes only what it holds, on every device that answers, and acts on one pure function of all stakes (`stake_rule.h`). Only a set or the clock causes a letter.

## Options

| Option | Result |
|---|---|
| Dial the first device, and keep the rest | Mends the fence alone. Keepers still have no way to agree on a device |
| Store once a period, and read anywhere | Rejected by reading: two keepers can each miss the other's growth |
| No letters at all | Built. A writer waited 250 ms for idle hosts, and kept only 26 to 225 of its 600 newest values |
| Evict only after a round | Built. It halved a lone writer's speed. So for 20 ms after a round, the coldest host's sets evict directly |
| Rounds that wait for every device, in two flights | Built first. One device 20 ms away cut a writer from 160 to 43 MiB/s |
| One flight, and only sweeps wait for a slow device | **Chosen.** Beside such a device, 144 MiB/s against 160 in 0.6.0. With devices alike, 1,105 against 1,075. Each is one run, of one writer over TCP on five busy cores |
| Act on the first answer of any device | Rejected by reading: equal devices would be chosen by chance, and each host could be a step behind in every pool. Sparing only a device that is twice as slow keeps the exact bound where devices are alike |

The first version, on four cores of a busy machine, with three devices and a limit of 64 MiB. These are medians of three runs.

| | 0.6.0 | Two flights |
|---|---|---|
| Most held by four fast writers (72 MiB allowed) | 63 MiB | 70 MiB |
| Their MiB/s | 3,114 | 2,070 |
| One writer, batches of 256 KiB values, MiB/s | 4,848 | 4,656 |
| One writer, single values of 16 KiB, MiB/s | 259 | 211 |
| Idle, 16 hosts, 4 devices, no rules: packets/s; ms of CPU/s | 1,680; 165 | 2,420; 175 |
| The same with 1,000 limits | 1,690; 182 | 2,490; 267 |

## Floors

0.6.0 let every host but the coldest protect the whole floor, so a tenant at four times its floor evicted another's newest values. Now each host lends its part of the surplus, until none is left.

The first rewrite weighted each host's part by the age of its values, to protect the hottest. It was dropped before it ran. A hot host then lends almost nothing until colder hosts have shed, which takes up to a second, and meanwhile evicts newer values of others: the same fault. Parts in proportion need no weights. Each host looks again after half a block has gone, so all values compete by age until the sum is the floor.

**A wrong guess** was that this needs no margin. Four hosts held 800 MiB over a floor of 256, and were flooded at once. 236 MiB stayed, in one run: the quicker hosts lent again what the slower had evicted and not yet told. Lending half at a time left 253.5 to 255 MiB, in six runs. An exact floor would need each host to publish what it may yet evict, which is the kind of forecast that this design removed.

## A command that exits with 0

`namespace set` waits for every keeper on any device's roll. Checking the rules' version on each hit would let it succeed beside a paused keeper, but puts a second reader of rules into every process. The cost of waiting is that one stopped keeper fails the command, though the rule is saved.

Commands take turns by a word on each device, and check the places and the floors within their turn. A check afterwards could not undo a saved setting.

## Left as it was

- **A lifted rule keeps its place.** Its record is what overrules a manager that returns with an old disk. Reusing the place needs a counter below which forgotten rules count as lifted, and a way to rewrite a record that no reader, of 0.6.0 either, can see half done. A mistake in either applies one tenant's limit to another. It was designed, and not built.
- **A batch that replaces values counts twice** until it is whole, since both copies take room. Near a limit, 48 values that were replaced at once cost another host 3 of its 45.
- **A keeper that is silent for 10 s stops counting,** though its own host's users still get its values. Counting it for as long as it is on the roll would let one paused host leave a tenant no cache anywhere else. Making those users miss would cost hits, and free no byte.
- **A library's clear or delete still needs every keeper.** To do without one, every hit would have to check the devices for a clear that its keeper has missed. `tenure namespace clear` asks the agents, and needs no keeper to run.
- **A new keeper that reaches only a device with older rules follows their limits and floors.** That takes a command which has exited with 1. It has the greatest ages from the last keeper. A limit would be of no use without a place on a device, where the stakes lie.
