# A shared call failed at once, for a dial that had failed seconds before

- **Found by** the cache's simulation, in 1 of its first 500 seeds.
- **How it showed.** A device stalled and then restarted. Two seconds after it was back, a delete returned `None` within a microsecond. The process's other calls had been working.
- **Cause.** An earlier call had begun to dial on that seat, and gave up before the handshake ended. Only a call turns a seat's loop, so the next one found the link broken. It counted the rest of 20 ms before another dial from then, and so had no line.
- **Fix.** The rest counts from when the line was last heard of, which for a dial is its start.
- **Cost.** A dial that takes over 20 ms to fail is repeated at once.
- **Test.** `test_a_dial_that_an_earlier_call_left_does_not_fail_the_next`.
