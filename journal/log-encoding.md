# The log's encoding

## The problem

The log must hold every access, and one thread drains it. Two costs pull against each other.

- **Bytes** decide how far back an operator can look. `rack.toml` makes 395,000 records/s, two for each
  operation, since a scattered claim is several runs of blocks. As the 48-byte structs that the device stages,
  they would fill the default log in three and a half minutes.
- **CPU** caps the device: when the drain falls behind, requests wait. For 10 to 20 million records/s with time
  left for merging the lanes, the aim was about 25 ns a record.

## What was tried

| Name | Idea |
|---|---|
| raw | Copy the struct |
| varints | A mask of the fields that differ from the previous record's, and each difference as a varint |
| shapes | A hashed dictionary, of 4,096 entries, of everything but stamp, address and length |
| callers | State for each caller; owners as 2-bit codes; field widths in a 16-bit form, so as not to branch on them |
| lz4, zstd | Level 1, over blocks of 256 KiB |

The first three are in [`log-encoding/encodings.cc`](log-encoding/encodings.cc). Callers is `src/device/log/codec.cc`,
which that program calls "chosen". It checks that each gives the records back, and resets each at every 256 KiB
page, as the writer must so that a reader can start anywhere.

```
g++ -std=c++20 -O3 -Isrc journal/log-encoding/encodings.cc $(find build -name libtenure_log.a) \
    $(find build -name libtenure_base.a) -lfmt -lsodium -o encodings
./encodings LOG_FOLDER; lz4 -b1 -B5 raw.bin; zstd -b1 -B262144 raw.bin; zstd -b1 -B262144 chosen.bin
./encodings 64; ./encodings 1024
```

Each input has 4 million records. The real one is the end of a run of `rack.toml` over TCP. The made-up ones
pick a worker at random for each record, from two on each host. Times are ns of CPU a record, the best of five
passes, on a 32-core AMD EPYC virtual machine with a load average near 100. (Less busy, callers took 12.5 ns
where the table has 19.) The figures for lz4 and zstd come from their own benchmarks, which use the wall clock.

| | Real: bytes | encode | decode | 64 hosts: bytes | encode | 1,024 hosts: bytes | encode |
|---|---|---|---|---|---|---|---|
| raw | 48 | 5 | 2 | 48 | 4 | 48 | 8 |
| varints | 6.9 | 42 | 20 | 13.4 | 39 | 14.3 | 56 |
| shapes | 6.8 | 19 | 13 | **6.6** | 14 | 22.9 | 26 |
| **callers** | **6.1** | 18 | 13 | 8.3 | 19 | **9.6** | 23 |
| raw, then lz4 | 13.8 | 69 | 18 | | | | |
| raw, then zstd | 6.8 | 129 | 56 | | | | |
| callers, then zstd | 3.8 | 18 + 39 | 13 + 9 | | | | |

## The choice

Callers. It was written first, on the expectation that a dictionary would suffer with many hosts, and the others
were written to test that. It is the smallest of the fast ones on real traffic, and it degrades least: at 1,024
hosts the dictionary has more shapes than entries and takes 2.4 times the bytes. The default log keeps about
27 minutes of the rack.

Zstd on top would keep 1.6 times as much, for three times the encoding time on the thread that caps the device.
A larger `log_size` buys the same with disk.

## Wrong guesses and misses

- **Made-up traffic ranked them wrongly.** At 64 hosts it has shapes winning by a fifth, and varints far behind.
  In the real log one request's runs are adjacent, with the same caller and stamps 32 ns apart. That halves
  varints and puts callers ahead.
- **Avoiding branches bought less than expected.** Shapes uses plain varints and is as fast. GCC also turned two
  of the "branch-free" expressions back into branches. Rewriting them gave no gain that showed above the noise.
- **The 25 ns was missed.** A whole append takes 31 to 37 ns a record on that machine. About half is the codec;
  the rest is SipHash, the copy into the page cache and picking out the rare records. That is still 27 million
  records/s. SipHash is there because libsodium is; a CRC in hardware has not been tried.
- **The audit's cost was not decoding.** Its first version took 100 ns a record on made-up traffic over 8 TiB, of
  which decoding was 18. The profile put most of the rest where it reads a block's owner from a 16 MiB array.
  Prefetching 16 records ahead brought it to between 49 and 63.
- **Printing cost 130 times as much as decoding.** JSON took 2.3 µs a record through fmt's appender, which would
  barely keep up with the rack. Into a plain buffer it takes 0.3 to 0.5.

## The file around it

These were reasoned, not measured against each other.

- **One commit point.** An append writes chunks and then an 88-byte tip. Finding the end by scanning would save
  that write, but starting would read up to 4 GiB, and a torn tail could not be told from damage. The tip also
  tells readers how far an idle device has got, without using the ring.
- **The position keys the checksum,** so there are no sequence numbers to check: a stale or missing chunk is a
  bad one.
- **No fsync.** A kill loses nothing from the page cache, and a power loss takes the device's memory, and so
  every claim, with it. The price is that damage from before a power loss has to be excused.
- **A file cannot know that it was rolled back,** so the device keeps the last saved stamp in its memory, and
  tells the writer when the disk has less. At first the writer marked "new memory" as soon as it met a device id
  that was new to it. A test that removed the folder under a following audit then reported a wipe that had not
  happened. The mark now waits for the first append.

## The whole path

These are from the log of 15 s of `workloads/rack.toml`: 6.3 million records. They are CPU times on one core of
a 32-core AMD EPYC virtual machine that other work had overloaded, and they varied by up to half between runs.

| Measure | Figure | Command |
|---|---|---|
| Size | 6.3 bytes a record, 2.5 MB/s; so 4 GiB keeps about 27 minutes | `build/test/log_speed LOG_FOLDER` |
| Writing, with checksums and system calls | 31 to 37 ns a record | the same |
| Audit | 14 to 20 million records/s, in 25 MiB | `tenure audit` |
| Search | 40 to 60 million records/s | `tenure log --block 77` |
| Printing, as text or JSON | about 2 million records/s | `tenure log >/dev/null` |
