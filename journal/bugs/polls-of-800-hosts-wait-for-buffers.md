# A poll of over 800 hosts waited for buffer memory

Found by a model that tested the pool under stress.

With 1,024 hosts, of which 700 wrote now and then, a dead host was fenced after 14 to 19 s. A poll loads 128 bytes for each head, so from 800 heads it counted as
a large request and queued behind transfers. Silence is counted in polls, so each wait stretched the timeout.
The fix and the test are those of [the notices](notices-starve-a-healthy-device.md). Afterwards the fence came after 3.0 s.
