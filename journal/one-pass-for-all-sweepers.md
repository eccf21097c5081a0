# One pass for all sweepers

A sweeper used to read every segment in use, and free the words that it was after. The work was sweepers times table, and lots and turns only limited how many began.

The device now has two lists, of the words of fenced incarnations and of fenced slots. A load of one scans on from a cursor that all loaders share. A sweeper frees whatever it is given,
which the guard already allowed, and stops when the counts that it cares about are 0. The device still frees nothing by itself, and the guard still judges each CAS.

- The link carries 16 bytes for each word to free, and at least 16 KiB for each 1,024 segments in use. It carried 4 MiB for those.
- A sweeper that dies or stalls with a list costs the others one more lap, in the device's memory.
- At the end of a pass, sweepers can be given words that another is about to free. That is at most 1 MiB each, whatever the size of the table.
- There are two lists, so that a dead worker's blocks do not wait behind a fenced host's millions.

| Also considered | Why not |
|---|---|
| An index of segments by owner | It puts a write into every claim, and with one block in each segment it saves nothing |
| A cursor in the control area, taken by CAS | Hundreds of agents would race for it, and the whole table would still cross the link once |
| A list of one owner's words | The device would scan the table once for each dead worker |

A load of a list is the only one that changes anything, so workers may not make it: they could take the sweepers' parts. On a device of an earlier version
a sweeper [reads the table](bugs/new-sweepers-free-nothing-on-an-old-device.md), and so do earlier sweepers everywhere.
