# The transport: who sleeps, and what it costs

A claim is one round trip, and the device's part of it takes about a microsecond. The rest is sockets and wake-ups, so
this is where the claim's p99 is decided.

**How the figures were taken.** [transport/drive.cc](transport/drive.cc) runs the real links and the real server, with a
backend that only replies, and a process for each client. A run lasts 1.5 s. Times are in µs from the send, unless they
say "from due". "Cores" is CPU seconds a second. Variants were made by changing the constants in `net/waiter.cc`,
`net/spinner.h` and `server/lane.cc`. The machine was a 32-vCPU AMD EPYC guest, and **it was never quiet**: builds and
tests kept 4 to 25 other cores busy. The medians were fairly steady while some cores were free. The p99s were
not, and most cells are one or two runs. Each table says what it had.

## Both ends poll

The first version polled only in the device, as is usual. At 200,000/s over TCP four lanes were near saturation
although a lane does almost nothing, which pointed at the reply: `send` to a sleeping client has to wake another core.

TCP, 128 clients, 200,000/s, 8 lanes; one run each, with 4 to 8 other cores busy:

| Lanes | Clients | p50 | p99 | Cores: device | Cores: clients |
|---|---|---|---|---|---|
| sleep | sleep | 146 | 645 | 4.9 | 11.2 |
| sleep | poll | 93 | 495 | 3.8 | 15.3 |
| poll | sleep | 88 | 365 | 7.2 | 9.9 |
| **poll** | **poll** | 31 | 341 | 7.9 | 9.6 |

The last two rows in the quietest minute, on an earlier build: 76 and 224 at 11.4 client cores, against 28 and 127 at 11.5.

The guess was that a polling client would buy latency with CPU. It costs none: going to sleep and being woken takes as
many cycles here as waiting out the reply. The lanes' polling does cost, 3 cores. So it is earned by traffic, and
an idle device sleeps.

Four lanes in place of eight gave a p50 of 40 and a p99 of 778 (one run), hence a quarter of the cores by default.

## A ring lane can fall behind for good

With rings, 128 clients and 200,000/s, 8 lanes gave a p50 of 3.9 and 2 lanes gave **492**, though two lanes have many
times the capacity. After any stall the clients' spins run out and they ask for the doorbell. Each reply then costs the
lane a wake-up, so it stays slower than a spin, so the clients keep asking.

Now a client whose spin has run out naps on its own timer, each time for as long as it has already waited, and asks for
the doorbell only after 4 ms. The lane pays nothing for naps.

| Lanes | p50 | p99 |
|---|---|---|
| 2, with the doorbell at once | 492 | 1,546 |
| 2, with naps | 5.0 | 52 |
| 4, with naps | 4.9 | 54 |
| 8, with naps (an earlier build) | 3.7 | 58 |

These are the quietest of two to four runs each; with 20 other cores busy every p99 was above 1.5 ms. With nobody polling
(32 clients, 50,000/s, 8 cores) rings are no better than TCP: p50 127 against 138, and 4.1 with polling.

The p99 stays near 55 however many lanes there are. A thread that only reads the clock on this machine loses 567
stretches a second, of 51 µs on average: 2.9% of its time (measured while busy). A lane that is away that often puts
about that much into the slowest 1%, so the aim of a p99 within 25 µs of a generator that makes no call was **not shown**.
From due, the closest pair of runs was 204 against the generator's own 173, and they were minutes apart.

## Polling where cores are short

Two cores, rings, 16 clients, 10,000/s; the median of three runs, with and without two busy loops on the same cores:

| Policy | Alone: p50 | p99 | With busy loops: p50 | p99 |
|---|---|---|---|---|
| never poll | 58 | 320 | 38 | 1,220 |
| poll, never yield | 3.5 | 43 | 296 | 5,751 |
| poll and yield (two runs) | | | 2,539 | 6,358 |
| **poll, yield, and stop if a yield takes 1 ms** | 4.7 | 53 | 74 | 3,864 |

The first version turned the lanes' polling off below three cores, on the guess that it could only hurt there. It made one
client's loop 14 times slower (36,000/s against 494,000/s). Yielding alone is the worst choice next to a busy loop, which
keeps the core for its whole slice. Stopping recovers most of the median, but the tail is still three times a sleeper's,
since each new try at polling loses a slice. That is the price of one policy for every machine.

## epoll against io_uring

[transport/bare.h](transport/bare.h) has the smallest server of each kind, under the same clients. io_uring has multishot
receives, a buffer ring, registered files and deferred task work. Eight cores, 2 lanes, 32 clients, 50,000/s; two runs
each, with 10 to 18 other cores busy:

| Server | p50 | p99, both runs | Cores: server | Depth 64, million/s (one run) |
|---|---|---|---|---|
| bare epoll, sleeping | 63 | 227, 263 | 0.7 | 8.9 |
| bare io_uring, sleeping | 74 | 369, 378 | 0.8 | 7.3 |
| bare epoll, polling | 25 | 130, 185 | 2.0 | |
| bare io_uring, polling | 25 | 131, 165 | 2.0 | |
| bare io_uring, SQPOLL | 258 | 3,707, 4,147 | 3.1 | |
| **the real server** (epoll, polling, 1.5 µs of modelled latency) | 31 | 138, 260 | 2.0 | 8.4 |

io_uring saves system calls, but a lane at this load finds one request at a time, and the cost lies in TCP's own path.
SQPOLL needs a second core for each lane, and did not get them. epoll stays: it is no slower, and it is simpler.
On all 32 cores the first version carried 25 million/s at depth 64 (one run).

## Encryption

libsodium was the first choice, as the handshake uses it. It held a stream of 2 MiB stores to 0.77 GB/s, against 4.5 in
the clear. [transport/ciphers.cc](transport/ciphers.cc), best of 20:

| Cipher | 32 bytes, ns | 64 KiB, GB/s |
|---|---|---|
| libsodium 1.0.18, ChaCha20-Poly1305 | 497 | 1.00 |
| libsodium, AES-256-GCM | 133 | 1.57 |
| OpenSSL 3.0, AES-256-GCM | 283 | 2.62 |
| **OpenSSL, ChaCha20-Poly1305** | 587 | 3.65 |

AES was expected to win. The choice kept the format, needs no special instructions, and lets a test open the records with
the other library. One client, the median (and range) of three runs, with 14 to 20 other cores busy:

| Transport | Round trips, thousand/s | 2 MiB stores, GB/s | 2 MiB loads, GB/s |
|---|---|---|---|
| TCP | 60 (49–79) | 2.6 (2.4–4.2) | 4.2 (2.8–4.7) |
| TCP, encrypted | 47 (43–60) | 1.3 (1.3–1.6) | 1.9 (1.7–2.3) |
| Rings | 371 (356–380) | 12.0 (11.1–12.4) | 16.7 (15.8–21.6) |

So encryption adds about 5 µs to a round trip and halves a stream. Bulk rings of 1 MiB were no faster than those of
256 KiB (12.0 GB/s).

TLS was not built. Its pre-shared keys would do, but the handshake must also pass a descriptor and carry a refusal's cause.

## Still open

- `tenure-bench` was run only with 15 to 57 other threads runnable, where p99s were 4 ms and up for `echo` and for the
  device alike over TCP. On `rack.toml` with rings the device's p50 was 86 to 200 in most runs, and `echo`'s 3.9 in one. A
  profile had the claims lanes polling for two thirds of their time and running on 4 of their 8 cores, so the likely cause is
  that they had stopped polling for a busy machine. That needs a quiet machine to confirm.
- With 27 to 134 threads runnable, `rack.toml` fell behind its rate and its p99 was 0.08 to 2.4 s, on either transport;
  `single.toml` stayed under 20 ms. Polling was the suspect, and is not the cause: three alternating runs each gave 0.08 to
  2.2 s as built, 0.3 to 2.4 s with no polling and 1.5 to 2.0 s with no yielding. The cluster got only 5 to 9 cores in
  those runs, so it looks like a plain backlog, but that was not proved.
- A request of 4,096 CASes keeps its lane from everyone else while it runs. Connections are dealt out by count, not by load.
