# A deleted value could be loaded by its address

- **Found by** a model that tested 0.5.0, with a raw load from another worker of the same host.
- **Cause.** A delete changed only the index, so the bytes stayed until their room was used again, perhaps for ever.
- **Fix.** The keeper notes which free bytes are a deleted or cleared value's. After each probe that the device answers, it stores zeros there, 256 KiB at a time. Meanwhile it treats those bytes as a reservation: a set waits for them rather than evict, a drain waits before it copies the block, and they are spoiled if no answer comes.
- **It cannot be done before `delete` returns.** A delete is promised to work while the keeper is paused or the device is away, when nothing can change those bytes safely. The deleter cannot store the zeros itself: if it were paused, they could land on the room's next value.
- **What is left.** Replaced and evicted values are not wiped, which would double the stores of a busy cache.
- **Another host's clear** only renamed a shared namespace's keys, so the holder kept the bytes. Each keeper now loads the epochs of its shared namespaces from one device every 2 s. Its patrol of the index erases the values of earlier epochs, a part at a time, so that no set waits for millions. A letter to every holder would have missed those that were away. A value that a library of 0.5.0 set has no known epoch, and still waits for its eviction. The test is `test_a_value_that_another_host_has_cleared_is_wiped`.
- **A tester of the fix** restarted the keeper just after a delete, and the bytes stayed. A keeper now leaves the next a list. It is only advice: a piece that is not free is passed over.
- **Cost.** One store for the deleted bytes, unless a set or the block's release comes first. The keeper looks up each erased value's key once more.
- **Tests.** `residue_test.cc`, and `test_a_deleted_value_cannot_be_loaded_by_its_address_for_long`.

While the keeper is paused the bytes stay, since no delete may wait for it. `test_a_deleted_value_cannot_be_loaded_by_its_address_at_all` is the expected failure.

## Values that a library of 0.5.0 set

- **Attempt.** When the patrol met a value with no epoch, the keeper read the namespace's epoch from every device, and dated all such values that had got their room before it asked. Such a date may be too late, but never too early. It took about 70 lines, and 8 bytes for each entry.
- **Result.** A value of 0.5.0 was wiped by a clear that came after its dating, and values set just after a clear stayed. One that was cleared first got the new epoch, and kept its bytes as before. By the patrol's pace, that window is half a second in a small cache, 4 s more for each 250,000 values, and as long as any device is away.
- **Why it was undone.** It did not close the gap. And once [inherited values](inherited-values-outlast-a-clear.md) had their holder's date, it served only old programs, for a new way in which a mistake could erase live values.
- **No keeper can close it.** It has only the key's hash, so it cannot tell a value set just before a clear from one set just after. The reading that it has may be 2 s old. Holding each set until all devices have answered would fail old programs' sets while one is away.
- **What to do.** A `clear` on the holder's own host wipes them. The expected failure is `test_a_value_of_a_program_of_0_5_is_wiped_after_another_hosts_clear`.
