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

## No code for programs before 0.5.1

**The problem.** By 0.5.1 the handshake had 14 features, and about 25 places asked for one. Each had a second branch that only a program of 0.4.0 or 0.5.0 took: a sweep without the device's help, a limit of 16 devices, hosts that gave no testimony. One device in four of the simulation ran without four of the safeguards.

| Option | Verdict |
|---|---|
| Keep the branches | Each redesign of this release would have had to work with and without each feature |
| Raise the protocol's version | It refuses 0.5.1 too, whose pools must upgrade while they run |
| Refuse in the device's verdict, after the proofs | The refusal would be authenticated, but both sides would keep the short greeting of 0.4.0 |
| **Refuse on the nonce, if it lacks a feature that 0.5.1 always offers** | Chosen. Every release takes version 0 for `bad-version`. A forged refusal costs no claim, like a cut link |

0.5.0 lacks two of those bits, so it is refused as well. The agent refuses a library by the version that it names, since that refusal lasts and reaches the program at once.

**What looked old, and stays.**

| What | Why |
|---|---|
| Telling a drain's request without its mark | A command of 0.5.0 works against 0.5.1, and its request stands for as long as its `--wait`, so it can outlast the upgrade |
| Removing the links that 0.4.0 left beside a socket | They last until a reboot, and would lead to another host's cache |
| Judging a stuck offer by its words | A record that 0.5.0 left can stand until its deadline |
| Sending `most_devices`, `narrow` and `can_share` | Programs of 0.5.1 take their absence for 0.4.0. A test has the command of 0.5.1 add a 17th device |
| Catching up without a server's name | The first attempt deleted it, and five unit tests failed: their devices have no name |

**The tests.** Only 0.5.1 runs beside this release. A pool of 0.4.0 is upgraded both at once and by way of 0.5.1, for its cached values and its memory at the budget. 0.5.0 stored the same versions as one of those two, but for `servers.json`, which has a sample, and the number of promised blocks, which got a unit test. So the usual suite still builds two releases.

Requests by size with no `order` have gone since: see [smaller-source.md](smaller-source.md).
