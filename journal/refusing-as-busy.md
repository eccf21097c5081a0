# Refusing reads and writes as busy

**Problem.** Nothing bounded the line of transfers, and they took turns piece by piece. At twice the capacity most timed out half sent, and goodput fell to 42% of its best.
[A trial](measuring-whole-values/overload-trial.md) refused whatever would wait 100 ms. That held the goodput, but refused three quarters of a deep batch that had 10 s to run.

## The rule

A worker measures how fast its line to a device moves, only while something waits there. It refuses an access that would then miss its own timeout.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who refuses | The worker | The device would first have to receive the bytes, and knows no deadlines |
| Which pace | The mean over half the timeout, without the slowest sample, and only with a sixteenth of the timeout as evidence | With one moving average for all, a short stall would refuse a batch that has seconds left |
| How long the line may be | Up to the timeout until a call has missed. Then a quarter of it, for calls as hurried, until a second passes with no refusal | A line that is kept at its limit makes half of its calls late. A fixed margin refuses what would have finished |
| Order | Oldest first, with a second line for single pieces | In one line, 64 bytes would wait for 256 MiB |
| The cache's calls | Never refused | Their timeout is for silence, so a moving line never makes them late |

## Figures

`overload`, encrypted, in 8 GiB, with four cores for the devices and four for 32 workers, beside a machine at a load of over 100. One run each, in good GB/s. [The runs](busy-and-stripes/overload.txt).

| Build | Flat out | Twice that | While the busiest hosts die |
|---|---|---|---|
| Before | 3.42 | 1.44 | 1.94 |
| Oldest first, and short turns | 3.48 | 1.59 | 2.44 |
| And `busy` | 4.13 | 3.51 | 3.82 |
| And AES-GCM | 6.08 | 4.88 | 5.91 |
| **And stripes** | 5.76 | 5.42 | 5.89 |
| The same, with two cores for the devices | 3.25 | 3.33 | 3.49 |

**Tried, with no gain:** a pace over twice the timeout (5.19 with no stripes; 1.90 on two cores), and with it a line of a tenth of the timeout (5.18).

**What is left.** One run of `bystanders`, at about 2.5 times its capacity, fell from 4.70 to 2.42. The 1.90 above may be the same fault.
A likely cause is that an idle line with no recent pace always lets one value through, and 128 such values can be more than the devices move in a timeout.

The aim was to refuse within 25 ms. The median was 1 to 16 ms, but p99 was 320 to 370 ms. The likely cause is that each of the 128 lines learns by itself, from its own first miss,
and holds only a value or two. On four cores the generator itself also ran up to 190 ms late. A device that reported its load in each reply would let workers refuse before they have missed. [Bookings](booking-long-accesses.md) now do that.
