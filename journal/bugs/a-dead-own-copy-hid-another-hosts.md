# A get whose own copy failed tried no other holder

- **Found by** a model that tested the cache.
- **How it showed.** Just after a device died, a shared get with its own copy there waited its whole second and missed, 3 times of 3. Another host had the value on a healthy device.
- **Cause.** A key that the host's index had was never sought elsewhere. Look-ups had the same fault.
- **Fix.** Keys whose own copies fail are asked of the other holders. The own copy has the whole timeout first.
- **The first fix** gave the own copy half the timeout, and what was left after the others, so that the case hit after 0.50 s. Two models that tested it found that a load which needs more than half fits into neither. With a round trip of 0.6 timeouts, 0 to 6 of 12 own values hit, against 12 in 0.5.0. The split was taken out.
- **Thin links** showed the same: at 1.2 MB/s, half of the own values of 1 MiB could miss, and now none do. At 0.8 MB/s with two devices, private and shared gets still miss at times, as in 0.5.0. By reading, a transfer moves only when a piece of 256 KiB has been answered, and several share the link, so no one answer comes within the timeout. That was left.
- **Not chosen.** Splitting only if another holder is known would load hints for every own hit, or still miss when that holder is as slow. Giving up after a tenth would repeat loads on every busy machine.
- **Cost.** Until the keeper has said that a device is silent, a get from it takes its timeout and the other holders' answers.
- **Tests.** `test_a_get_whose_own_copy_fails_goes_on_to_another_hosts` and `test_a_get_gives_its_own_hosts_copy_the_whole_timeout`.
