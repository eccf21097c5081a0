# Making the source smaller

**The problem.** `src/` without its unit tests had 80,861 lines, and was to have 77,578, with no comment, check, feature or promise taken away. The guess was that the recent redesigns had left a few thousand lines behind. **It was wrong: about 50 could go.**

## How it was searched

| Search | Result |
|---|---|
| Every name that a header declares, against its uses outside tests | One dead function, and one dead alias |
| The product compiled at `-O0`, and each defined function looked for among the relocations | Four more that only tests call, and a few one-line accessors for tests |
| Fields that are only written | One, `can_share`, which users of 0.5.1 read. The others are tasks and timers, held for their lifetime |
| Includes from which a file uses no name | About 60 of 2,969. Most of them pass a name on to other files |
| Runs of 20 equal tokens, whatever the layout | About 80 pairs of 3 lines or more. The longest has 52 tokens. Most are overloads in the public API |
| Runs of 4 lines of the same shape | 329 pairs, nearly all of them lists of constants or fields |
| A model's reading of about 22,000 lines: the commands, the configuration, most of `control/`, the agent, the supervisor, and parts of the manager, the memory, the cache and the worker | The table below |

The monitor, the server, the network, the pool-wide cache's letters and the worker's search for room were searched, but not read. No coverage was measured, so a branch that can never be taken may remain.

## What went

| What | Lines |
|---|---|
| Requests by size that have no `order`, as a command of 0.3.0 posts them | 7 |
| `Heads::has_beating_host` and `Child::stop`, which the product never calls | 17 |
| A deadline on a future, by way of two tasks, where `or_after` does it | 6 |
| A hash of a path, a check for an empty sweep, the error for an incomplete change and the notes on a log's gaps, each written more than once | 6 |
| Includes, with their blank lines | 11 |

The first reverses a choice in [old-programs.md](old-programs.md). Such a request stands for a day at most. If one outlasts two upgrades it is ignored, and the command can be run again.

**Tried, and put back:** telling a drain's request without its mark, as a command of 0.5.0 posts it (15 lines). A test holds an undrain to it, and a release of a whole device during its drain would have lost its `drain` flag.

## What else could go, and what it would cost

The lines are those of the files that would go whole. Their callers would add perhaps a fifth.

| What | Lines | Cost |
|---|---|---|
| Passing a leaving host's values on (`heir`, `giver`, `parcel`, `bids`, `lots`, `departure`, `leave`) | 2,209 | A drained or stopped host's shared values become misses. They can be computed again |
| Direct copies and shared buffers | 1,024 | Long accesses within one machine are copied once more, and a public type goes. Hosts on other machines lose nothing |
| The live page | 1,019 | Operators have `status`, `health` and the metrics |
| Making room for runs | 850 | A contiguous claim in a fragmented pool is refused for good |
| `keys rotate` | 612 | New keys need a stop of the whole pool |
| Booking long accesses | 379 | Under overload they time out, and are not refused at once |
| Moving a cache's blocks off a draining device | 277 | The drain evicts them |
| Watching a device's former addresses | 267 | A mistyped address can leave the old server without the bans. This one bears on safety |
| `up` carrying on while its folder hangs, moves or is replaced | 227 | Its daemons do not restart meanwhile. Real racks use systemd |
| Reading what 0.5.1 left: old epochs, `members.json` | about 100 | Not before a release that need not open those |
| Upgrading memory of layout 1 | 111 | Such a pool must pass through 0.5.1 |

To reach the goal takes the first two and a little more, or the next five together. Each takes away something that is documented, so none was done.

## Not chosen

- **Moving test support out of `src/`.** Fakes, fuzzers and the alerts' tests are 2,029 of the counted lines. The product would be no smaller.
- **Folding small files together.** Blank lines, includes and namespace lines are 16,100, and each pair of files has about ten. The count would fall, builds would be slower, and no logic would go.
- **One registry for each process,** for shared regions and for caches. The template is as long as the second copy.
- **Abseil's durations, `posix_spawn`, and JSON macros.** The first knows no days, the second cannot end a child with its parent, and the stored and printed names differ from the fields'.
