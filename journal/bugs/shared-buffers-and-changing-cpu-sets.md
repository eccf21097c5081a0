# Shared buffers and CPU sets that change

- **Found by** a model, as two bugs.
- **How it showed.** After a worker's CPU set shrank, a read into a shared buffer lasted as long as its device was paused. After one grew, the thread that had used a buffer kept to its old cores.
- **Cause.** A worker stops a copy by running on the copier's core, and found out only once which cores it could reach. It did both on the caller's thread, and the kernel takes a mask that is put back for the thread's wish.
- **Fix.** A short-lived thread does both. Before it lends a buffer, a worker looks again if its last look is 50 ms old, and after a change offers its buffers anew.
- **Cost.** One thread's start every 50 ms on each link that makes direct copies. A process that can start no thread makes none.
- **Still open.** If the set shrinks and the device is paused within one copy or those 50 ms, or the device's own set grows, the call waits for the device. Returning sooner would let the copy write into the caller's memory later. A deadline inside the copy's loop was considered, but a virtual core can stand still between the check and the store. So was asking `/proc` whether the device is stopped, but a container hides it, and a thread shows as stopped just before it leaves its core. The agent could visit that core for the worker, unless it is confined or stopped itself. `Leash.ExpectedToFailARevocationEndsThoughItsCopierIsPausedOutOfReach` shows it.
- **Why no test before a copy can avoid it.** The set may shrink after any such test. A worker that cannot reach the copier's core then sees one board, whether the copier was stopped, which ends its copy, or its virtual core stands still, which does not. To return by the timeout in the first case is to return in the second, where bytes land afterwards. So the only safe case to leave out is every direct copy of a process whose set can change, which is nearly all of them. None of these ways was built.
- **Tests.** The last two in `tests/links/test_buffer_lifetimes.py`, which failed before.
