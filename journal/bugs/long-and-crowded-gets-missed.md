# Gets that were making progress missed

**Found** by a model that tested 0.6.0. A get of 432 MiB from three devices at 100 Mbit/s lost a third of its pages. So did 7 to 41% of the calls when 192 threads loaded one prompt.

**Cause.** A device ends a pass that is idle for 10 s, or for 50 ms when its sender's allowance is spent. An asker tried once more, and then missed. Letters that the device refused, or ended before their delivery, vanished without a word, so the asker waited and then shunned a healthy holder.

**Fix.** The asker goes on until no value has come for its timeout. The device tells the receiver of each letter with ranges that will never come. Its timers remain, and now cost only time.

**Test.** `Letters.WithRangesThatAreRefusedOrEndedUnreadAreToldToTheirReceiver`, and `test_a_get_asks_again_as_often_as_its_letter_is_cut_short` in `tests/cache/test_shared_cache_progress.py`.
