# The last figures of 0.5.0

These are the runs behind [the performance page](../../docs/performance.md). Each commit below had a fresh guest of 32 Zen 3 cores. What is compared took turns there, and 0.4.0 is c1818ccc.
Cells list the runs in order. **† marks a run from which other guests stole 5 s of CPU or more.** Times are in µs unless a row says otherwise.

Three statements on that page were not measured again: goodput under hundreds of workers, takes on starved cores, and the 1% of a hot prefix's gets that miss. Nor was anything on separate machines.

## Against 0.4.0, at 097fd1f1

The three `eights*` workloads were written for this, and nothing was changed for their sake. `full-pages` and `full-night` had been run before, but not tuned on. `eight`, `rack` and `single` were tuned on.
Each release ran its own `tenure-bench`, so changes to the load generator count too.

| `measure.py NAME:take` | Take p99: 0.4.0 | New | Until written: 0.4.0 | New | Cores: 0.4.0 | New |
|---|---|---|---|---|---|---|
| `eights`, full | 377; 659†; 333 | 280; 298; 250 | 760; 1,512†; 638 | 676; 725; 645 | 17.2; 18.4; 16.1 | 14.0; 14.2; 13.1 |
| Its `echo` | | 169; 163; 159 | | 313; 308; 300 | | 9.2; 9.1; 8.8 |
| Its `noop` | | 108; 106; 97 | | | | 2.1; 2.0; 1.8 |
| `eights-night`, full | 387; 431; 379 | 295; 285; 253 | 703; 766; 666 | 675; 650; 590 | 14.5; 15.0; 13.9 | 12.3; 12.2; 11.4 |
| Hosts lose power | 408; 429; 367 | 316; 324; 307 | 739; 764; 664 | 727; 749; 719 | 13.1; 13.1; 12.1 | 11.2; 11.2; 10.4 |
| A device stalls | 468; 454; 404 | 298; 301; 273 | 809; 787; 693 | 670; 674; 594 | 17.0; 16.9; 15.8 | 13.1; 12.9; 12.1 |
| `full-pages`, full | 200; 196; 189 | 221; 219; 192 | 356; 346; 330 | 383; 394; 331 | 10.4; 10.3; 9.4 | 9.9; 10.7; 8.9 |
| `full-night`, full | 209; 228; 205 | 214; 229; 198 | 776; 911; 782 | 860; 745; 677 | 14.5; 14.6; 14.1 | 14.0; 14.1; 13.2 |
| Hosts lose power | 220; 225; 211 | 228; 229; 207 | 756; 793; 723 | 1,125; 996; 781 | 12.2; 12.4; 12.0 | 12.0; 12.1; 11.3 |
| A device stalls | 236; 326; 221 | 227; 238; 206 | 585; 896; 512 | 532; 611; 470 | 17.2; 17.5; 16.6 | 15.0; 15.4; 14.6 |
| `eight`, by `eight_workers.py` | 589; 776†; 491 | 358; 424; 265 | 4,627; 2,461†; 1,210 | 936; 1,059; 569 | 23.8; 23.4; 22.5 | 18.9; 19.3; 16.4 |
| Its `echo` | | 190; 181; 148 | | 343; 331; 268 | | 11.2; 10.8; 9.8 |
| Its `noop` | | 109; 109; 83 | | | | 2.8; 2.5; 2.1 |
| `rack`, plain claims for 3 s | 478; 650; 428 | 496; 472; 425 | 995; 2,490; 988 | 1,049; 4,850; 1,409 | 20.2; 20.8; 19.4 | 19.9; 19.6; 18.4 |
| `single`, plain claims for 2 s | 337; 338; 313 | 342; 355; 308 | | | 16.9; 16.9; 15.9 | 16.7; 16.9; 16.2 |

On a disturbed machine, `eight` had a take p99 of 677†; 588; 1,369†; 12,849†; 1,757† and 1,492† with 0.4.0, and 366; 794†; 3,547†; 2,579†; 1,869† and 394 with 28391e06.

`eights-whole` ran `--without reads`, which 0.4.0's benchmark lacks. These are GB/s written.

| | 0.4.0 | New | Bare sockets, or copies | Valkey, unencrypted | Take p99, ms: 0.4.0 | New |
|---|---|---|---|---|---|---|
| Encrypted | 3.4; 3.3; 3.4 | 9.5; 10.2; 11.0 | 13.2; 14.0; 14.4 | 13.1; 13.7; 15.1 | 26; 25; 25 | 1.4; 1.4; 1.1 |
| Rings | 10.1; 10.0; 10.1 | 18.5; 16.2; 16.2 | 34.5; 36.7; 36.9 | | 15; 15; 15 | 4.7; 5.3; 5.6 |

## Plain claims, at 6433f7b2

The phases of `untuned/` were cut to 2 s. Its `full`, `shelf`, `tide` and `wide` have been looked at while designing earlier releases.

| | p99 at a set rate: 0.4.0 | New | Flat out, thousands a second: 0.4.0 | New |
|---|---|---|---|---|
| `untuned/full` | 631; 616; 610 | 573; 559; 642 | 3,954; 3,627; 3,492 | 3,770; 3,619; 3,509 |
| `hot` | 350; 307; 345 | 329; 344; 433 | 3,461; 3,659; 3,304 | 3,366; 4,013; 3,115 |
| `lumpy` | 516; 456; 587 | 561; 548; 605 | 3,981; 4,702; 3,875 | 4,248; 4,129; 3,939 |
| `shelf` | 203; 196; 236 | 223; 244; 249 | 1,169; 1,297; 1,165 | 1,267; 1,226; 1,073 |
| `throng`, as it settles | 765; 712; 999 | 827; 2,029; 3,910 | | |
| At 98% | 807; 664; 1,069 | 651; 706; 936 | | |
| Asked for too much | 7,253; 2,687; 13,894 | 4,784; 6,488; 3,277 | | |
| `tide` | 653; 539; 716 | 635; 615; 750 | 2,238; 2,295; 1,734 | 1,953; 2,259; 1,849 |
| `wide` | 371; 338; 400 | 376; 386; 438 | 1,514; 1,743; 1,409 | 1,564; 1,569; 1,378 |
| `unseen/brimming` | 625; 467; 743 | 688; 612; 784 | | |
| `roomy` | 236; 206; 243 | 237; 241; 275 | 3,732; 4,907; 3,490 | 3,507; 4,591; 3,729 |
| `serving` | 380; 360; 451 | 402; 369; 494 | | |
| `full-pages:evict` | 1,782; 1,701; 1,744 | 1,982; 1,758; 1,754 | | |
| `rack` | 433; 342; 534 | 426; 360; 461 | | |
| `single` | 292; 290; 348 | 328; 323; 330 | 9,612; 10,478; 8,558 | 9,332; 9,455; 9,516 |

## Small calls, at bd2cf971

| `worker_speed.py` | TCP: 0.4.0 | New | Rings: 0.4.0 | New |
|---|---|---|---|---|
| Write 64 B | 15; 20; 15 | 18; 18; 14 | 4; 4; 6 | 3; 3; 3 |
| Read 4 KiB | 21; 20; 19 | 20; 20; 15 | 5; 5; 7 | 5; 3; 5 |
| Read 64 KiB | 47; 33; 32 | 50; 46; 40 | 28; 23; 31 | 19; 12; 18 |
| Write 32 pages of 4 KiB at once | 118; 122; 103 | 116; 112; 119 | 58; 54; 55 | 36; 49; 46 |
| Claim and release a block | 41; 40; 44 | 38; 31; 37 | 9; 9; 9 | 8; 8; 10 |
| 256 at once | 227; 223; 241 | 246; 232; 230 | 185; 182; 180 | 189; 340; 297 |
| Each of 64 asyncio tasks' | 52; 53; 52 | 61; 65; 63 | 25; 30; 22 | 32; 35; 34 |

## What got slower

These were clearly worse in all three pairs of runs. No cause was looked for.

- Plain claims' median p99 rose by 4 to 20% on `lumpy`, `shelf`, `wide`, `brimming` and `serving`. While `throng` settles it rose 1.1 to 3.9 times.
- Takes' p99 rose by 2 to 12% on `full-pages`.
- The time until written rose by 8 to 49% while the hosts of `full-night` lose power, and by 5 to 95% on `rack`.
- A claim and its release by 64 asyncio tasks take a fifth longer over TCP, and a third over rings. A read of 64 KiB over TCP takes 6 to 39% longer. 256 claims at once over rings took up to 87% longer, but only 193 to 198 µs at 6433f7b2.
- Reserves hold 1.0% of the pool on `eight`, and held 0.5%.
- Against ce9eb04, eight processes make 39% fewer small gets from one cache, though one makes 34% more. 0.4.0 was not run there.

In two runs of three, an overloaded pool of 160 hosts also served less than 0.4.0's, and held less afterwards. [Its table](#the-other-aims) is the last.

## One worker, at 28391e06

`data_speed.py --rounds 2 --beside` ran three times, undisturbed. Cells are writes/reads. C and Python make the same call as C++, so their rows show the noise. Two of 0.4.0's reads of 4 MiB over rings were oddly slow.

| GB/s | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Rings: C++ | 5.38/6.48; 5.48/6.24; 6.32/6.55 | 10.50/12.65; 13.06/10.60; 11.31/11.40 | 9.34/10.52; 10.02/9.27; 13.04/10.67 | 15.39/14.31; 8.93/9.55; 11.06/10.41 |
| Rings: C | 7.76/7.90; 6.48/6.34; 6.53/6.37 | 11.04/13.11; 8.08/8.44; 10.33/10.44 | 10.61/10.87; 7.17/9.91; 10.00/8.71 | 13.51/13.28; 11.44/10.69; 10.32/9.18 |
| Rings: cache in C++ | 4.91/6.54; 3.68/3.99; 5.51/6.37 | 7.06/9.51; 8.94/9.58; 10.37/9.32 | 7.58/9.49; 7.04/9.05; 6.73/8.97 | 6.48/9.94; 5.87/9.51; 6.00/8.02 |
| Rings: Python | 7.65/7.65; 7.78/7.34; 4.38/5.10 | 11.58/13.30; 8.62/8.55; 11.03/10.64 | 12.58/11.41; 10.05/10.42; 8.84/10.49 | 11.67/12.17; 9.34/9.77; 8.55/12.74 |
| Rings: Python, shared buffer | 5.64/5.60; 3.70/5.18; 6.50/6.00 | 18.10/18.59; 16.42/17.50; 14.90/16.96 | 15.76/16.90; 14.87/16.11; 15.12/16.64 | 14.34/16.48; 15.41/16.06; 15.85/16.67 |
| Rings: cache in Python | 3.97/4.30; 2.88/4.18; 3.18/3.95 | 8.55/8.86; 7.63/7.15; 8.46/10.31 | 7.79/8.40; 8.19/9.86; 8.37/8.94 | 10.05/11.54; 8.11/8.56; 9.81/10.99 |
| Rings: the same, shared buffer | 2.70/5.49; 4.54/6.55; 3.56/3.98 | 8.36/9.77; 7.28/9.61; 7.90/8.54 | 10.15/12.32; 8.96/11.54; 10.77/10.77 | 11.10/12.60; 9.31/11.77; 9.50/12.55 |
| Rings: LMCache | 6.14/9.02; 4.37/9.01; 6.32/9.04 | 8.89/11.22; 7.63/9.15; 9.13/10.82 | 6.53/9.84; 7.76/7.28; 7.02/8.71 | 11.27/12.10; 7.96/10.55; 10.84/8.23 |
| Rings: SGLang | 6.23/8.63; 5.81/8.08; 5.71/10.33 | 8.95/10.58; 8.53/11.54; 7.78/9.57 | 7.45/10.59; 9.84/10.39; 9.11/9.85 | 9.46/10.63; 10.15/11.02; 11.42/11.40 |
| Rings: vLLM | 6.29/8.33; 5.36/8.49; 6.76/9.22 | 7.41/10.77; 7.97/9.43; 7.11/10.39 | 8.09/8.71; 9.38/9.91; 10.04/10.55 | 9.52/10.12; 9.87/9.39; 9.35/10.14 |
| Rings: 0.4.0 | 3.86/3.70; 4.10/3.71; 3.98/3.77 | 5.92/5.99; 4.57/2.24; 6.09/2.25 | 3.99/3.70; 4.76/4.32; 4.90/5.26 | 4.31/4.06; 5.04/5.09; 4.93/3.71 |
| Encrypted: C++ | 2.34/3.16; 2.33/2.76; 2.60/2.21 | 3.26/4.22; 3.15/3.15; 2.82/2.83 | 3.84/3.77; 4.68/4.02; 3.08/3.10 | 3.40/3.64; 4.17/3.71; 4.28/4.36 |
| Encrypted: C | 2.13/3.03; 2.16/3.18; 2.40/2.93 | 3.49/4.13; 2.72/3.01; 3.10/2.92 | 3.77/3.41; 4.23/3.94; 3.94/3.43 | 3.93/4.79; 3.56/4.80; 3.86/4.01 |
| Encrypted: cache in C++ | 1.63/2.33; 1.52/1.99; 1.81/2.50 | 3.09/3.96; 2.91/3.23; 3.05/2.93 | 3.42/4.20; 3.23/3.39; 3.34/3.36 | 2.95/3.32; 3.88/3.66; 3.93/4.32 |
| Encrypted: Python | 2.51/2.58; 2.31/2.84; 2.62/3.08 | 3.77/4.54; 2.59/3.13; 2.55/3.40 | 4.23/4.08; 3.85/4.67; 3.25/3.01 | 3.54/4.50; 3.79/4.14; 3.91/3.91 |
| Encrypted: cache in Python | 1.56/2.00; 1.78/2.41; 1.50/1.70 | 2.92/3.93; 2.87/3.19; 2.67/2.86 | 3.98/4.64; 2.92/3.69; 2.77/3.03 | 3.53/4.67; 2.69/3.62; 2.13/2.49 |
| Encrypted: LMCache | 2.90/4.25; 2.81/3.74; 3.21/4.24 | 3.48/4.64; 3.23/4.15; 3.02/3.86 | 3.33/3.70; 3.90/4.25; 2.92/3.87 | 3.86/4.37; 2.89/3.21; 3.07/3.88 |
| Encrypted: SGLang | 2.95/4.37; 2.90/3.53; 2.85/4.10 | 3.72/5.37; 3.31/3.80; 3.06/3.44 | 4.05/4.45; 3.78/4.34; 2.75/2.85 | 3.41/4.48; 3.65/3.55; 3.07/3.71 |
| Encrypted: vLLM | 2.94/4.27; 2.80/3.36; 2.92/4.02 | 3.11/4.19; 3.12/4.03; 3.22/4.02 | 3.63/3.78; 3.53/3.63; 3.14/2.67 | 3.71/4.10; 3.48/4.11; 3.15/3.87 |
| Encrypted: 0.4.0 | 0.72/0.88; 0.90/0.94; 0.90/0.96 | 1.09/1.04; 1.15/1.13; 1.15/1.21 | 0.93/1.03; 1.08/1.17; 0.96/1.08 | 0.85/1.01; 1.06/0.97; 0.86/1.05 |
| Four bare encrypted sockets | 1.29/1.51; 1.12/1.47; 1.43/1.49 | 3.06/3.56; 2.98/2.94; 2.83/3.11 | 3.91/3.51; 3.99/4.21; 3.64/3.26 | 3.71/3.52; 2.87/3.26; 3.95/3.74 |
| Valkey | 2.54/2.82; 1.92/3.40; 2.16/3.27 | 3.06/3.92; 1.96/4.04; 2.20/4.35 | 2.45/2.76; 2.18/3.12; 1.91/2.59 | 1.40/1.80; 1.64/2.15; 1.56/2.02 |
| Four bare copies | 9.39/9.41; 9.49/9.86; 9.06/9.16 | 13.16/13.50; 12.85/12.80; 13.06/13.55 | 14.92/15.86; 14.58/14.55; 12.22/12.60 | 18.44/15.19; 17.85/18.62; 15.80/15.52 |
| CPU s/GB, encrypted: C++ | 2.40/1.88; 2.32/2.01; 2.29/2.30 | 1.83/1.58; 1.87/1.81; 1.79/1.61 | 1.82/1.79; 1.50/1.54; 1.49/1.34 | 1.46/1.38; 1.45/1.68; 1.53/1.44 |
| CPU s/GB, encrypted: 0.4.0 | 4.09/3.43; 3.34/3.22; 3.29/3.16 | 2.76/2.90; 2.60/2.72; 2.60/2.52 | 3.24/2.96; 2.79/2.66; 3.16/2.91 | 3.44/3.03; 2.78/3.17; 3.41/2.90 |

| Ratios of the medians | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Encrypted, over 0.4.0 | 2.60/2.94 | 2.74/2.79 | 4.00/3.49 | 4.85/3.67 |
| Its CPU a byte | 0.69/0.62 | 0.70/0.59 | 0.47/0.53 | 0.43/0.48 |
| Encrypted, over Valkey | 1.08/0.84 | 1.43/0.78 | 1.76/1.37 | 2.67/1.84 |
| Encrypted, over bare sockets | 1.81/1.85 | 1.06/1.01 | 0.98/1.07 | 1.12/1.05 |
| Rings, over 0.4.0 | 1.38/1.75 | 1.91/5.07 | 2.11/2.44 | 2.24/2.56 |
| A shared buffer, over bare copies | 0.60/0.60 | 1.26/1.30 | 1.04/1.14 | 0.86/1.06 |
| Encrypted: C, over C++ | 0.92/1.10 | 0.98/0.96 | 1.03/0.91 | 0.93/1.29 |
| Encrypted: Python, over C++ | 1.07/1.03 | 0.82/1.08 | 1.00/1.08 | 0.91/1.12 |
| Encrypted: cache in C++, over C++ | 0.70/0.84 | 0.97/1.03 | 0.87/0.90 | 0.93/0.99 |
| Encrypted: cache in Python, over C++ | 0.67/0.72 | 0.91/1.01 | 0.76/0.98 | 0.65/0.98 |
| Encrypted: LMCache, over C++ | 1.24/1.54 | 1.03/1.32 | 0.87/1.03 | 0.74/1.05 |
| Encrypted: SGLang, over C++ | 1.24/1.49 | 1.05/1.21 | 0.98/1.15 | 0.82/1.00 |
| Encrypted: vLLM, over C++ | 1.25/1.46 | 0.99/1.28 | 0.92/0.96 | 0.83/1.11 |
| Rings: C, over C++ | 1.19/0.98 | 0.91/0.92 | 1.00/0.94 | 1.03/1.03 |
| Rings: Python, over C++ | 1.40/1.13 | 0.98/0.93 | 1.00/1.00 | 0.84/1.17 |
| Rings: cache in C++, over C++ | 0.90/0.98 | 0.79/0.83 | 0.70/0.86 | 0.54/0.91 |
| Rings: cache in Python, over C++ | 0.58/0.65 | 0.75/0.78 | 0.82/0.85 | 0.89/1.06 |
| Rings: LMCache, over C++ | 1.12/1.39 | 0.79/0.95 | 0.70/0.83 | 0.98/1.01 |
| Rings: SGLang, over C++ | 1.06/1.33 | 0.75/0.93 | 0.91/0.99 | 0.92/1.06 |
| Rings: vLLM, over C++ | 1.15/1.31 | 0.66/0.91 | 0.94/0.94 | 0.86/0.97 |

## The other aims

| Load | Aim | Runs | Commit | |
|---|---|---|---|---|
| 256 MiB with a round trip of 2 ms, over bare sockets | 80% | Writes 81; 50; 97%. Reads 88; 65; 106% | 7c04c0f9 | Met in two runs of three |
| Small gets, thousands a second, by one process | ce9eb04's 140; 128; 152 | 189; 207; 186 | 7c04c0f9 | Met |
| By eight | Its 535; 709; 619 | 413; 377; 335 | | Missed |
| `read-once`, encrypted, GB/s | 80% of 11.2; 11.4; 10.0† | 9.3†; 9.4†; 9.3† | 28391e06 | Met |
| Over rings | 80% of 31.9; 32.3†; 30.1† | 19.5; 19.3†; 17.2† | | Missed |
| `read-often`, encrypted | 80% of 11.2; 10.5; 11.0 | 10.3; 10.7; 9.8 | | Met |
| `bytes/overload`: goodput at twice the capacity | 90% of 10.8; 12.0; 10.5 | 10.8; 12.0; 10.3. With deaths 10.2; 11.2; 9.5 | 097fd1f1 | Met |
| Its refusals' p99, ms | 25 | 218; 189; 132. With deaths 172; 178; 168 | | Missed |
| The most that one host missed | None starves | 50 to 67% of its accesses. Memory was not read | | Met |
| `bystanders`' take p99 | Twice 152; 135; 156 | 329; 237; 402 | 097fd1f1 | Missed in two of three |
| Their time until written | Twice 407; 349; 409 | 913; 642; 1,409 | | Missed in two of three |
| `eight`: take, until written and CPU, over the floors | 2, 2 and 1.25 | 3.3, 2.8 and 1.75, by the medians | 097fd1f1 | Missed |
| `eight-heavy`, likewise | | 5.2, 2.7 and 2.0 in the quiet run. Take p99 459; 974†; 5,755† | bd2cf971 | Missed |
| `eight-faults`: the worst second, over the steady p99 | 3, and under 0.1% refused | 1.9; 2.0; 1.8, and 0.00% | 097fd1f1 | Met |
| One device lags 100 ms: take p99, ms | 5 | 0.16; 0.21; 0.20 | bd2cf971 | Met |
| It loses a fifth of its packets | | 0.20; 0.23; 0.19 | | Met |
| It has 1 Mbit/s | | 0.21; 0.20; 0.18 | | Met |
| `inserts/overload` on 12 cores: take p99 at 24,000 a second, ms | 5 | 0.43; 0.54; 0.49 | bd2cf971 | Missed in one later run, below |
| The least held, from the overload on | 95% | 95; 76; 74% | | Missed |
| Take p99 in the fifth second after it, ms | Recovers in 2 s | 0.4; 4,349; 3,128 | | Missed |
| `half-reboot`: the worst second, ms | 20 | 11.0; 18.5; 10.8. Blocks were free in 28; 23; 13 ms | 097fd1f1 | Met |
| Upkeep at 1,024 hosts, over [0.4.0's earlier run](../chores.md#1024-hosts): packets, CPU, bytes | 50, 50, 20% | 33, 36, 16%, in one run with `SLOW=2` | 7c04c0f9 | Met |
| 512 hosts on 64 devices, over 128 on 16: the same | 5 times, and every promise | 6.1, 7.8, 5.6†. Three healthy hosts were fenced before the load began, and the audit passed. 548 s were stolen | 7c04c0f9 | Missed |
| [A waiting 1 GiB claim](#the-waiting-claim) in 512 GiB, after 24 s of inserts, s | 3 | 0.06; 0.07; 0.08 | 097fd1f1 | Met |
| A second one at once | | Refused after its 10 s, in all runs | | Missed |
| The first, after only 7 s of inserts | | 3.5; refused; 3.8 | 7c04c0f9 | Missed |
| The first and second in 64 GiB | | 3.6, 3.0; 3.8, 3.2; 2.5, 3.7 | | Missed |
| The others' take p99 in all those waits | Twice | At most 1.5 times | | Met |
| The chat trace on 16 hosts, once | 95% of one cache's 35.5% hits | 35.5%. Private caches had 7.8% | 7c04c0f9 | Met |
| A miss of 256 keys, on two devices | One round trip | 334; 211; 319 | | Trips not counted |
| A remote hit of 64 B | Two more than a local one's 35; 27; 29 | 168; 135; 169 | | Trips not counted |
| A remote prompt's speed, over a local one's | 85% | Pages of 32 MiB: 78; 69; 82%. Of 643 KiB: 57; 64; 204%, the last since local gets fell to 2 GB/s | | Missed |
| 63 hosts read a prefix four times a second: the holder's p99 | Twice, and no miss | 3.8†; 1.9†; 1.1 times, and none | | Met when quiet |
| They read it flat out | | 18†; 6.2†; 2.8 times, and none | | Missed |
| A miss once the holder is paused; killed; fenced, ms | 150 | At most 103; 11; 2, in 15 tries each | | Met |
| A device's drain, and then a host's | 99% stay | 2,048 of 2,048, three times | | Met |

Other runs of the rows of 097fd1f1, three at bd2cf971 and then any at 7c04c0f9:

| | |
|---|---|
| Goodput at twice the capacity, GB/s | 10.6; 7.5†; 9.5†; 6.9†; 7.9†; 10.7 |
| With deaths | 9.4; 8.0†; 10.7†; 7.1†; 7.3†; 10.0 |
| `bystanders`' take p99 | 716; 4,194†; 1,944†; 265†; 1,049†; 306 |
| `eight-faults`' worst second | 486; 14,625†; 3,466† |
| `half-reboot`'s, ms | 12.9; 485†; 18.6† |

**The worst result is that of `inserts/overload`.** In the first run the cores just served the 150,000 inserts a second. In the others they served 90,000 to 143,000, the held share fell by about two points a second,
and it went on falling after the load had eased. Every promise that the benchmark checks held. [Earlier runs](../the-onset-of-overload.md) on 12 cores had kept 93%. [The cause](../bugs/a-crowded-lane-only-looked.md) was found and mended later, and that page has newer runs.

It then ran in turn with 0.4.0, undisturbed, by `taskset -c 0-11 tenure-bench --server-cores 3 --reserve auto`. **The collapse while a pool fills is rarer, but not gone.** 0.4.0's holdings grew again after the overload, and the new code's did not.

| | 0.4.0 | 097fd1f1 |
|---|---|---|
| Take p99 when full, at 24,000 a second, ms | 313; 13,649; 14,260 | 0.51; 6,141; 0.48 |
| Thousands served a second, in the overload's last 5 s | 56; 59; 58 | 38; 50; 145 |
| The least held | 76; 54; 45% | 55; 62; 94% |
| Held 5 s after the overload | 90; 84; 90% | 56; 62; 98% |
| Take p99 then, ms | 12,335; 11,855; 9,859 | 6,989; 6,287; 0.5 |

## The waiting claim

The inserts run for two seconds more than the last argument says.

```python
"""Times a waiting claim of 1 GiB among six caches that only evict, and their takes meanwhile.

    PYTHONPATH=build/python:python/bench python3 waiting_run.py 512GiB SECONDS_TO_FILL
"""

import multiprocessing
import random
import sys
import time

from timing import cluster_of

import tenure


def cache(directory, head, stage, out):
    held, times = [], {}

    def victim():
        if held:
            at = random.randrange(len(held))
            held[at], held[-1] = held[-1], held[at]
            return held.pop()

    with tenure.connect(directory, head) as worker, worker.reserve() as reserve:
        while (now := stage.value) >= 0:
            began = time.perf_counter()
            claim = reserve.take(random.randint(1, 9), evict=victim)
            times.setdefault(now, []).append(time.perf_counter() - began)
            held.append(claim)
            time.sleep(50e-6 * (1 + head) ** 1.3)
        out.put(times)


if __name__ == "__main__":
    with cluster_of("--hosts=7", "--devices=4", f"--size={sys.argv[1]}", "--transport=tcp", "--overcommit") as directory:
        stage, out = multiprocessing.Value("i", 0, lock=False), multiprocessing.Queue()
        for head in range(6):
            multiprocessing.Process(target=cache, args=(directory, head, stage, out), daemon=True).start()
        with tenure.connect(directory, 6) as worker:
            time.sleep(float(sys.argv[2]))
            stage.value = 1
            time.sleep(2)
            waits, runs = [], []
            for stage.value in 2, 3:
                began = time.monotonic()
                try:
                    runs.append(worker.claim(512, contiguous=True, wait=True, timeout=10))
                    waits.append(f"{time.monotonic() - began:.2f}")
                except tenure.Refused:
                    waits.append("refused")
            stage.value = -1
            found = [out.get(timeout=10) for _ in range(6)]
        spells = [sorted(t for each in found for t in each.get(now, [])) for now in (1, 2, 3)]
        print(sys.argv[1], "waits, s:", *waits, "p99 before and during each, us (takes):",
              *(f"{each[len(each) * 99 // 100] * 1e6:.0f} ({len(each)})" for each in spells if each))
```
