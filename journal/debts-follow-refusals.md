# Debts follow refusals

## The problem

Shares count every worker's want, and several steps add to those. A cache turns any excess into evictions, which cannot be undone. So it paid for workers that nobody had refused, for a gap of 0.25%,
and, if it had been slow once, a sixteenth of its blocks for a want of one.

## The rule

Wants still set the pace. One last pass, `forgive_needless_debts`, raises shares until all debts together are no more than what refused workers want within their shares, less what is free.

- **Free is the lesser of two counts:** the devices', and the pool less the records. A worker pays just after it stores its record, so the devices show the payment while the record still shows the debt.
  By the devices alone, the share would rise to the old record, and the payer would claim the room again.
- **Firm workers have a bound of their own.** With one sum, they would never be asked while others could pay, and so would stay firm.
- **What a keeper has yet to move counts as held,** or it would give up the last block for an idle want.

## A newcomer among workers that evict

The part of its share that a newcomer held after 5 s, in an overload on 16 devices. It must be 0.9. These are six seeds of `ANewcomerGetsItsShareThoughWorkersCanSendLessThanTheyAreAsked`.

| Design | Least | Mean |
|---|---|---|
| 0.6.0 | 0.91 | 0.95 |
| Only records capped by the devices' counts | 0.90 | 0.94 |
| The bound, with each want as it is | 0.72 | 0.79 |
| A growing worker that evicts counts with twice its want | 0.88 | 0.93 |
| **With four times its want** | 0.93 | 0.95 |
| With all of its share, and ignoring the devices' free blocks | 0.90 | 0.94 |
| No bound on the debts of workers that are inserting | 0.91 | 0.94 |

The wrong guess was that the gap only prevents races. It was also the slack that such a newcomer grew on: it orders from one device at a time, by figures that are 100 ms old. The last two rows do as well, but bound less.
A newcomer that claims, and the cache's keeper, count with their wants as they are.

## Not built

Capping debts at refused *claims* would give a newcomer one block a round.
