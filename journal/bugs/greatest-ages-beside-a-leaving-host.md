# A greatest age has two gaps beside a leaving host

A model found both by reading, in [the independent check](../independent-check-of-0.6.0.md). Both are open, and the causes come from reading alone.

## The command does not wait for a leaving keeper

- **Promise.** Once `namespace set` has exited with 0, every keeper that runs follows the rules.
- **How it showed.** While a host's drain waited for a paused heir, a value that was older than the new age hit after the command, in 14 of 15 tries. With no drain it did in none of 5.
- **Cause.** The command waits only for keepers that are live, and one whose host leaves never is. It follows at its next period, within 0.4 s.
- **Script.** [`a-new-age-misses-a-leaving-host.py`](a-new-age-misses-a-leaving-host.py).

## Raising the age brings back values in transit

- **Promise.** Raising or lifting the rule brings no value back.
- **How it showed.** An heir was paused just after it was given blocks. The 3,000 values in them expired, and missed on both hosts. The age was raised and the heir woken, and all 3,000 hit, in 12 of 12 tries. With no raise none did, in 4.
- **Cause.** A manifest has each value's age, but not the rule that it was under. The heir dates it by the rule that it knows as it adopts.
- **Script.** [`a-raised-age-revives-values-in-transit.py`](a-raised-age-revives-values-in-transit.py).
