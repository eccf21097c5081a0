# Shared buffers and a paused device

A tester found both on real processes, within a quarter of an hour of the feature's landing.

**A dead worker's read landed in its successor's.** The worker had forked a helper, shared a named file, and was killed while its device was paused. Its successor shared that file. When the device resumed, 1 to 4 MiB of the old read overwrote a finished one, in 9 tries of 16. The device knew of a death only by the socket, which the child kept open. The design had listed that as harmless until the fence.
Now the worker sends its pidfd, and the device polls that too. `SO_PEERCRED` would have needed no message, but names no process in another container.

**Dropped buffers piled up.** Each new buffer was offered though the earlier offers were unanswered, and an offer keeps its file. A worker held 2.8 GiB within 3 s, and closing them stalled another host for 0.8 s on the device's return. Now a link has one unanswered offer at most.

**The pidfd was not enough.** A later tester ended the worker by `exec`, which a pidfd outlives, and the old read landed in 10 tries of 20. The worker now sends a pipe in its place, whose other end closes on `exec` and in forked children.
The life lock and the cache's link each had their own list of such descriptors. All three now use `UnforkedFd`.
