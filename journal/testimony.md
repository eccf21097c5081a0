# Testimony, and marks that come late

**Problem.** [Each worker witnesses](every-worker-is-a-witness.md) its own answers, which left two faults when no agent could show a restore. Each had a test that was expected to fail.

- A worker that wrote to a sibling's claim and then ended took the only evidence with it. The holder read the older bytes.
- A worker that slept through the restore showed its mark when it woke, and the device wiped every host's claims, also those made since.

`model/late.pml` came first. Each of its 7 rules, switched off, breaks a promise.

## Counts that outlive their worker

| Where | Verdict |
|---|---|
| A message to the agent for each answer | A system call in every claim, and nothing while the agent is away |
| A sealed memfd that both map | Gone if the worker ends while the agent restarts |
| The file that the worker locks, which was the plan | An agent of 0.4.0 truncates it at each save, so a mapping gets SIGBUS. A mapping also keeps the lock alive in a forked child, and the file goes with its worker |
| **A mapped file for each slot, never removed** | Chosen. An answer costs three loads and two stores in one cache line. The next worker overwrites it only with a later epoch, whose loss shows too, so nothing is handed on or cleaned up |

The file has each link's token beside its count, where a greeting has a mark. A later link sets the count back, and its token shows that with no signature.
It also says whether the worker was told of a fence, since no count includes that answer.

The agent shows all files on each new link, and before a new incarnation's first slot. **A wrong guess:** that once after each start was enough.
The model showed a restored device beginning the very incarnation that its lost past had, and serving a worker by what that one had told it.

A device waits for an agent only if that incarnation has testified before, so agents of 0.4.0 hold up nobody.
**The cost:** if a device restarts while a host's agent is stopped, that host's workers wait for the agent. A timeout would bring the fault back.

## Late marks

| Way | Verdict |
|---|---|
| Any lost mark wipes | The second fault |
| None does | Less code. But a host that the lost past fenced for silence would be served again after every restore, and so would the siblings of a dead worker of 0.4.0 |
| A mark wipes within a second of any start | A sleeper's mark would then make a plain restart cost every claim |
| **It wipes until a worker has been let in since the restore** | Chosen. No later claim exists until then, and the links' tokens already say when that was |

A late mark fences only its own host. An agent shows the same mark again in its next incarnation, so its mark spares a head that has been fenced since the restore.

| In the lost past | After the restore |
|---|---|
| A claim, write, release, give or accept | Its host is fenced before any of its workers is served. So a giver cannot give the older bytes, nor a receiver accept twice |
| An offer that nobody had accepted | Lost, as after a wipe |
| A sweep | Made again, if the copy has its fence |
| A ban, or an operator's fence | In the policy, which a starting device gets from the managers |
| A fence that the host's agent or a worker heard of | The agent has saved its next incarnation, or the worker's file shows the fence |
| A fence for silence that its host slept through | **Undone, if the host wakes before it is fenced again.** It finds its own claims and bytes, and whoever had its blocks meanwhile is fenced. That was so before too, until a mark came |

The plan had every late mark make the device wait for the managers again. But a mark that lies in a pause was lost before a start, which has waited already, and a second wait would only stop a pool whose managers are down.
So the device waits again only for a mark from its future, which a machine that was restored while running can meet.
An agent's mark from the future still wipes, however late: the device cannot tell when that restore was, and its clock will soon hide the other hosts' marks.

## Left

- A paused worker may have an answer in its socket that its file lacks. That was [mended later](bugs/sibling-reads-older-bytes-after-a-restore.md).
- A worker or an agent of 0.4.0 keeps no file.
