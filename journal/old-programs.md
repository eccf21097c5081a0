# No code for programs of 0.3.0 or earlier

**The problem.** A model's review of the design counted about 330 lines that served only such programs. They ran without the safeguards against twins and restores, and one known issue, a false "Released.", was theirs alone.

**How they are told apart.** Every release so far speaks version 1 of the protocol, so the number says nothing.

| Program | What gives it away | Who refuses it |
|---|---|---|
| Any of 0.2.0 or earlier | Its nonce does not begin with `TNREmore` | Either side of the handshake, as `bad-version` |
| A worker of 0.2.0 or earlier | Also the version that it names | The agent too, since that library reports the device's refusal as a timeout |
| A worker of 0.3.0 | Its greeting counts no answers | The device, as `bad-version` |
| An agent of 0.3.0 | It does not call its lock `unshared` | The library |

The handshakes of 0.3.0's daemons and commands are byte for byte those of 0.4.0, so a device cannot tell them apart. The changelog says to go through 0.4.0. From now on the handshake carries features, so the next release can refuse by those.

**Not chosen.** Raising the protocol's version would have refused all of them at once, and 0.4.0 too, whose pools must upgrade while they run. The agent at first refused no worker, to keep the rule in one place. The long test of a real 0.2.0 then showed that its program never heard why.

**A second reading** found two things left over, which have gone too: the device answered releases by tag for workers of 0.3.0, at a cost to every load, and the guard let workers of 0.2.0 store `wanted_at`.

**What stays,** since it reads what was stored: the migrations of the memory, the log, the policy and the cache's index, and requests by size that have no `order`, which can stand in a running pool for a day.
