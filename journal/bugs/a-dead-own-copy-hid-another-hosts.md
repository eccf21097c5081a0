# A get whose own copy failed tried no other holder

- **Found by** a model that tested the cache.
- **How it showed.** Just after a device died, a shared get with its own copy there waited its whole second and missed, 3 times of 3. Another host had the value on a healthy device.
- **Cause.** A key that the host's index had was never sought elsewhere. Look-ups had the same fault.
- **Fix.** Keys whose own copies fail are asked of the other holders. With several devices, a get waits half its timeout for its own copy, or four round trips and a tenth if that is longer. Its own device gets what is left after the others. The case now hits after 0.50 s.
- **Not chosen.** Asking others after the whole timeout would overrun it. Giving up after a tenth would repeat loads on every busy machine.
- **Cost.** A load that stalls for half the timeout starts again.
- **Test.** `test_a_get_whose_own_copy_fails_goes_on_to_another_hosts`.
