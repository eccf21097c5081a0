# Shared buffers and CPU sets that change

- **Found by** a model, as two bugs.
- **How it showed.** After a worker's CPU set shrank, a read into a shared buffer lasted as long as its device was paused. After one grew, the thread that had used a buffer kept to its old cores.
- **Cause.** A worker stops a copy by running on the copier's core, and found out only once which cores it could reach. It did both on the caller's thread, and the kernel takes a mask that is put back for the thread's wish.
- **Fix.** A short-lived thread does both. Before it lends a buffer, a worker looks again if its last look is 50 ms old, and after a change offers its buffers anew.
- **Cost.** One thread's start every 50 ms on each link that makes direct copies. A process that can start no thread makes none.
- **A device whose own set grew** went on copying, on cores out of the worker's reach. Now each slice checks its core against the worker's list, and the sequence copies only on the core that was checked. Elsewhere the copy is given up, the link breaks once, and the call goes through the ring. `LeashTest.NothingIsCopiedOnACoreThatTheWorkerCannotReach` shows it.
- **Still open.** If the worker's set shrinks and the device is paused within one copy or those 50 ms, the call waits for the device. Returning sooner would let the copy write into the caller's memory later. A deadline inside the copy's loop was considered, but a virtual core can stand still between the check and the store. So was asking `/proc` whether the device is stopped, but a container hides it, and a thread shows as stopped just before it leaves its core. The agent could visit that core for the worker, unless it is confined or stopped itself. `Leash.ExpectedToFailARevocationEndsThoughItsCopierIsPausedOutOfReach` shows it.
- **Why no test before a copy can avoid it.** The set may shrink after any such test. A worker that cannot reach the copier's core then sees one board, whether the copier was stopped, which ends its copy, or its virtual core stands still, which does not. To return by the timeout in the first case is to return in the second, where bytes land afterwards. So the only safe case to leave out is every direct copy of a process whose set can change, which is nearly all of them.
- **An attempt: interrupt the copier from afar.** The copier has a pipe send it SIGIO. The worker writes a byte there, and then calls `membarrier(GLOBAL_EXPEDITED)`, which returns once every core of the device has taken an interrupt. So the copier meets the signal before its next instruction, and is thrown out of its sequence. It was built as two processes on two cores, with a sequence that stores without end:

  | After revoking, the worker | Revocations after which it still stored | Median, µs |
  |---|---|---|
  | Does nothing | 4,990 of 5,000 | 0 |
  | Calls only the barrier | 4,956 of 5,000 | 17 |
  | Writes the byte, and calls the barrier | 0 of 5,000 | 29 |
  | The same, as the copier is being paused | 0 of 500 | 38 |

  It works, but not on the pipe that a worker already sends. The worker shares that open file, so it chooses the signal: with `F_SETSIG` it killed the copier's process. The device would have to make a pipe for each seat of each link, send those to the worker, and pass each from thread to thread with every copy. That is a new direction for descriptors on the ring's socket, and lets any worker interrupt threads that copy for others. A mistake there writes into the caller's memory, where today's fault only waits. So it was not put into the product.
- **Tests.** The last two in `tests/links/test_buffer_lifetimes.py`, which failed before.
