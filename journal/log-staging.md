# Staging the log, and its stamps

## The problem

Every access needs a record before it takes effect, where a killed server cannot lose it. The records must
order the accesses to each block, and each incarnation's accesses against its fence. A whole request costs
about 130 ns, so the record has a few tens to spend.

## Options

| Option | Cost | |
|---|---|---|
| A system call for each record | A 64-byte `pread` request takes 810 ns here, against 126 ns for a CAS | Not built |
| One ring, or one counter that numbers records | 5.6 to 6.5 million requests a second on 8 lanes | Measured, see `device-locking.md` |
| A ring for each lane, ordered by stamps | 13.1 to 19.1 million in the same runs | Chosen |
| The same, with the clock alone as the stamp | | Wrong: a lane reads the time once for up to 256 requests, so a release can be stamped before the claim that it follows |

## How it works

The rings lie in the device's own memory file, so they survive exactly what the table survives.

A stamp is the highest of: the time, the lane's last stamp, the segment's last stamp, and a floor. The lane and
the segment are cache lines that the request holds already. The floor is read by all, but written only by a
fence, an attach, a slot command or a drain. The low five bits are the lane's number, which makes stamps unique
at the price of 32 ns a record: a lane that wrote over 31 million records a second would run ahead of the clock.

The drain raises the floor, waits for each lane to leave the request that it is in, and merges. No lane can then
produce a stamp at or below the floor, so the sink gets a complete prefix, and idle lanes hold nothing back.

A request waits for room in its ring *before* it enters its section. Waiting inside would let a stalled disk
block the drain that is to free the room, and every fence with it.

## After a kill

The tempting rule is to redo each lane's last record if the table still shows its `before`. That is wrong: lane
A claims a block and goes idle, lane B frees it, and the restart claims it again. So a ring counts records
*written* and records *settled*. One that is written but not settled was still under its lock, and nobody can
have touched its words.

Random kills are a poor test of this. With the redo removed, 30 kills of a loaded four-lane server found
nothing, and the same with uncommitted fences left in the log. `crash_test.cc` instead steps a server through
a request one instruction at a time, and opens every distinct state of the memory as a device. It catches both
bugs, and its six cases take about a second.

## What it does not do

A record holds no data, and no values of a control-area CAS, so those cannot be redone. An unanswered one may be
logged although it never landed. The reverse cannot happen.

A ring holds 65,536 records on a large device. At the rack's rate on one lane that rides out a disk stall of a
third of a second, by arithmetic; after that the lane's requests wait.
