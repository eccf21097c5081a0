# The figures of 0.6.0

These are the runs behind [the performance page](../../docs/performance.md). Capacity and overload are in [the measurement before](after-the-second-redesigns.md), of practically the same code.

**Method.** 0.5.1 (`b028f475`) and 0.6.0 took turns, three times, in a fresh guest with 32 AMD EPYC cores that ran nothing else, over loopback. The guard, the log and the modelled latency were on.
Both ran [one script](release-0.6.0.py), whose parts the headings name, with 0.6.0's workloads and timing programs. Each had its own `tenure-bench`. The code timed as 0.6.0 lacks the last day's fixes, which are mostly of floors and of leaving hosts.

Cells list the runs in order, and verdicts go by medians. Times are in µs unless a row says otherwise. No run failed or reported a broken promise.
[The later sections](#the-second-guest) had other guests. The first waited for its host's cores for 2, 6 and 8 s in 0.5.1's runs of `pool job reboot`, and for 4, 2 and 5 s in 0.6.0's. In the other parts it waited for 0.2 s at most.

## What got slower

None of these was traced.

| | 0.5.1 | 0.6.0 | |
|---|---|---|---|
| A burst's take p99, ms | 1.5 | 3.0 | In every pair. But its p99 until written fell from 36 to 5.6 ms |
| Take p99 while half of 384 hosts reboot, ms | 3.3 | 4.3 | In every pair |
| The longest from a fence until its blocks are free, ms | 19 | 28 | In two pairs. 0.5.1's worst was 101 |
| Cores for those 384 hosts, when calm | 13.4 | 15.5 | In every pair |
| `write_async` of 64 B from a worker that sleeps: p50 | 112 | 172 | In every pair. Its p99 rose from 291 to 410 |
| **Encrypted reads of 643 KiB from C++, GB/s** | 3.3 | 2.5 | In every pair of both guests. In the second, C, Python and the cache lost 16 to 30% too, and one bare socket nothing. In the first, the mean of eight interfaces lost only 6% |
| Their writes | 2.9 | 2.5 | In every pair of the second guest, and not in the first |
| Loads of a host's own prefix | | 8 to 24% slower | In both guests. Four bare sockets were up to 26% slower beside 0.6.0, so the cause may not be the cache |
| **Light hosts' p99 until written, alone in a full pool, ms** | 0.40 | 1.26 | In every pair, though 0.5.1's runs were the more disturbed. Beside a flood it is 1.3 in both |
| One process's gets of 64 B over TCP, thousands a second | 50 | 43 | In two pairs, though the median get fell from 21 to 18 µs |

The pool that is read ten times moved 14% and 3% less in two pairs, and as much in the third.

## The targets

| Target | Verdict |
|---|---|
| **A full pool** | |
| At two and five times the best rate | [Met in eight loads, and missed in three](after-the-second-redesigns.md#overload) |
| 1,024 hosts return, and serve within 10 s | **Met** by the median: 7, 8 and 12 s. Nobody healthy was fenced |
| A quarter of the devices are slow | Not run. An earlier build [missed it](../news-in-replies.md#lateness) |
| 16 times the devices cost twice the packets | Not run. An earlier build [missed it](../news-in-replies.md#an-idle-full-pool) |
| 95% of one LRU's hits | Not run |
| 99% of waiting claims of 1 GiB are granted within 2 s | **Met,** with claims of 200 MiB to 2 GiB: p99 was 1.6 s, and none was refused |
| Earlier workloads are no slower | **Missed** on `half-reboot` and `bystanders`. Met on `eight` and `read-once`, and within 4% on `read-often` |
| **Capacity** | |
| Three times the written takes on four cores | [Met unencrypted, and missed encrypted](after-the-second-redesigns.md#capacity): 3.4 and 2.8 |
| Five times on one core, over shared memory | There, met at the highest step, and missed up to the first miss |
| Claims: twice 0.5.1's, and twice Valkey's | There, met and missed |
| The main job's take p99 within twice `noop`'s | **Missed:** 3.2 times, and 20 in bursts. Through faults it is 2.8 to 4.1 times the first guest's calm `noop` |
| Its p99 until written within twice `echo`'s | **Missed:** 2.05 times, and 8.7 in bursts. Through faults it is 1.9 to 3.5 times the first guest's calm `echo` |
| A third less CPU for an insert | **Missed:** 1% less here, and 8% in the measurement before |
| Whole blocks are no worse | **Met** from 2 MiB up. Values of 643 KiB are slower |
| Light hosts beside a flood are no worse | **Met** for takes. Until written, 1.33 ms against 1.34 is no fair test, since 0.5.1's runs were disturbed. Its least disturbed had 1.02 |
| Idle devices' CPU is no worse | **Met** |
| A pool that has run for ten minutes | [Run, but disturbed](#the-third-guest-an-aged-pool). Two runs of three held 142,000 and 117,000, so ageing shows no cost |
| From Python too | **Met:** C and Python insert as fast as C++ |
| **Prefixes** | |
| Another host's at 90% of a host's own | **Missed,** narrowly: 9 cells of 15 meet it, and the least is 81%. The mean is 96% |
| For at most 15% more CPU | **Met** in 14 cells of 15 |
| A first load at 80% of bare sockets | **Met** in all |
| Twice Valkey from 4 MiB, and level at 643 KiB | **Missed** in all: 50 to 64% of it |
| Eight workers, in C++ | Another host's is 98, 91 and 99% of a host's own: **met.** A first load is 91, 75 and 95% of bare sockets: **missed** at 4 MiB |
| A round trip of 1 ms, in C++ | **Missed:** 78, 63 and 104% of a host's own, and 66, 62 and 73% of bare sockets |
| The time to the first token, beside a GPU | Not run |

## The main job: `job`

A burst is 0.1 s at 200,000 inserts a second, and 0.3 s at 66,667 follow it. Its cells are the median and the worst of ten.

| | | Take p50 | Take p99 | Until written, p99 | Cores | Bursts: take p99 | Until written |
|---|---|---|---|---|---|---|---|
| Tenure | 0.5.1 | 75; 77; 80 | 331; 340; 354 | 840; 1,021; 810 | 18.8; 18.9; 19.3 | 1,408/1,577; 1,571/1,911; 1,525/2,109 | 32,804/49,333; 36,382/45,395; 39,828/52,837 |
| | 0.6.0 | 84; 75; 72 | 359; 317; 308 | 740; 669; 666 | 19.9; 18.6; 18.2 | 3,604/4,397; 2,771/3,509; 3,039/3,998 | 5,979/6,999; 4,938/6,910; 5,589/6,554 |
| `echo` | 0.5.1 | 53; 50; 54 | 180; 174; 188 | 341; 317; 347 | 11.2; 10.7; 11.3 | 351/373; 330/362; 384/409 | 739/5,492; 592/774; 802/4,939 |
| | 0.6.0 | 55; 53; 53 | 185; 178; 181 | 333; 325; 327 | 11.3; 11.2; 11.1 | 385/457; 356/413; 358/388 | 685/865; 641/725; 639/702 |
| `noop` | 0.5.1 | 39; 36; 45 | 98; 98; 115 | | 2.4; 2.3; 2.8 | 140/1,223; 143/167; 172/184 | |
| | 0.6.0 | 41; 38; 38 | 107; 95; 100 | | 2.6; 2.3; 2.4 | 153/165; 158/170; 142/182 | |

Reserves held 1.0% of the pool with 0.5.1, and 1.1% with 0.6.0.

## A full pool of whole values: `pool`

| | GB/s: 0.5.1 | 0.6.0 | CPU s/GB: 0.5.1 | 0.6.0 | Take p99, ms: 0.5.1 | 0.6.0 |
|---|---|---|---|---|---|---|
| `read-once`, encrypted | 10.49; 10.47; 10.18 | 9.85; 11.68; 10.68 | 2.21; 2.17; 2.22 | 2.31; 2.04; 2.14 | 1.4; 2.2; 2.4 | 2.1; 1.1; 2.4 |
| Bare sockets | 12.66; 12.39; 12.67 | 12.21; 13.32; 13.06 | 1.90; 1.92; 1.86 | 1.96; 1.80; 1.86 | | |
| Rings | 19.29; 19.11; 20.09 | 19.23; 20.31; 19.88 | 1.49; 1.47; 1.42 | 1.48; 1.39; 1.43 | 2.9; 3.1; 4.0 | 3.5; 3.6; 2.7 |
| Bare copies | 33.45; 32.48; 32.64 | 32.34; 33.57; 33.01 | 0.95; 0.97; 0.94 | 0.98; 0.95; 0.95 | | |
| `read-often`, encrypted | 11.54; 11.01; 10.53 | 9.87; 10.70; 10.58 | 2.13; 2.20; 2.26 | 2.38; 2.20; 2.26 | 1.9; 3.3; 2.6 | 3.1; 2.4; 3.3 |
| Bare sockets | 12.30; 11.67; 11.89 | 11.14; 11.61; 11.81 | 1.79; 1.88; 1.86 | 1.96; 1.87; 1.85 | | |

## Half of 384 hosts reboot: `reboot`

| | | Take p50 | Take p99 | In its worst second | Held, % | Cores |
|---|---|---|---|---|---|---|
| Full | 0.5.1 | 85; 89; 95 | 602; 625; 692 | 724; 757; 842 | 97.3 | 13.2; 13.4; 14.4 |
| | 0.6.0 | 95; 93; 97 | 622; 612; 645 | 732; 693; 749 | 97.5 | 15.3; 15.5; 15.6 |
| Rebooting | 0.5.1 | 81; 76; 82 | 3,269; 2,674; 3,467 | 16,777; 8,884; 17,535 | 98.0; 98.0; 89.3 | 12.6; 11.5; 11.7 |
| | 0.6.0 | 84; 81; 88 | 4,929; 4,324; 4,262 | 18,108; 25,316; 17,931 | 96.1; 96.2; 96.6 | 12.8; 12.6; 13.2 |
| Rejoined | 0.5.1 | 99; 92; 96 | 843; 768; 922 | 920; 826; 2,621 | 97.5 | 16.6; 15.5; 15.9 |
| | 0.6.0 | 105; 100; 108 | 798; 799; 816 | 843; 2,621; 919 | 97.5 | 17.9; 17.2; 18.2 |

Each run had 192 fences. Their blocks were free within 19; 16; 101 ms with 0.5.1, and 28; 24; 29 ms with 0.6.0.

## Inserts from a worker that sleeps: `inserts`

Cells are p50/p99/the worker's CPU, over unencrypted TCP.

| | | 0.5.1 | 0.6.0 |
|---|---|---|---|
| 64 B | C++ | 122/461/174; 93/463/148; 86/341/123 | 89/287/96; 109/326/122; 111/340/126 |
| | `write_async` | 112/263/101; 152/403/147; 111/291/104 | 178/420/167; 172/410/156; 142/360/129 |
| | C | 123/425/174; 120/464/176; 92/384/136 | 99/309/113; 107/354/122; 108/302/116 |
| | Python | 146/423/205; 151/489/216; 133/482/205 | 100/258/109; 119/323/135; 112/315/138 |
| | asyncio | 296/662/401; 401/842/533; 341/748/463 | 294/719/393; 340/747/448; 297/741/411 |
| 4 KiB | C++ | 96/418/139; 118/445/169; 93/425/139 | 106/284/112; 101/408/116; 91/247/100 |
| | `write_async` | 164/471/144; 146/388/137; 117/317/107 | 139/328/124; 145/422/137; 137/318/126 |
| | C | 111/379/162; 137/490/200; 111/476/164 | 100/300/105; 107/341/117; 106/275/115 |
| | Python | 141/505/199; 147/477/210; 152/499/221 | 125/359/140; 123/362/142; 96/257/103 |
| | asyncio | 275/656/377; 374/876/489; 394/757/506 | 271/616/361; 322/690/425; 331/667/443 |
| 2 MiB | C++ | 1264/3513/1513; 1469/4777/1688; 1120/3336/2837 | 968/1803/3139; 1352/2878/1734; 1031/1598/2887 |
| | `write_async` | 1289/3556/1771; 1674/4746/1521; 1218/2731/2464 | 1244/3951/1828; 1359/4063/1747; 1209/3437/1677 |
| | C | 960/1455/3215; 1045/1577/3367; 983/1495/3230 | 978/1621/3072; 980/1849/3240; 1019/1634/2898 |
| | Python | 1089/3181/1599; 1002/3448/2934; 1482/3442/1615 | 993/1613/2764; 931/1602/3005; 1186/2905/2211 |
| | asyncio | 1246/2311/2363; 1365/2621/2327; 1226/2452/2616 | 1548/2730/1987; 1325/2054/2477; 1366/2212/2783 |

Sleeping alone costs 27 to 44 µs of CPU in C++, 38 to 55 in Python, and 86 to 166 under asyncio. With 2 MiB, both releases have runs that are quick and dear, and runs that are slow and cheap.

## The cache through Python: `cache`

Brackets hold the same for a claim's own accesses.

| | Rings: 0.5.1 | 0.6.0 | TCP: 0.5.1 | 0.6.0 |
|---|---|---|---|---|
| Gets of 64 B, thousands a second | 184; 166; 221 (282; 270; 349) | 234; 155; 228 (319; 335; 343) | 53; 50; 28 (62; 59; 49) | 43; 44; 39 (55; 59; 53) |
| By eight processes | 370; 369; 431 (1,647; 1,585; 1,650) | 857; 1,138; 726 (1,565; 1,839; 1,295) | 256; 241; 263 (319; 312; 329) | 268; 292; 237 (319; 329; 271) |
| Set 64 B | 19; 22; 22 (4; 4; 4) | 19; 22; 21 (3; 3; 4) | 46; 44; 40 (19; 20; 19) | 38; 39; 51 (15; 15; 16) |
| Get it | 5; 5; 5 (3; 3; 3) | 5; 5; 5 (3; 3; 3) | 21; 21; 21 (19; 19; 19) | 18; 18; 18 (15; 15; 15) |
| Set 643 KiB | 94; 105; 169 (60; 153; 132) | 174; 166; 102 (129; 130; 131) | 354; 434; 252 (148; 140; 157) | 230; 303; 366 (157; 166; 159) |
| Get it | 102; 76; 150 (98; 57; 137) | 112; 110; 101 (97; 97; 101) | 249; 377; 168 (253; 177; 191) | 167; 181; 248 (161; 148; 165) |
| Set 3.12 MiB | 576; 446; 406 (333; 300; 277) | 404; 760; 298 (207; 276; 325) | 846; 947; 597 (545; 476; 430) | 697; 691; 579 (448; 468; 510) |
| Get it | 388; 327; 274 (391; 320; 265) | 252; 481; 311 (339; 251; 341) | 471; 995; 422 (411; 648; 789) | 672; 551; 613 (870; 686; 793) |
| Set 32 MiB, ms | 2.9; 2.2; 3.0 (1.9; 2.3; 1.6) | 2.4; 3.1; 2.7 (2.3; 2.2; 2.0) | 4.1; 5.1; 3.7 (3.3; 3.6; 3.3) | 3.9; 4.2; 4.9 (4.1; 3.2; 3.8) |
| Get it | 2.7; 2.4; 2.5 (5.1; 2.2; 2.2) | 2.5; 2.0; 2.2 (1.7; 1.7; 3.0) | 6.0; 6.3; 5.7 (8.0; 5.5; 8.4) | 5.7; 5.2; 5.3 (3.9; 6.5; 7.6) |

Two medians are much worse: sets of 643 KiB over rings, and gets of 3.12 MiB over TCP. In both, each release's runs lie within nearly the same range, or within the other's.

## Prefixes: `prefix`

These are 0.6.0's loads of another host's values, in percent, for 643 KiB, 4 MiB and 32 MiB. They are 1.5, 1.8 and 2.2 times as fast as 0.5.1's, for 28 to 39% less CPU.

| | Of a host's own | Of its CPU | A first load, of bare sockets | Of Valkey |
|---|---|---|---|---|
| C++ | 88, 97, 88 | 111, 106, 105 | 115, 126, 123 | 57, 59, 57 |
| Python | 90, 107, 104 | 104, 91, 94 | 111, 137, 139 | 56, 64, 60 |
| LMCache | 114, 81, 124 | 96, 111, 112 | 112, 122, 149 | 63, 54, 58 |
| SGLang | 95, 96, 102 | 98, 103, 95 | 103, 149, 129 | 54, 59, 56 |
| vLLM | 89, 84, 85 | 100, 106, 119 | 104, 114, 138 | 53, 50, 54 |

Cells are the first load/the second, in GB/s, and then the second's CPU seconds a GB.

| | | 643 KiB | 4 MiB | 32 MiB |
|---|---|---|---|---|
| C++, own | 0.5.1 | 3.47/3.88/1.60; 3.66/3.62/1.70; 2.93/2.97/1.93 | 3.69/4.41/1.39; 3.42/4.02/1.42; 3.93/3.04/1.36 | 4.38/4.23/1.46; 3.71/4.06/1.54; 3.56/3.51/1.79 |
|  | 0.6.0 | 3.62/3.52/1.58; 3.17/3.44/1.75; 3.10/3.54/1.82 | 3.85/4.03/1.39; 3.52/3.31/1.69; 3.01/3.38/1.81 | 3.99/4.07/1.46; 3.12/3.87/1.51; 3.76/4.39/1.35 |
| C++, another's | 0.5.1 | 1.87/2.37/2.39; 1.97/2.15/2.60; 1.68/1.86/3.03 | 1.73/1.85/2.81; 1.79/1.84/2.79; 1.84/1.92/2.75 | 1.70/1.71/2.68; 2.39/2.26/2.14; 1.64/1.63/2.81 |
|  | 0.6.0 | 3.13/3.08/1.94; 2.17/2.26/2.14; 3.10/3.18/1.86 | 3.70/3.42/1.74; 2.84/3.28/1.79; 2.98/3.05/1.97 | 3.34/3.93/1.50; 3.08/3.57/1.61; 1.34/2.53/1.53 |
| Python, own | 0.5.1 | 4.23/3.86/1.55; 4.13/3.73/1.60; 3.57/3.54/2.02 | 4.12/4.89/1.48; 3.48/2.29/1.79; 3.43/3.76/1.62 | 3.81/4.30/1.35; 3.92/4.37/1.47; 3.12/2.70/1.75 |
|  | 0.6.0 | 3.14/3.18/1.90; 3.24/3.34/1.80; 3.76/3.61/1.64 | 2.96/4.30/1.42; 3.18/2.27/1.80; 3.40/3.33/1.72 | 3.70/3.27/1.30; 3.33/3.67/1.69; 3.36/3.59/1.64 |
| Python, another's | 0.5.1 | 2.25/2.23/2.56; 2.14/2.20/2.57; 2.00/1.91/2.86 | 1.83/1.78/2.86; 1.91/1.91/2.77; 2.13/1.83/2.79 | 1.52/1.57/2.82; 2.27/2.16/2.14; 1.65/1.85/2.55 |
|  | 0.6.0 | 2.79/2.46/1.87; 3.02/3.45/1.71; 3.01/3.02/1.96 | 3.26/3.85/1.48; 3.20/3.57/1.56; 3.24/3.35/1.72 | 3.59/3.88/1.50; 3.39/3.75/1.54; 3.49/3.42/1.77 |
| LMCache, own | 0.5.1 | 3.64/4.08/1.42; 3.52/3.92/1.43; 2.90/2.84/2.10 | 3.58/3.35/1.71; 3.77/3.99/1.48; 2.54/3.20/1.82 | 3.76/3.86/1.54; 3.84/4.07/1.38; 3.30/3.97/1.52 |
|  | 0.6.0 | 3.17/3.26/1.66; 2.65/2.96/1.98; 2.58/2.92/1.79 | 3.27/3.72/1.43; 3.07/3.49/1.68; 3.48/3.70/1.69 | 3.48/2.90/1.44; 2.99/2.94/1.35; 2.49/3.52/1.53 |
| LMCache, another's | 0.5.1 | 1.93/1.97/2.51; 1.98/2.15/2.41; 1.81/1.62/3.02 | 1.63/1.48/3.03; 1.41/1.70/2.75; 1.82/1.81/2.57 | 1.44/1.53/2.60; 1.55/1.36/2.79; 1.34/1.59/2.63 |
|  | 0.6.0 | 3.02/3.38/1.71; 2.86/3.05/1.71; 3.39/3.85/1.74 | 3.00/3.31/1.62; 2.16/2.12/2.01; 2.88/3.00/1.87 | 3.74/3.72/1.62; 4.02/3.54/1.61; 3.27/3.64/1.63 |
| SGLang, own | 0.5.1 | 3.50/3.97/1.49; 2.56/3.48/1.73; 2.35/2.86/1.92 | 3.58/3.78/1.46; 3.98/4.47/1.44; 3.59/4.11/1.52 | 3.85/4.24/1.46; 4.21/4.18/1.39; 2.48/2.66/1.79 |
|  | 0.6.0 | 3.45/3.40/1.72; 3.05/2.90/1.97; 3.01/3.08/1.90 | 3.75/3.41/1.74; 3.79/3.69/1.63; 3.28/3.33/1.74 | 3.54/3.40/1.71; 3.34/3.56/1.83; 3.52/3.39/1.72 |
| SGLang, another's | 0.5.1 | 1.95/2.15/2.57; 2.14/2.24/2.49; 2.09/2.03/2.77 | 1.52/1.66/2.77; 1.98/1.95/2.67; 1.65/1.59/3.10 | 1.47/1.51/2.93; 2.26/2.33/2.04; 1.59/1.74/2.57 |
|  | 0.6.0 | 3.13/2.84/1.90; 2.78/2.93/1.87; 2.62/3.15/1.80 | 3.52/3.29/1.80; 2.89/2.92/1.90; 3.79/3.41/1.61 | 3.47/3.61/1.63; 3.18/3.46/1.63; 3.24/3.37/1.78 |
| vLLM, own | 0.5.1 | 3.31/3.60/1.51; 3.77/3.58/1.64; 2.66/2.95/1.84 | 3.55/3.24/1.72; 4.20/3.61/1.60; 4.69/4.55/1.49 | 2.46/2.84/1.28; 3.57/3.93/1.58; 3.30/2.98/1.38 |
|  | 0.6.0 | 3.07/2.98/1.88; 3.47/3.86/1.76; 3.28/3.24/1.85 | 2.85/3.70/1.50; 2.61/2.83/1.88; 2.87/3.30/1.63 | 4.05/3.94/1.42; 2.74/4.00/1.36; 3.59/2.73/1.48 |
| vLLM, another's | 0.5.1 | 2.04/2.13/2.32; 2.03/1.81/2.67; 1.69/1.76/2.62 | 1.64/1.71/2.80; 1.96/1.88/2.34; 1.72/1.76/2.59 | 1.66/1.71/2.36; 1.63/1.39/2.65; 1.38/1.28/3.25 |
|  | 0.6.0 | 2.46/2.73/2.00; 3.07/2.88/1.85; 2.81/3.05/1.76 | 2.80/2.76/1.41; 2.68/2.94/1.86; 2.44/2.71/1.72 | 3.59/3.77/1.46; 3.33/3.12/1.89; 3.47/3.36/1.69 |
| Bare sockets, 1 at once | 0.5.1 | 1.67/1.78/1.12; 2.29/2.20/0.91; 1.55/1.58/1.27 | 1.50/1.50/1.33; 1.59/1.37/1.46; 1.83/1.83/1.09 | 2.14/1.91/1.04; 1.52/1.37/1.45; 1.64/1.56/1.28 |
|  | 0.6.0 | 1.83/1.75/1.12; 1.46/1.46/1.37; 1.79/1.89/1.06 | 2.08/1.96/1.02; 1.46/1.61/1.24; 2.10/2.31/0.86 | 1.50/1.49/1.35; 2.33/1.62/1.24; 1.40/1.58/1.21 |
| Bare sockets, 4 at once | 0.5.1 | 2.54/2.73/1.29; 3.33/2.93/1.33; 2.65/2.49/1.75 | 2.86/2.96/1.47; 2.15/2.25/1.88; 2.49/2.68/1.69 | 3.01/3.75/1.44; 3.43/3.41/1.37; 2.78/2.49/1.42 |
|  | 0.6.0 | 3.15/3.10/1.42; 2.70/2.77/1.58; 2.64/2.31/1.71 | 2.36/2.72/1.48; 2.30/2.48/1.63; 2.54/2.57/1.79 | 2.51/2.52/1.51; 2.76/2.39/1.65; 2.45/2.86/1.77 |
| Valkey, 1 at once | 0.5.1 | 4.31/3.94/1.00; 3.81/4.35/0.66; 2.93/3.64/0.80 | 2.67/3.01/0.98; 4.14/4.11/0.72; 4.04/4.43/0.66 | 2.57/2.88/0.98; 3.80/3.69/0.78; 3.92/4.08/0.73 |
|  | 0.6.0 | 4.05/4.11/0.71; 3.18/3.00/0.97; 3.16/3.26/0.89 | 4.11/4.15/0.71; 2.85/2.59/1.12; 3.14/2.87/1.02 | 4.03/2.88/0.99; 3.40/3.86/0.75; 3.52/3.41/0.86 |
| Valkey, 4 at once | 0.5.1 | 5.17/6.62/0.71; 4.45/6.39/0.73; 3.70/4.08/0.91 | 3.16/5.23/0.78; 4.39/4.87/0.67; 4.58/6.84/0.68 | 3.32/4.74/0.90; 3.73/5.53/0.75; 5.02/5.96/0.70 |
|  | 0.6.0 | 4.35/7.25/0.65; 4.41/5.29/0.88; 3.28/5.40/0.87 | 4.27/6.73/0.70; 4.17/5.54/0.85; 3.91/5.44/0.84 | 4.48/6.23/0.72; 4.20/6.77/0.67; 4.87/5.72/0.72 |

## One worker: `worker`

Cells are writes/reads, in GB/s. Each is the median of two passes.

| | | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|---|
| Rings, C++ | 0.5.1 | 4.33/4.13; 5.74/6.63; 5.08/6.25 | 9.34/8.73; 8.96/9.16; 9.00/9.42 | 11.90/12.07; 13.36/10.63; 13.04/11.33 | 12.86/13.16; 12.54/11.36; 13.85/11.29 |
|  | 0.6.0 | 4.21/5.51; 8.23/8.12; 5.40/5.90 | 13.38/10.54; 11.78/10.63; 13.46/13.18 | 11.49/11.34; 12.70/11.24; 9.31/11.35 | 13.69/11.21; 15.88/14.43; 12.52/12.19 |
| Rings, C | 0.5.1 | 4.24/4.07; 6.42/6.63; 4.99/6.05 | 11.83/9.09; 9.31/10.49; 12.44/9.67 | 12.73/10.91; 13.27/13.05; 12.17/11.27 | 9.87/12.19; 13.68/11.44; 11.26/9.99 |
|  | 0.6.0 | 5.12/6.18; 6.32/5.74; 4.29/4.69 | 11.97/9.73; 10.85/10.13; 11.93/10.27 | 12.76/13.80; 15.07/13.75; 10.14/14.51 | 11.71/13.35; 13.06/12.51; 12.82/11.79 |
| Rings, cache in C++ | 0.5.1 | 4.56/6.16; 4.41/5.57; 3.88/4.39 | 9.83/9.95; 7.15/7.36; 8.06/9.63 | 9.01/10.40; 12.03/12.25; 9.34/10.74 | 11.94/11.34; 11.56/11.27; 11.66/12.27 |
|  | 0.6.0 | 3.94/5.08; 4.69/6.08; 3.75/5.13 | 8.27/10.55; 8.75/8.81; 10.09/10.21 | 10.76/12.82; 8.36/9.75; 9.94/8.34 | 10.08/11.51; 8.72/10.64; 8.18/13.02 |
| Rings, Python | 0.5.1 | 7.76/7.74; 7.28/6.49; 8.15/7.85 | 9.48/9.19; 8.81/8.53; 11.55/9.69 | 12.93/10.82; 13.80/11.89; 11.03/11.11 | 10.89/12.77; 11.72/12.68; 13.71/11.55 |
|  | 0.6.0 | 6.63/7.33; 5.89/6.03; 5.95/6.02 | 8.69/9.35; 9.91/9.49; 12.71/9.69 | 10.58/12.09; 11.57/10.99; 10.85/7.52 | 10.10/10.20; 13.13/12.27; 12.74/9.14 |
| Rings, Python, shared buffer | 0.5.1 | 6.21/6.37; 5.59/6.43; 5.55/5.89 | 13.35/14.73; 14.78/18.66; 15.54/15.73 | 14.95/16.82; 14.76/16.60; 13.37/16.11 | 14.22/15.76; 15.71/16.56; 14.85/15.92 |
|  | 0.6.0 | 3.84/4.49; 7.41/7.18; 5.66/6.05 | 14.33/16.51; 15.93/17.49; 14.68/16.78 | 14.57/18.01; 14.95/16.23; 15.34/16.65 | 13.98/18.30; 15.67/17.43; 16.77/18.58 |
| Rings, cache in Python | 0.5.1 | 4.65/5.45; 3.77/4.23; 3.15/5.18 | 9.33/8.57; 8.85/7.61; 6.51/8.94 | 9.14/9.84; 10.62/11.35; 8.49/9.42 | 11.47/11.68; 6.50/8.63; 7.40/9.24 |
|  | 0.6.0 | 3.90/4.11; 4.47/4.89; 3.58/4.82 | 7.80/9.79; 9.83/9.90; 9.86/11.51 | 10.55/10.54; 10.36/10.73; 8.39/7.07 | 12.37/10.93; 10.33/10.53; 7.22/9.19 |
| Rings, cache in Python, shared buffer | 0.5.1 | 3.24/5.14; 4.80/5.96; 3.51/4.93 | 7.21/8.21; 5.63/7.26; 5.52/7.88 | 10.56/10.67; 9.46/10.74; 10.81/10.52 | 7.30/8.37; 11.44/12.14; 10.91/11.23 |
|  | 0.6.0 | 3.46/4.59; 4.01/5.71; 3.95/4.53 | 7.36/7.94; 6.24/7.92; 7.41/8.02 | 9.95/10.58; 10.98/10.57; 10.60/11.57 | 7.32/12.31; 8.23/11.36; 12.48/13.94 |
| Rings, LMCache | 0.5.1 | 5.03/8.47; 5.76/8.72; 4.51/6.41 | 9.41/10.95; 7.35/7.53; 8.56/10.33 | 9.57/7.88; 11.43/10.87; 8.91/9.17 | 11.40/12.49; 11.28/11.14; 11.95/10.63 |
|  | 0.6.0 | 5.55/7.70; 6.85/9.52; 5.88/7.40 | 8.55/10.01; 9.54/9.71; 10.40/11.50 | 10.00/11.35; 10.31/11.71; 9.64/11.53 | 10.25/12.70; 11.19/9.06; 10.75/8.78 |
| Rings, SGLang | 0.5.1 | 5.78/7.33; 5.06/7.78; 4.76/8.18 | 9.55/10.26; 8.24/9.60; 8.55/11.49 | 8.70/9.43; 10.43/9.83; 10.26/9.91 | 11.50/10.66; 11.77/10.35; 10.73/10.53 |
|  | 0.6.0 | 6.05/9.06; 6.22/9.23; 5.51/8.10 | 9.78/9.45; 9.07/9.43; 9.97/12.02 | 9.07/10.62; 10.48/10.75; 9.99/10.59 | 13.58/12.96; 12.13/12.98; 9.14/9.39 |
| Rings, vLLM | 0.5.1 | 5.03/7.47; 5.79/7.60; 4.43/6.53 | 9.78/11.70; 7.18/8.66; 7.47/9.66 | 10.01/10.02; 10.27/10.21; 9.69/9.99 | 11.14/11.83; 10.07/10.66; 11.71/11.80 |
|  | 0.6.0 | 5.83/9.09; 6.59/9.52; 5.77/6.80 | 8.25/9.38; 9.10/10.70; 9.44/10.26 | 9.50/9.78; 9.83/10.31; 9.86/9.99 | 11.99/11.10; 11.17/12.95; 11.47/11.78 |
| Encrypted, C++ | 0.5.1 | 2.00/3.38; 2.05/2.67; 2.13/2.93 | 3.17/4.19; 2.58/2.73; 2.75/3.90 | 3.70/4.47; 5.32/4.90; 3.15/3.73 | 3.52/4.56; 3.41/4.46; 4.00/4.33 |
|  | 0.6.0 | 2.09/2.44; 2.34/2.33; 2.06/1.91 | 2.97/3.64; 3.03/3.70; 2.58/3.14 | 4.61/5.34; 3.81/2.90; 4.09/5.35 | 4.06/4.32; 3.46/4.27; 5.40/5.68 |
| Encrypted, C | 0.5.1 | 2.13/2.20; 2.07/2.32; 1.80/2.18 | 2.96/3.41; 2.61/3.16; 2.30/2.82 | 3.80/3.86; 4.47/5.44; 3.60/4.14 | 3.66/4.54; 3.35/3.98; 3.36/3.84 |
|  | 0.6.0 | 2.06/2.28; 2.02/2.18; 2.17/1.87 | 2.38/2.53; 2.98/4.29; 2.70/2.74 | 4.93/5.10; 3.30/3.84; 4.52/5.42 | 3.42/3.87; 3.87/3.86; 4.66/5.04 |
| Encrypted, cache in C++ | 0.5.1 | 1.36/1.96; 1.33/2.19; 1.49/1.86 | 3.11/3.86; 2.78/3.19; 2.34/3.15 | 3.63/3.93; 3.22/3.82; 3.29/4.06 | 3.22/4.64; 2.72/3.94; 2.79/3.83 |
|  | 0.6.0 | 1.37/2.07; 1.34/1.89; 1.29/1.91 | 2.71/3.38; 3.17/3.87; 2.76/3.35 | 4.52/4.36; 3.29/3.91; 5.40/4.98 | 2.80/3.77; 3.50/4.19; 3.32/3.80 |
| Encrypted, Python | 0.5.1 | 1.81/2.87; 1.89/2.24; 1.61/1.95 | 2.95/3.46; 2.75/3.19; 2.33/2.92 | 3.62/3.91; 3.35/4.54; 3.54/3.48 | 3.90/5.09; 3.71/4.06; 4.12/4.45 |
|  | 0.6.0 | 1.88/1.98; 2.08/2.05; 2.08/2.13 | 2.88/3.53; 3.52/4.82; 3.11/3.61 | 3.61/4.45; 3.41/3.73; 3.91/4.63 | 3.73/4.08; 4.01/4.50; 3.16/4.23 |
| Encrypted, cache in Python | 0.5.1 | 1.43/2.10; 1.49/1.93; 1.43/2.13 | 2.68/3.41; 2.92/3.70; 2.42/3.59 | 3.41/3.92; 3.40/4.64; 2.81/3.12 | 3.26/3.64; 3.80/4.35; 2.92/3.76 |
|  | 0.6.0 | 1.32/1.92; 1.44/2.00; 1.31/1.72 | 2.92/3.80; 2.77/3.98; 2.43/2.52 | 3.53/4.86; 3.17/4.03; 4.90/5.87 | 2.96/3.78; 3.67/4.07; 3.58/4.33 |
| Encrypted, LMCache | 0.5.1 | 3.06/3.27; 2.42/3.39; 2.26/3.03 | 4.20/4.40; 3.24/3.72; 3.53/4.39 | 3.49/3.97; 3.37/4.57; 2.94/3.77 | 3.63/4.94; 3.06/4.21; 3.84/4.11 |
|  | 0.6.0 | 2.32/3.30; 2.55/3.48; 2.55/2.88 | 3.91/4.65; 3.79/4.37; 3.78/4.07 | 3.77/4.58; 3.28/3.48; 4.02/4.92 | 3.67/3.83; 3.64/4.05; 3.48/3.61 |
| Encrypted, SGLang | 0.5.1 | 2.38/3.11; 2.82/3.62; 2.37/3.17 | 3.98/4.89; 3.54/4.37; 3.26/3.71 | 3.96/4.29; 4.49/4.60; 2.82/3.43 | 3.68/3.92; 2.95/4.17; 4.22/4.45 |
|  | 0.6.0 | 2.42/3.25; 2.51/3.36; 2.17/2.86 | 3.93/4.48; 3.28/4.28; 3.07/3.74 | 3.89/4.60; 3.59/3.20; 4.17/5.89 | 4.13/4.58; 3.44/4.10; 3.59/4.75 |
| Encrypted, vLLM | 0.5.1 | 2.50/3.51; 2.52/3.55; 2.52/3.12 | 3.20/4.03; 2.91/3.96; 2.94/3.40 | 3.39/4.38; 3.99/4.37; 2.80/3.43 | 4.24/4.36; 3.10/3.95; 3.50/4.28 |
|  | 0.6.0 | 2.57/3.55; 2.36/2.94; 2.36/3.17 | 3.37/4.00; 3.63/4.64; 3.71/3.75 | 3.65/4.31; 2.79/3.15; 3.80/4.60 | 3.10/4.02; 3.34/3.77; 3.82/3.86 |
| Bare sockets, 1 at once | 0.5.1 | 1.41/1.69; 1.37/1.64; 1.40/1.48 | 1.43/1.66; 1.34/1.80; 1.45/1.96 | 1.52/2.05; 1.63/2.29; 1.55/2.23 | 1.38/1.65; 1.53/2.29; 1.50/2.34 |
|  | 0.6.0 | 1.19/1.42; 1.48/1.84; 1.33/1.65 | 1.49/1.50; 1.44/1.94; 1.45/2.11 | 1.45/1.54; 1.62/1.64; 1.56/1.55 | 1.55/1.57; 1.54/1.53; 1.47/1.49 |
| Bare sockets, 4 at once | 0.5.1 | 1.40/1.63; 1.43/1.87; 1.43/1.75 | 3.02/3.86; 2.92/3.79; 2.49/3.53 | 3.74/3.81; 4.04/5.50; 3.42/3.19 | 3.28/4.34; 2.75/4.13; 3.94/3.14 |
|  | 0.6.0 | 1.52/1.68; 1.50/1.85; 1.28/1.46 | 2.83/3.64; 2.82/3.70; 3.00/3.23 | 3.93/4.07; 2.99/2.60; 4.84/5.52 | 3.50/3.30; 3.25/3.37; 3.45/3.90 |
| Valkey, unencrypted | 0.5.1 | 1.31/2.59; 1.73/3.11; 1.48/2.83 | 2.55/4.41; 2.32/3.76; 2.35/3.71 | 2.45/3.23; 2.84/3.31; 1.99/2.42 | 1.76/1.77; 2.04/1.99; 2.56/3.15 |
|  | 0.6.0 | 1.97/3.71; 1.76/4.45; 1.89/3.38 | 2.30/3.86; 2.49/3.78; 2.61/4.54 | 2.84/2.54; 2.57/3.26; 2.39/2.97 | 1.53/1.51; 2.69/2.20; 2.21/1.99 |
| Bare copies, 1 at once | 0.5.1 | 9.03/8.90; 9.44/9.73; 9.00/8.56 | 9.40/9.19; 8.96/9.20; 8.13/8.71 | 8.67/9.09; 9.39/9.35; 8.81/9.18 | 11.95/13.23; 14.15/16.03; 13.20/14.26 |
|  | 0.6.0 | 8.82/8.94; 9.04/9.37; 8.72/9.09 | 9.21/9.46; 8.86/9.17; 9.68/9.79 | 9.27/9.42; 9.17/9.62; 9.67/9.75 | 13.25/15.65; 13.64/15.46; 14.62/16.34 |
| Bare copies, 4 at once | 0.5.1 | 8.86/9.05; 9.33/9.62; 8.54/8.97 | 12.02/12.92; 13.37/12.89; 11.86/11.71 | 13.71/14.89; 13.16/13.92; 12.68/14.04 | 13.80/13.28; 13.66/14.38; 12.45/12.66 |
|  | 0.6.0 | 8.85/9.24; 8.01/8.47; 8.84/8.71 | 13.39/11.95; 13.18/12.47; 12.17/11.68 | 12.69/13.58; 12.23/12.20; 15.65/17.41 | 14.50/14.81; 16.11/15.76; 17.04/16.98 |

| CPU s/GB with 32 MiB: worker+server | 0.5.1 | 0.6.0 |
|---|---|---|
| Rings, C++ | 0.23+0.18/0.25+0.21; 0.17+0.15/0.21+0.17; 0.19+0.16/0.18+0.18 | 0.20+0.19/0.23+0.20; 0.18+0.16/0.20+0.19; 0.24+0.22/0.21+0.18 |
| Rings, Python, shared buffer | 0.07+0.17/0.06+0.15; 0.07+0.13/0.06+0.15; 0.07+0.16/0.06+0.19 | 0.07+0.14/0.06+0.11; 0.06+0.16/0.06+0.13; 0.06+0.14/0.06+0.12 |
| Encrypted, C++ | 0.92+0.75/0.73+0.64; 0.74+0.73/0.76+0.72; 0.83+0.76/0.71+0.62 | 0.81+0.81/0.75+0.72; 0.93+0.70/0.91+0.67; 0.78+0.77/0.63+0.60 |
| Bare sockets, 4 at once | 0.83+0.65/0.60+0.56; 0.82+0.78/0.61+0.57; 0.89+0.72/0.68+0.64 | 0.86+0.85/0.78+0.76; 0.86+0.79/0.77+0.74; 0.68+0.64/0.65+0.63 |
| Valkey, unencrypted | 0.30+0.69/0.26+0.62; 0.31+0.23/0.29+0.30; 0.40+0.88/0.40+0.82 | 0.29+0.25/0.35+0.41; 0.27+0.67/0.24+0.62; 0.25+0.35/0.29+0.32 |
| Bare copies, 4 at once | 0.17+0.00/0.14+0.00; 0.18+0.00/0.18+0.00; 0.17+0.00/0.18+0.00 | 0.18+0.00/0.17+0.00; 0.17+0.00/0.19+0.00; 0.14+0.00/0.15+0.00 |

## The second guest

**† marks a run in which the guest lost 20 s or more to its host. Do not trust those.** By bad luck or by its own load, that was every run of `returning` and `faults` with 0.5.1, so those compare nothing.

| Seconds lost | 0.5.1 | 0.6.0 |
|---|---|---|
| `returning` | 620†; 46†; 167† | 0; 4; 8 |
| `faults` | 430†; 34†; 175† | 0; 1; 1 |
| `twice` | 106†; 1; 224† | 0; 0; 0 |
| `waiting` | 0; 0; 4 | 0; 0; 0 |
| `small`, `prefix` and the idle devices | 0; 0; 1 | 0; 6; 6 |

### 1,024 hosts return: `returning`

The benchmark starts the hosts one after another, and takes no sample meanwhile. So its counts for those seconds are of a later moment, and are left out here.

| | 0.5.1, all † | 0.6.0 |
|---|---|---|
| Seconds until every host holds blocks | Over 14 in all. 337; 18; 50 hosts had none then | 7; 8; 12 |
| Held at the end, % | 61; 67; 60 | 97; 96; 96 |
| Take p99 before the kill, ms | 5,473; 569; 3,614 | 4.4; 10.8; 7.1 |
| In its worst second | 7,188; 975; 4,161 | 113; 89; 956 |
| Take p99 from 14 to 17 s after the return, ms | 7,353; 2,859; 6,714 | 1.0; 1.3; 1.8 |
| Healthy hosts fenced | 0 | 0 |

### A long tail, and faults: `faults`

Cells are take p99/its worst second/p99 until written. All are encrypted. 0.6.0 refused 0.00% in every phase, and 0.5.1 at most 0.03%.

| | 0.5.1, all †, in ms | 0.6.0, in µs |
|---|---|---|
| `eight-heavy` | 92/138/277; 1.8/2.0/48; 11/19/64 | 316/338/660; 431/455/858; 390/402/797 |
| Takes served at once, % | 89.5; 98.0; 96.5 | 98.8; 98.6; 98.7 |
| `eight-faults`, steady | 12/12/233; 0.7/1.2/9.1; 4.4/9.7/33 | 249/256/522; 296/308/628; 280/285/598 |
| Hosts pause | 240/617/3,398; 0.4/0.4/1.4; 4.2/9.3/32 | 254/294/557; 299/357/653; 279/328/620 |
| A device restarts | 301/372/1,684; 0.6/0.9/28; 6.5/9.6/101 | 339/584/926; 457/1,232/1,283; 412/850/1,149 |
| Managers and agents restart | 25/61/570; 0.5/0.6/12; 8.4/20/52 | 295/312/623; 371/398/784; 344/362/746 |

### Twice the capacity, waiting claims and idle devices: `twice`, `waiting`

| | 0.5.1 | 0.6.0 |
|---|---|---|
| `bytes/overload`, GB/s: flat out | 7.53†; 9.60; 8.31† | 10.70; 10.63; 10.65 |
| At twice that | 8.09†; 9.53; 8.19† | 10.46; 10.78; 9.98 |
| With deaths | 9.25†; 9.20; 7.54† | 10.18; 10.31; 9.56 |
| Refusals' p99, ms: at twice; with deaths | 231/88†; 113/168; 129/178† | 174/147; 159/178; 143/210 |
| `bystanders`, take p99/until written: others flat out | 260/768†; 312/914; 2,163/4,317† | 296/1,381; 227/1,369; 263/1,404 |
| Others at twice that | 244/1,337†; 326/1,022; 2,185/4,168† | 256/1,291; 274/1,478; 255/1,333 |
| Alone | 130/336†; 146/395; 178/469† | 123/1,264; 134/1,092; 145/1,503 |
| `waiting-runs`: of 154 contiguous claims, refused | 86; 87; 88 | 0; 0; 0 |
| Their p50/p99, ms | 747/5,164; 540/6,100; 621/5,696 | 95/1,577; 91/1,443; 103/1,611 |
| Of 43 scattered ones, refused | 20; 20; 25 | 0; 0; 0 |
| Their p99, ms | 10,000 in all | 301; 341; 241 |
| Cores of 16 idle devices/of all processes: 4 hosts | 0.26/0.32; 0.24/0.30; 0.28/0.35 | 0.24/0.29; 0.28/0.33; 0.29/0.35 |
| 64 hosts | 0.52/0.81; 0.46/0.72; 0.55/0.85 | 0.46/0.70; 0.51/0.76; 0.46/0.69 |

### A closer look at 643 KiB: `small`

Cells are encrypted writes/reads in GB/s, each the median of eleven passes.

| | 0.5.1 | 0.6.0 |
|---|---|---|
| C++ | 2.92/3.33; 2.94/3.43; 2.61/3.32 | 2.56/2.57; 2.50/2.49; 2.15/2.33 |
| C | 2.90/3.35; 2.98/3.42; 2.57/2.82 | 2.35/2.57; 2.22/2.35; 2.24/2.35 |
| The cache in C++ | 1.99/2.56; 1.95/2.88; 1.83/2.49 | 1.67/2.16; 1.73/2.01; 1.75/2.14 |
| Python | 2.65/3.00; 2.88/3.28; 2.83/3.10 | 2.67/2.41; 2.34/2.12; 2.17/2.22 |
| One bare socket | 1.41/1.37; 1.38/1.37; 1.42/1.75 | 1.49/1.65; 1.32/1.57; 1.34/1.37 |

### More prefixes: `prefix`

Cells are the first load/the second, in GB/s, and the second's CPU seconds a GB.

| | | 643 KiB | 4 MiB | 32 MiB |
|---|---|---|---|---|
| Medians of five: C++, own | 0.5.1 | 4.59/4.84/1.48; 4.59/4.66/1.50; 4.10/4.35/1.61 | | 5.19/5.48/1.38; 4.96/5.14/1.51; 4.85/4.90/1.48 |
| | 0.6.0 | 3.89/4.02/1.73; 3.50/3.54/1.98; 3.80/3.53/1.83 | | 4.57/4.49/1.68; 4.43/4.88/1.58; 3.74/3.99/1.87 |
| LMCache, own | 0.5.1 | 4.65/4.49/1.59; 4.14/4.33/1.59; 3.75/3.75/1.66 | | 5.18/5.15/1.47; 5.07/5.10/1.46; 4.94/4.60/1.45 |
| | 0.6.0 | 4.09/4.09/1.58; 3.29/3.38/1.92; 3.31/3.61/1.69 | | 4.37/4.20/1.72; 4.34/4.40/1.60; 4.00/4.02/1.81 |
| Four bare sockets | 0.5.1 | 4.51/4.96/1.39; 4.40/4.50/1.42; 3.71/3.95/1.67 | | 4.49/4.98/1.24; 3.87/4.35/1.46; 4.00/3.95/1.54 |
| | 0.6.0 | 3.77/3.98/1.62; 2.96/3.53/1.90; 3.31/3.97/1.69 | | 3.66/3.56/1.74; 3.63/3.63/1.70; 3.35/3.52/1.96 |
| Eight workers: own | 0.5.1 | 4.28/4.89/1.52; 3.50/4.58/1.67; 4.59/5.23/1.46 | 4.54/5.74/1.35; 4.28/4.55/1.66; 4.51/4.23/1.65 | 5.20/5.30/1.40; 4.05/5.51/1.37; 4.79/4.72/1.56 |
| | 0.6.0 | 4.06/4.85/1.55; 3.28/4.88/1.53; 3.89/4.64/1.65 | 4.77/4.74/1.50; 3.93/4.26/1.74; 3.88/4.63/1.57 | 3.75/5.00/1.58; 4.83/4.96/1.55; 3.65/4.30/1.64 |
| Another's | 0.5.1 | 2.51/2.38/2.77; 2.02/2.79/2.41; 2.33/2.59/2.48 | 2.05/2.36/2.59; 2.56/2.67/2.38; 1.94/2.65/2.60 | 2.64/2.96/2.22; 2.62/3.15/2.05; 2.44/3.00/2.26 |
| | 0.6.0 | 4.26/4.77/1.53; 4.05/5.01/1.53; 3.93/4.28/1.68 | 5.58/5.10/1.41; 3.94/3.75/1.79; 3.46/4.22/1.69 | 4.31/4.98/1.57; 4.43/4.92/1.56; 4.18/4.41/1.64 |
| Four bare sockets each | 0.5.1 | 4.94/3.85/1.52; 4.02/5.57/1.30; 4.95/4.82/1.48 | 5.37/5.10/1.40; 4.52/4.51/1.42; 5.18/4.63/1.43 | 5.39/4.88/1.50; 4.98/4.75/1.50; 5.31/4.77/1.45 |
| | 0.6.0 | 3.41/3.53/1.46; 4.95/4.83/1.43; 4.47/3.47/1.59 | 5.68/4.86/1.45; 5.23/4.07/1.56; 3.30/4.58/1.57 | 4.52/4.97/1.48; 4.92/4.65/1.53; 3.71/3.49/1.84 |
| A round trip of 1 ms: own | 0.5.1 | 2.75/3.12/1.84; 2.66/2.55/1.71; 2.22/1.80/1.88 | 2.78/3.05/1.86; 3.02/3.05/1.80; 2.44/2.40/2.01 | 3.25/3.25/1.49; 3.01/3.24/1.84; 2.75/3.03/1.92 |
| | 0.6.0 | 2.62/2.27/2.01; 2.40/2.37/1.93; 2.42/2.24/2.09 | 2.64/2.84/1.79; 2.96/2.50/1.98; 2.82/2.62/1.79 | 2.65/2.47/1.80; 2.32/3.39/1.75; 2.55/2.48/1.95 |
| Another's | 0.5.1 | 1.65/1.62/2.78; 1.50/1.52/3.00; 1.43/1.42/3.20 | 1.43/1.48/2.92; 1.63/1.64/2.68; 1.47/1.35/3.23 | 2.08/2.28/1.94; 1.84/2.11/2.18; 1.62/1.99/2.20 |
| | 0.6.0 | 1.80/1.76/1.90; 1.85/1.46/2.08; 1.70/1.78/2.17 | 1.98/1.89/1.37; 1.68/1.61/1.94; 1.88/1.65/1.72 | 2.28/2.78/1.86; 2.49/2.58/1.72; 2.32/2.53/1.96 |
| Four bare sockets | 0.5.1 | 3.17/3.36/1.69; 3.25/3.10/1.68; 2.60/2.82/1.88 | 3.22/3.57/1.59; 3.35/3.25/1.80; 2.63/2.77/1.89 | 3.87/4.04/1.61; 3.13/3.65/1.93; 3.29/2.96/1.95 |
| | 0.6.0 | 2.72/3.10/1.78; 2.84/2.72/1.91; 2.68/2.99/1.84 | 2.93/3.09/1.65; 3.05/3.06/1.80; 3.01/2.95/1.90 | 3.16/3.78/1.79; 3.47/3.86/1.74; 2.55/2.46/1.73 |

### Two runs only

Time ran out before the third. These are the main rows of `worker_speed.py --transport tcp`.

| | 0.5.1 | 0.6.0 |
|---|---|---|
| A take and its drop, ns | 237; 254 | 158; 209 |
| Claim and release: 1 block; 400; 11,280 | 41/92/1,191; 39/108/1,647 | 39/68/955; 45/80/1,040 |
| 256 claims at once | 293; 392 | 259; 255 |
| Each of 64 asyncio tasks' | 73; 89 | 77; 76 |
| 32 pages of 4 KiB at once, write/read | 141/129; 185/145 | 114/98; 124/156 |
| Write/read 64 B | 18/15; 18/20 | 19/18; 22/20 |
| 64 KiB | 35/33; 81/73 | 49/48; 48/47 |
| 2 MiB | 441/309; 453/383 | 498/366; 387/296 |
| 1 GiB, ms | 107/94; 115/127 | 129/114; 139/114 |

`pool_wide.py crowd --hosts 64` ran only with 0.6.0, and lost 46† and 61† s. No get missed.

| 63 hosts read | The holder's p99 alone | Meanwhile |
|---|---|---|
| Its prefix, four times a second | 496; 1,882 | 1,544; 1,800 |
| Their own copies | 462; 582 | 1,489; 1,589 |
| Its prefix, flat out | 335; 507 | 5,803; 5,470 |
| Their own copies | 410; 520 | 13,000; 27,000 |

## The third guest: an aged pool

Only 0.6.0 ran, here with the last day's fixes: `capacity.py --seconds 1 --age AGE take:encrypt/4@72-155x1.1`, with ages of 1 and 600 s in turn. **Five runs of the six are †,** and a run's lost time may lie in its ageing or in its climb.

| | Seconds lost | Holds, thousands a second | p99 until written at 72, 79, 87, 96, 106, 117, 129, 142 and 156, ms | At 72: CPU in devices + workers | Packets | Held, % |
|---|---|---|---|---|---|---|
| New | 178† | None | 10, 11, 14, 13, 15, 26, 30, 20, 29 | 37 + 198 | 1.10 | 97.9 |
| | 10 | 96 | 0.66, 0.68, 1.38, 0.96, 1.06, 1.16, 1.86, 2.41, 3.59 | 38 + 140 | 1.25 | 98.3 |
| | 136† | None | 9.5, 16, 25, 44, 49, 44, 35, 107, 88 | 36 + 166 | 1.16 | 98.1 |
| Aged | 2,662† | None | 14, 5.4, 20, 36, 51, 29, 42, 46, 59 | 31 + 182 | 0.89 | 98.6 |
| | 1,733† | 142 | 0.56, 0.66, 0.59, 0.61, 0.80, 1.48, 0.86, 0.85, 1.26 | 35 + 131 | 1.11 | 98.7 |
| | 2,368† | 117 | 0.51, 0.70, 1.04, 0.99, 0.88, 0.85, 1.22, 2.43, 1.93 | 34 + 124 | 1.10 | 98.6 |

No promise was broken. The performance page keeps the quiet run of 8.6 minutes.
