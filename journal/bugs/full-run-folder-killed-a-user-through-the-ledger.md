# A full run folder killed a user through the ledger

- **Found by** a model, as a tester of 0.6.0. With the agent's tmpfs full, a thread that blocked signals opened a second namespace, and the process died of SIGBUS.
- **Cause.** The ledger's file is sparse, and the namespace's row or name lay in a hole. The library's handler cannot run on a thread that blocks the signal.
- **Fix.** Opening the ledger allocates its rows, and a name's page is allocated before it is written. Both use `MADV_POPULATE_WRITE`, which fails instead of raising a signal. A namespace then goes without its name, or a process without the ledger.
- **Not chosen.** Allocating the whole file would take 4.25 MiB on each host. The rows take 256 KiB.
- **What is left.** A kernel before 5.14 lacks that advice, and behaves as before.
- **Test.** `test_opening_a_namespace_does_not_end_the_program`.
