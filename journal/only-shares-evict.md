# In a device's drain, only shares evict

**The problem.** A keeper that found no room for a block waited 2 s, and then evicted 1 block, then 4, then 16. So it had to guess whether room would come, and every wrong guess
got a rule: 30 s under a quota, no eviction while a drained host's offers came, one round of colder blocks after they had stopped. Two expected failures showed that no rule could be enough:
a keeper with only private values gets no offers, and so cannot know of a host's drain. The counts had the same fault. A keeper guessed which evictions to blame on a drain, kept
their sum in its slot's label, and zeroed it as it stopped. One trial lost 72 values and reported 0, and another 139.

## Who decides

| Option | Verdict |
|---|---|
| Tell keepers of hosts' drains | It closes the two tests, and leaves the guess about every other source of room |
| Count the blocks on draining devices as held, and let the usual debt evict | A worker at its share may not claim, so the copies would be refused. The managers also lift a share that helps nobody else, and a lone cache would wait for ever |
| **Count them as wanted, always give such a worker a share, and let it give up what lies above** | Chosen |

The managers already see every host's holdings and drains. They add to a moving cache's share what drained hosts still hold, and what paused workers and caches in default hold, all of which would otherwise count as firm.
The first version counted only the drained hosts. On a busy machine one of two full caches then lost all 16 of its blocks in place of 8, with a share of nothing.
The keeper believes a share only if it counts every device that may grant claims, and only the least excess of 2 s, since a manager hears of a host's drain some tenths of a second late.
It then gives up the coldest of all its blocks, and not of those that wait, so hot values on the drained device take the place of cold ones elsewhere.

**What stays.** A block is held twice while it moves. So a cache that has used up its quota still gives up a 32nd of what it must move. Leaving draining blocks out of quotas would
end that, but a host could then hold more than its quota. And `device drain` still asks nobody for blocks until every added device has answered: programs other than the keeper have no share to go by.

**The cost.** With no manager, or with a dead device that is neither drained nor removed, a drain that lacks room waits. So it does for a drained host whose workers never let go.

## When an added device enters the policy

A share is too small while the pool does not know of a device that has been added. The plan was for `device add` to record it. But an addition with a wrong address can be undone by deleting
its entry, which a test relies on, and no manager moves a quota while the policy has a device that its file lacks. That would have lasted from the command until the file was copied.
So the first drain records it, in the same write as the drain itself.

A full cache's sets had skipped the check for such a device, to save a round trip. Now each refusal sends for a reading of one device, and waits for it only as long as the keeper had been idle.
A cache that held the whole pool made no claim at all, and so needs the same check. Letting it claim failed: beside a silent device it then waited for a refusal.

## The counts

| Option | Verdict |
|---|---|
| Keep blaming, and store the blame better | The blame is a guess: a request for blocks does not say why it is made |
| Ask the agents for their metrics | The admin folder cannot reach them, and they count from their own start |
| Each keeper adds to one device's count | A lost reply leaves the sum unknown, and the count goes with that device |
| **One rising count for each head, whole on every device** | Chosen. A keeper counts on from the highest, and a command prints the rise |

So the number includes what a full cache's own sets evict meanwhile, and what a lowered quota costs. It says so, and is true. At first it also had what a leaving host dropped, and the simulation showed a drain blaming a lack of room in an almost empty pool. That host reports those itself.
Requests for blocks are counted on all devices before the blocks are released.
Evictions by sets reach one device within 5 ms, and all within 250 ms.

## Figures

One cache filled two devices of 256 MiB with values of 1 MiB, then set values of 4 KiB for 2 s, and then one device was drained. The versions ran in turn, on a machine with four times more runnable threads than cores.

| | 0.5.1 | Now |
|---|---|---|
| Sets of 1 MiB a second, in the full cache | 1,137; 996; 1,312 | 1,160; 1,080; 1,001 |
| Of 4 KiB | 21,574; 19,646; 17,159 | 17,792; 23,248; 23,999 |
| The drain, in seconds | 4.5; 4.6; 4.5 | 2.7; 2.8; 2.8 |
| Values dropped, in three earlier runs | 21,676; 32,286; 19,498 | 256; 256; 256 |

The sets' differences are within the noise. Both versions gave up 128 blocks, but 0.5.1 could choose only among those on the drained device, which had many of the small, recent values.
