# A shared delete says "absent" while the value lives (open)

A tester restarted a device and retried each `delete` that returned `None`. Some then returned `False`, and the setter still hit.

**Cause:** a key with no hint counts as absent. New memory has no hints until the keepers publish them again. After a plain restart the hints are there, but an asker that reconnects before the holder's keeper finds no box, and clears them (`Inquiry::note_absence`). So the first delete says `None`, and the second `False`.

| Option, none of them built | Drawback |
|---|---|
| A delete clears no hints | A get in the same moment still does, and new memory has none |
| Nobody clears an absent keeper's hints | Its keys' deletes say `None` for good, and `where_many` names a host that has gone |
| A missing hint means `None` for some seconds after a device starts | A paused keeper outlasts any such time |

A whole fix needs each device to record which members have published since it started. `test_a_delete_just_after_a_restart_erases_or_says_that_it_could_not` is the expected failure.
