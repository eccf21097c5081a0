# The last figures of 0.5.0

These are the runs behind [the performance page](../../docs/performance.md). The new code is 296a679f unless a row names another commit, and 0.4.0 is c1818ccc. What is compared took turns in a fresh guest of 32 AMD EPYC cores. The sections from "One worker" on had a second guest.
Cells list the runs in order. **† marks a run from which other guests stole 5 s of CPU or more.** Times are in µs unless a row says otherwise.

These statements on that page were not measured again: goodput under hundreds of workers, takes on starved cores, the 1% of a hot prefix's gets that miss, 512 hosts, and all on separate machines.
Its table of faults is still of 097fd1f1, since all three new runs were disturbed.

## Against 0.4.0

The three `eights*` workloads were written for an earlier round of these runs, and nothing was changed for their sake. `full-pages` and `full-night` are older, but were not tuned on. `eight`, `rack` and `single` were tuned on.
Each release ran its own `tenure-bench`, so changes to the load generator count too.

| `measure.py NAME:take` | Take p99: 0.4.0 | New | Until written: 0.4.0 | New | Cores: 0.4.0 | New |
|---|---|---|---|---|---|---|
| `eights`, full | 1,307†; 391; 1,410† | 306; 279; 320 | 2,939†; 787; 3,121† | 750; 653; 850 | 19.6; 17.7; 19.8 | 14.4; 13.7; 14.3 |
| Its `echo` | | 188; 159; 173 | | 354; 298; 348 | | 9.7; 8.7; 9.0 |
| Its `noop` | | 121; 105; 104 | | | | 2.3; 2.0; 1.9 |
| `eights-night`, full | 438; 393; 435† | 313; 281; 375 | 770; 706; 792† | 700; 638; 849 | 15.2; 14.7; 14.7 | 12.9; 12.0; 13.4 |
| Hosts lose power | 466; 417; 491† | 349; 321; 390 | 856; 765; 898† | 785; 752; 944 | 13.8; 13.2; 13.4 | 11.8; 11.1; 11.9 |
| A device stalls | 687; 463; 1,151† | 334; 306; 397 | 1,429; 786; 2,320† | 773; 676; 965 | 18.2; 17.3; 18.4 | 13.6; 12.9; 13.6 |
| `full-pages`, full | 212; 186; 194 | 224; 227; 228 | 380; 329; 358 | 395; 421; 412 | 10.8; 9.7; 10.3 | 10.7; 10.8; 10.8 |
| `full-night`, full | 260; 218; 256 | 227; 235; 245 | 1,014; 826; 1,071 | 790; 876; 890 | 15.1; 14.4; 15.0 | 14.3; 14.1; 14.3 |
| Hosts lose power | 251; 237; 241 | 254; 246; 235 | 834; 809; 831 | 901; 1,221; 777 | 12.6; 12.4; 12.6 | 12.7; 12.1; 12.0 |
| A device stalls | 317; 251; 255 | 276; 232; 247 | 802; 626; 595 | 700; 561; 568 | 18.1; 17.7; 17.5 | 16.1; 14.9; 15.3 |
| `eight`, by `eight_workers.py` | 1,414†; 534; 1,273† | 623; 338; 354 | 8,752†; 1,136; 10,574† | 7,053; 893; 909 | 24.3; 23.0; 24.1 | 20.8; 18.2; 18.3 |
| Its `echo` | | 211; 181; 185 | | 384; 330; 334 | | 11.8; 10.8; 10.5 |
| Its `noop` | | 126; 106; 108 | | | | 3.1; 2.5; 2.5 |
| `rack`, plain claims for 3 s | 543; 491; 463 | 484; 500; 586 | 1,121; 1,095; 3,867 | 1,073; 1,704; 1,307 | 21.0; 19.3; 19.5 | 19.6; 20.1; 20.4 |
| `single`, plain claims for 2 s | 342; 323; 366 | 339; 328; 393 | | | 16.7; 15.5; 16.8 | 16.5; 15.9; 17.1 |

0.4.0 met more of the disturbance, so **only the second pair of `eights` and `eight` is a fair comparison.** The new code's first run of `eight` lost 4 s, and so did 0.4.0's first of `eights-night`.

`eights-whole` ran `--without reads`, which 0.4.0's benchmark lacks. These are GB/s written.

| | 0.4.0 | New | Bare sockets, or copies | Valkey, unencrypted | Take p99, ms: 0.4.0 | New |
|---|---|---|---|---|---|---|
| Encrypted | 3.5; 3.8; 3.3 | 10.0; 10.7; 8.9 | 13.3; 14.1; 12.2 | 13.1; 14.4; 12.2 | 20; 17; 29 | 1.2; 1.3; 1.7 |
| Rings | 9.6; 9.0; 9.1 | 19.3; 19.2; 18.7 | 34.8; 35.1; 33.8 | | 14; 22; 11 | 4.4; 4.4; 5.7 |

## Plain claims

The phases of `untuned/` were cut to 2 s. Its `full`, `shelf`, `tide` and `wide` have been looked at while designing earlier releases.

| | p99 at a set rate: 0.4.0 | New | Flat out, thousands a second: 0.4.0 | New |
|---|---|---|---|---|
| `untuned/full` | 661; 689; 577 | 682; 657; 714 | 3,412; 3,298; 3,577 | 3,399; 3,517; 3,185 |
| `hot` | 424; 495; 373 | 393; 377; 511 | 3,296; 3,124; 3,260 | 3,339; 3,355; 2,998 |
| `lumpy` | 788; 860; 635 | 655; 650; 869 | 3,783; 3,531; 3,759 | 3,793; 4,085; 3,601 |
| `shelf` | 235; 248; 245 | 268; 262; 292 | 1,100; 1,090; 1,085 | 1,087; 1,104; 991 |
| `throng`, as it settles | 1,079; 1,081; 1,943 | 3,915; 1,109; 9,816 | | |
| At 98% | 1,125; 1,219; 1,236 | 949; 944; 1,078 | | |
| Asked for too much | 9,612; 6,947; 18,175 | 4,631; 4,588; 18,874 | | |
| `tide` | 746; 946; 852 | 1,101; 648; 737 | 1,967; 1,728; 1,751 | 1,905; 1,727; 1,737 |
| `wide` | 494; 472; 419 | 459; 444; 445 | 1,468; 1,455; 1,520 | 1,438; 1,636; 1,429 |
| `unseen/brimming` | 675; 625; 821 | 705; 649; 741 | | |
| `roomy` | 281; 249; 274 | 269; 243; 272 | 3,300; 3,562; 3,370 | 3,353; 3,784; 3,387 |
| `serving` | 422; 393; 512 | 398; 417; 431 | | |
| `full-pages:evict` | 1,927; 1,892; 2,299 | 1,875; 1,591; 1,879 | | |
| `single` | 342; 323; 366 | 339; 328; 393 | 7,961; 8,240; 8,438 | 8,528; 9,023; 8,334 |

## Small calls

| Python, by `worker_speed.py` | TCP: 0.4.0 | New | Rings: 0.4.0 | New |
|---|---|---|---|---|
| A take and its drop, ns | 184; 177; 144 | 176; 147; 185 | 197; 167; 141 | 153; 133; 274 |
| Write 64 B | 20; 20; 20 | 18; 18; 18 | 4; 4; 3 | 3; 3; 3 |
| Read 4 KiB | 19; 20; 20 | 15; 15; 20 | 6; 4; 4 | 3; 3; 5 |
| Read 64 KiB | 36; 46; 49 | 46; 34; 52 | 20; 14; 13 | 9; 9; 20 |
| Write 32 pages of 64 B at once | 37; 39; 38 | 45; 39; 39 | 20; 20; 20 | 22; 21; 22 |
| Of 4 KiB | 124; 122; 120 | 99; 107; 107 | 41; 53; 42 | 47; 40; 39 |
| Claim and release a block | 41; 31; 32 | 41; 31; 38 | 8; 8; 9 | 8; 8; 7 |
| 400 blocks | 64; 53; 64 | 76; 55; 66 | 24; 24; 31 | 32; 32; 37 |
| 11,280 blocks | 928; 760; 916 | 1,263; 869; 1,085 | 651; 660; 772 | 868; 812; 724 |
| 256 claims at once | 218; 214; 220 | 258; 214; 226 | 179; 186; 176 | 190; 187; 188 |
| Each of 64 asyncio tasks' | 52; 54; 48 | 55; 64; 60 | 28; 22; 26 | 32; 36; 28 |

C++ and C were timed by `data_speed.py --kib 4 64 --pass-mib 4 --rounds 7 --beside`, with a row added for 0.4.0's C. Each call goes to another claim.

| | Encrypted: 0.4.0 | New | Rings: 0.4.0 | New |
|---|---|---|---|---|
| C++: write 4 KiB | 23; 32; 28 | 25; 32; 20 | 4.1; 4.5; 3.5 | 4.1; 5.3; 4.6 |
| Read it | 22; 28; 27 | 23; 30; 21 | 4.0; 4.3; 3.5 | 4.3; 4.8; 4.2 |
| Write 64 KiB | 123; 154; 106 | 91; 107; 102 | 22; 26; 20 | 18; 25; 21 |
| Read it | 124; 154; 110 | 89; 104; 92 | 26; 30; 22 | 16; 23; 18 |
| C: write 4 KiB | 30; 35; 29 | 27; 31; 23 | 4.1; 4.5; 3.9 | 5.4; 4.8; 4.7 |
| Read it | 28; 31; 27 | 24; 27; 21 | 3.8; 3.7; 3.8 | 5.0; 4.4; 4.2 |
| Write 64 KiB | 114; 142; 143 | 82; 114; 85 | 17; 27; 23 | 20; 30; 20 |
| Read it | 117; 145; 144 | 87; 106; 84 | 26; 30; 24 | 19; 23; 20 |

| The cache over rings, by `cache_speed.py` | 0.4.0 | New |
|---|---|---|
| Gets of 64 B, thousands a second, by one process | 101; 100; 95 | 185; 156; 181 |
| By eight | 690; 586; 460 | 389; 337; 502 |
| In a full cache: set 64 B | 25; 23; 26 | 19; 20; 20 |
| Set 643 KiB | 171; 222; 229 | 159; 129; 162 |
| Get it | 197; 142; 213 | 114; 116; 114 |
| Set 3.12 MiB | 856; 794; 1,159 | 442; 390; 426 |
| Get it | 1,080; 949; 1,008 | 330; 313; 321 |
| Set 32 MiB, ms | 9.8; 9.1; 10 | 2.3; 2.6; 2.7 |
| Get it | 7.5; 11; 11 | 1.9; 2.7; 4.8 |

## What got slower

No cause was looked for. These were worse than 0.4.0 in all three pairs of runs:

- On `full-pages`, takes' p99 rose by 6 to 22%, and the time until written by 4 to 28%.
- Plain claims' p99 rose by 6 to 19% on `shelf`. **While `throng` settles it was 3.6, 1.03 and 5.1 times as high.**
- A claim and its release by 64 asyncio tasks take 6 to 25% longer over TCP, and 8 to 64% over rings.
- A claim of 400 blocks and its release take 3 to 19% longer over TCP, and 19 to 33% over rings. One of 11,280 takes 14 to 36% longer over TCP.
- Over rings, 256 claims at once take 1 to 7% longer, and a write of 32 pages of 64 B 5 to 10%. Accesses of 4 KiB from C and C++ take up to 1.3 µs longer, or a third, though one pair tied.
- Reserves hold 1.0% of the pool on `eight`, and held 0.5%.

These were clearly worse in two pairs:

- Eight processes make 42 to 44% fewer small gets from one cache, and made 9% more in the third pair. One process makes 57 to 90% more.
- The time until written rose by 8 and 51% while the hosts of `full-night` lose power.
- Flat out, `untuned/full` had a p99 of 2,401; 1,860; 2,160, against 1,574; 1,937; 1,576.
- A claim of 11,280 blocks over rings took 23 and 33% longer.

## One worker

`data_speed.py --rounds 2 --beside` ran three times, and lost 3, 0 and 3 s to other guests. Cells are writes/reads. C and Python make the same call as C++, so their rows show the noise. Valkey's server used about three times the CPU that it had in an earlier guest.

| GB/s | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Rings: C++ | 3.53/3.65; 5.57/6.36; 8.47/7.45 | 7.77/8.59; 10.6/10.1; 9.30/8.96 | 8.99/10.8; 8.07/12.8; 9.31/9.61 | 14.2/12.0; 10.4/13.1; 14.4/11.7 |
| Rings: C | 3.82/3.70; 5.74/6.43; 8.02/8.51 | 6.88/7.48; 9.30/9.04; 9.41/9.85 | 9.34/9.62; 10.7/12.4; 6.25/7.49 | 12.2/11.4; 10.3/11.2; 11.5/12.4 |
| Rings: cache in C++ | 3.41/3.89; 4.35/6.33; 3.88/5.19 | 7.68/7.20; 8.48/9.88; 6.06/6.53 | 8.43/9.68; 8.83/8.57; 5.99/9.09 | 7.00/11.6; 7.95/9.06; 9.87/11.6 |
| Rings: Python | 3.46/3.63; 6.73/8.12; 6.53/6.45 | 6.99/7.62; 10.0/9.83; 9.63/9.27 | 9.14/8.54; 10.8/10.2; 13.3/12.7 | 12.9/11.9; 12.5/14.1; 9.47/11.0 |
| Rings: Python, shared buffer | 3.96/4.79; 7.57/6.44; 7.88/6.00 | 10.7/12.0; 15.1/15.8; 13.9/15.2 | 13.4/15.6; 14.3/16.4; 13.6/14.1 | 15.0/15.6; 17.4/16.0; 14.8/15.7 |
| Rings: cache in Python | 3.65/3.92; 3.92/6.21; 4.69/5.83 | 6.26/6.75; 9.67/10.7; 8.00/9.08 | 5.86/7.72; 8.72/10.7; 5.63/7.66 | 11.3/13.3; 8.91/11.5; 11.4/14.8 |
| Rings: the same, shared buffer | 2.51/4.12; 4.03/5.76; 5.91/6.46 | 3.94/5.58; 5.77/8.29; 4.89/4.86 | 8.07/8.98; 6.97/9.87; 7.87/10.7 | 11.9/10.8; 5.73/11.5; 5.71/8.51 |
| Rings: LMCache | 4.91/6.32; 5.42/8.05; 6.33/8.93 | 5.77/7.31; 9.08/10.7; 7.63/7.80 | 6.91/8.53; 8.25/9.74; 6.98/7.10 | 11.5/10.7; 9.96/10.3; 8.57/10.3 |
| Rings: SGLang | 4.18/6.77; 5.10/8.30; 4.77/9.75 | 6.47/7.48; 9.08/10.9; 6.47/8.75 | 9.04/9.55; 7.94/9.15; 7.84/8.67 | 11.0/11.4; 9.66/9.98; 10.0/11.7 |
| Rings: vLLM | 4.38/6.55; 6.00/9.00; 6.09/8.64 | 6.78/8.69; 8.41/9.71; 6.96/8.76 | 7.10/7.33; 7.95/8.19; 7.37/6.28 | 12.0/11.3; 8.88/10.6; 9.85/9.83 |
| Rings: 0.4.0 | 2.70/1.92; 4.27/4.62; 4.74/4.90 | 3.58/3.00; 5.57/5.74; 6.51/6.92 | 3.84/3.37; 3.76/2.88; 4.65/5.11 | 5.33/5.33; 3.91/3.37; 5.47/4.83 |
| Encrypted: C++ | 1.55/1.61; 1.95/1.89; 2.21/2.75 | 2.48/2.75; 2.95/3.98; 3.18/3.67 | 4.14/3.14; 3.03/3.03; 3.17/3.45 | 4.29/4.61; 3.34/3.54; 3.68/4.11 |
| Encrypted: C | 1.63/1.17; 1.89/2.03; 2.08/2.02 | 2.52/3.07; 3.11/4.08; 2.92/3.51 | 3.83/4.18; 2.94/2.82; 3.29/3.33 | 4.31/4.57; 4.26/4.47; 3.64/3.75 |
| Encrypted: cache in C++ | 1.31/1.56; 1.69/2.35; 1.79/2.36 | 2.55/2.78; 2.99/3.65; 2.46/3.53 | 3.11/4.14; 2.59/3.13; 2.66/2.72 | 2.51/4.33; 3.69/4.49; 3.22/4.04 |
| Encrypted: Python | 1.69/1.32; 2.04/2.11; 1.99/2.03 | 2.94/3.09; 3.36/3.90; 3.01/3.58 | 4.28/3.42; 2.97/2.72; 3.27/3.44 | 3.64/4.38; 4.19/4.92; 2.61/3.08 |
| Encrypted: cache in Python | 1.37/1.48; 1.42/1.76; 1.73/1.90 | 2.06/2.74; 3.11/3.70; 2.47/2.94 | 4.08/2.96; 2.90/3.28; 3.03/3.40 | 3.98/5.12; 2.61/4.07; 2.57/3.47 |
| Encrypted: LMCache | 1.79/2.44; 2.14/2.78; 2.82/3.47 | 3.03/3.65; 3.34/4.20; 3.37/3.93 | 3.17/2.75; 2.83/2.55; 2.91/2.93 | 4.19/5.04; 3.76/4.17; 2.89/3.00 |
| Encrypted: SGLang | 2.14/3.03; 2.29/2.94; 2.48/3.45 | 2.70/3.39; 3.53/4.56; 2.92/3.73 | 3.05/3.41; 3.10/2.34; 2.39/2.63 | 5.12/5.31; 4.13/4.35; 3.33/4.00 |
| Encrypted: vLLM | 2.05/2.42; 2.39/3.25; 2.84/4.35 | 3.10/3.62; 3.53/4.31; 3.00/3.56 | 3.32/4.05; 2.74/3.02; 2.35/2.84 | 3.79/4.78; 3.39/3.66; 2.87/3.50 |
| Encrypted: 0.4.0 | 0.61/0.64; 0.86/0.89; 0.84/0.90 | 0.93/0.87; 1.18/1.16; 0.97/0.98 | 1.02/1.03; 0.96/0.98; 0.90/0.88 | 1.01/1.18; 0.86/0.98; 0.87/1.02 |
| Four bare encrypted sockets | 1.06/1.21; 1.32/1.45; 1.48/1.56 | 2.41/2.90; 2.81/3.55; 2.86/3.57 | 3.17/3.62; 2.82/2.78; 2.55/2.58 | 3.99/4.15; 2.96/3.21; 3.04/3.37 |
| Valkey | 1.21/2.26; 2.10/3.79; 2.26/3.84 | 2.30/2.95; 2.84/3.92; 2.20/3.19 | 2.03/2.45; 1.88/2.58; 1.93/1.91 | 0.73/1.83; 1.30/1.88; 1.25/1.81 |
| Four bare copies | 6.14/6.45; 9.89/10.2; 9.53/9.82 | 9.63/8.81; 14.9/14.1; 11.2/11.5 | 10.8/11.0; 12.1/13.3; 13.9/13.3 | 13.4/13.7; 14.8/15.6; 12.7/12.3 |
| CPU s/GB, encrypted: C++ | 3.40/2.85; 2.81/2.60; 2.59/2.04 | 2.59/2.35; 2.15/1.81; 2.14/1.92 | 1.48/1.54; 1.92/1.92; 1.80/1.67 | 1.21/1.11; 1.91/1.77; 1.79/1.72 |
| CPU s/GB, encrypted: 0.4.0 | 4.72/4.69; 3.57/3.46; 3.53/3.37 | 3.28/3.52; 2.57/2.64; 3.10/3.15 | 2.93/2.94; 3.19/3.29; 3.30/3.48 | 2.95/2.62; 3.62/3.14; 3.47/3.01 |

| Ratios of the medians | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Encrypted, over 0.4.0 | 2.32/2.12 | 3.04/3.74 | 3.30/3.20 | 4.23/4.03 |
| Its CPU a byte | 0.79/0.75 | 0.69/0.61 | 0.56/0.51 | 0.52/0.57 |
| Encrypted, over Valkey | 0.93/0.50 | 1.28/1.15 | 1.64/1.28 | 2.94/2.25 |
| Encrypted, over bare sockets | 1.48/1.30 | 1.05/1.03 | 1.12/1.13 | 1.21/1.22 |
| Rings, over 0.4.0 | 1.30/1.38 | 1.67/1.56 | 2.34/3.20 | 2.66/2.48 |
| A shared buffer, over bare copies | 0.79/0.61 | 1.24/1.32 | 1.12/1.17 | 1.12/1.15 |
| Encrypted: C, over C++ | 0.97/1.07 | 0.99/0.96 | 1.04/1.06 | 1.16/1.09 |
| Encrypted: Python, over C++ | 1.02/1.07 | 1.02/0.98 | 1.03/1.09 | 0.99/1.07 |
| Encrypted: cache in C++, over C++ | 0.87/1.24 | 0.86/0.96 | 0.84/1.00 | 0.88/1.05 |
| Encrypted: cache in Python, over C++ | 0.73/0.93 | 0.84/0.80 | 0.96/1.04 | 0.71/0.99 |
| Encrypted: LMCache, over C++ | 1.10/1.47 | 1.13/1.07 | 0.92/0.88 | 1.02/1.01 |
| Encrypted: SGLang, over C++ | 1.17/1.60 | 0.99/1.02 | 0.96/0.84 | 1.12/1.06 |
| Encrypted: vLLM, over C++ | 1.23/1.72 | 1.05/0.99 | 0.86/0.96 | 0.92/0.89 |
| Rings: C, over C++ | 1.03/1.01 | 1.00/1.01 | 1.04/0.89 | 0.81/0.95 |
| Rings: Python, over C++ | 1.17/1.01 | 1.04/1.03 | 1.20/0.94 | 0.88/0.99 |
| Rings: cache in C++, over C++ | 0.70/0.82 | 0.83/0.80 | 0.94/0.84 | 0.56/0.97 |
| Rings: cache in Python, over C++ | 0.70/0.92 | 0.86/1.01 | 0.65/0.71 | 0.80/1.11 |
| Rings: LMCache, over C++ | 0.97/1.27 | 0.82/0.87 | 0.78/0.79 | 0.70/0.86 |
| Rings: SGLang, over C++ | 0.86/1.31 | 0.70/0.98 | 0.88/0.85 | 0.70/0.95 |
| Rings: vLLM, over C++ | 1.08/1.36 | 0.75/0.98 | 0.82/0.68 | 0.69/0.88 |

## The other aims

A row without a commit has that of the row above.

| Load | Aim | Runs | Commit | |
|---|---|---|---|---|
| 256 MiB with a round trip of 2 ms, over bare sockets | 80% | Writes 81; 50; 97%. Reads 88; 65; 106% | 7c04c0f9 | Met in two runs of three |
| Small gets, thousands a second, by one process | ce9eb04's 140; 128; 152, in another guest | 185; 156; 181 | 296a679f | Met |
| By eight | Its 535; 709; 619 | 389; 337; 502 | | Missed |
| `read-once`, encrypted, GB/s | 80% of 13.1; 12.7; 10.9† | 11.3; 11.5; 8.6† | | Met when quiet |
| Over rings | 80% of 33.9; 32.0; 31.6 | 20.1; 19.9†; 19.6† | | Missed |
| `read-often`, encrypted | 80% of 10.9; 12.3; 10.9 | 11.4; 10.3; 10.0 | | Met |
| `bytes/overload`: goodput at twice the capacity | 90% of 10.6; 9.9†; 10.3 | 9.7; 9.2†; 10.3. With deaths 11.0; 8.5†; 9.9 | | Met, but for deaths when disturbed |
| Its refusals' p99, ms | 25 | 108; 94†; 172. With deaths 159; 120†; 155 | | Missed |
| The most that one host missed | None starves | 51 to 74% of its accesses. Memory was not read | | Met |
| `bystanders`' take p99 | Twice 133; 167; 156 | 247; 248; 252 | | Met |
| Their time until written | Twice 376; 406; 406 | 664; 1,387; 1,212 | | Missed in two of three |
| `eight`: take, until written and CPU, over the floors | 2, 2 and 1.25 | 3.3, 2.7 and 1.7, by the medians | | Missed |
| `eight-heavy`, likewise | | 5.2, 2.7 and 2.0 in the quiet run. Take p99 459; 974†; 5,755† | bd2cf971 | Missed |
| `eight-faults`: the worst second, over the steady p99 | 3, and under 0.1% refused | 1.9; 2.0; 1.8, and 0.00% | 097fd1f1 | Met |
| One device lags 100 ms: take p99, ms | 5 | 0.16; 0.21; 0.20 | bd2cf971 | Met |
| It loses a fifth of its packets | | 0.20; 0.23; 0.19 | | Met |
| It has 1 Mbit/s | | 0.21; 0.20; 0.18 | | Met |
| `inserts/overload` on 12 cores: take p99 at 24,000 a second, ms | 5 | 0.44; 0.46; 0.49 | 296a679f | Met |
| The least held, from the overload on | 95% | 97.0; 95.5; 96.3% | | Met |
| Take p99 from 2 to 5 s after it, ms | Recovers in 2 s | 0.40; 0.49; 0.48 | | Met |
| `half-reboot`: the worst second, ms | 20 | 31†; 12†; 23. Blocks were free in 21; 18; 16 ms | | Missed in two of three |
| Upkeep at 1,024 hosts, over [0.4.0's earlier run](../chores.md#1024-hosts): packets, CPU, bytes | 50, 50, 20% | 33, 36, 16%, in one run with `SLOW=2` | 7c04c0f9 | Met |
| 512 hosts on 64 devices, over 128 on 16: the same | 5 times, and every promise | 6.1, 7.8, 5.6†. Three healthy hosts were fenced before the load began, and the audit passed. 548 s were stolen | 7c04c0f9 | Missed |
| [A waiting 1 GiB claim](#the-waiting-claim) in 512 GiB, after 24 s of inserts, s | 3 | 0.06; 0.07; 0.08 | 097fd1f1 | Met |
| A second one at once | | Refused after its 10 s, in all runs | | Missed |
| The first, after only 7 s of inserts | | 3.5; refused; 3.8 | 7c04c0f9 | Missed |
| The first and second in 64 GiB | | 3.6, 3.0; 3.8, 3.2; 2.5, 3.7 | | Missed |
| The others' take p99 in all those waits | Twice | At most 1.5 times | | Met |
| The chat trace on 16 hosts, once | 95% of one cache's 35.5% hits | 35.5%. Private caches had 7.8% | 7c04c0f9 | Met |
| A miss of 256 keys, on two devices | One round trip | 184; 329; 268 | 296a679f | Trips not counted |
| A remote hit of 64 B | Two more than a local one's 24; 36; 26 | 129; 154; 154 | | Trips not counted |
| A remote prompt's speed, over a local one's | 85% | Pages of 32 MiB: 118; 70; 57%. Of 643 KiB: 86; 53; 60% | | Missed in two of three |
| 63 hosts read a prefix four times a second: the holder's p99 | Twice, and no miss | 1.0†; 0.9; 1.4 times, and none | | Met |
| They read it flat out | | 9.0†; 1.9; 2.8 times, and none | | Missed in two of three |
| A miss once the holder is paused; killed; fenced, ms | 150 | At most 103; 5; 2, in 15 tries each | | Met |
| A device's drain, and then a host's | 99% stay | 2,048 of 2,048, three times | | Met |

At 097fd1f1, in a quiet guest, `half-reboot`'s worst second was 11.0; 18.5; 10.8 ms. A disturbed run at bd2cf971 had 485 ms.

These runs of 296a679f lost 11 to 189 s each to other guests. Healthy hosts had 0.00% refused in all.

| | Take p99 | In its worst second | Until written, p99, ms |
|---|---|---|---|
| `eight-heavy` | 1,657; 1,600; 20,659 | 2,324; 1,841; 61,128 | 38; 34; 110 |
| `eight-faults`, steady | 601; 466; 3,005 | 668; 615; 4,079 | 19; 1.2; 29 |
| Hosts pause | 772; 320; 3,180 | 1,403; 370; 5,517 | 5.8; 0.9; 24 |
| A device is killed | 912; 560; 8,131 | 1,130; 682; 20,015 | 48; 3.1; 88 |
| Managers and agents restart | 879; 415; 16,588 | 1,094; 524; 26,460 | 25; 1.6; 150 |

## Overload

`inserts/overload` ran by `taskset -c 0-11 tenure-bench --server-cores 3 --reserve auto`, or on 10 cores with 2 for devices. No run was disturbed, and every promise that the benchmark checks held.
At 097fd1f1 it collapsed on 12 cores in two runs of three, and held 55 and 62%. [The cause](../bugs/a-crowded-lane-only-looked.md) has been mended.

| | 0.4.0 | New | Asked for 200,000, not 150,000 | New, on 10 cores |
|---|---|---|---|---|
| Take p99 while filling, at 24,000 a second, ms | 1,553; 10,824; 909 | 0.54; 0.62; 0.54 | 0.50; 0.56; 0.54 | 323; 449; 2.5 |
| When full | 4.2; 14,144; 396 | 0.44; 0.46; 0.49 | 0.48; 0.51; 0.46 | 403; 1,926; 685 |
| Thousands served a second, in the overload's last 5 s | 68; 61; 64 | 148; 145; 146 | 181; 175; 181 | 84; 57; 99 |
| The least held, from the overload on | 86; 73; 82% | 97; 96; 96% | 95; 94; 95% | 86; 80; 91% |
| Held 5 s after it | 93; 88; 91% | 98; 98; 98% | 98; 98; 98% | 89; 88; 98% |
| Take p99 from 2 to 5 s after it, ms | 13,562; 11,771; 13,268 | 0.40; 0.49; 0.48 | 0.42; 0.47; 0.40 | 4,308; 10,687; 559 |

**On 10 cores, takes were late even before the overload.** The fix's own runs had 0.5 to 0.7 ms when full. Those were in another guest, and the two commits have not run in turn, so the cause may be either the guest or the code.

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
