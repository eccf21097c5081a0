# Shared exists vouched for a value that had lost its half

- **Found by** a model that checked 0.5.0. Another wrote the case.
- **How it showed.** With the value's second device wiped and its keeper paused, `exists` and `touch` said True, and `get` missed.
- **Cause.** A lookup loaded a byte only from the device with the value's start.
- **Fix.** It loads one from each device of the value. It also tries again if the wait for the epoch has outlasted a stall, which has no test.
- **Still open.** By reading, a keeper's answer to another host passes through only the first device. For the others it goes by its own connections, and so may be a moment late.
- **Test.** `test_no_call_finds_a_value_that_has_lost_its_part_on_one_device`.
