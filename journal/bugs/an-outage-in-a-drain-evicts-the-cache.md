# A short outage in a drain evicted all that was left to move

A tester paused or restarted either device during a drain, with ample room, and the keeper evicted the blocks that it had yet to move. So it did after `undrain` and a drain of the other device.

**Causes:** any 2 s without a move counted as "no room", though a claim or a copy had only timed out. And nothing told the keeper that a drain had ended.

**Fix:** the 2 s start again with each timeout and while a device is down, and every device must answer after them before anything is evicted. The kind of error is not enough, since the devices that answer refuse a claim as `full` while the one with room is down. The same readings show that a device has stopped draining, and its moves are then dropped.

**Cost:** with a device down for good and no room on the others, a drain waits 30 s before it evicts.

**The same mistake was in a host's drain.** An heir was struck out for good after one lost receipt, one refused letter, or two batches that failed, and an outage strikes all heirs at once. A plain restart of a device left 0 to 64 of 600 values. Now an offer is repeated each second until it is answered, and a receipt says whether each decline was for room. Only those count against an heir. A drain with no heir at all takes 5 s longer.

**Both drains at once** lost a third of the values: the drained host has no quota, so its moves found no room, and evicted. Moves now wait until the heirs have had their turn.

**A wrong first try** dropped moves only for a device that the keeper had seen draining, since a release request for a device's whole range looked like a drain's. That can miss a quick undrain, and its test failed on busy cores. Now the request's reader tells the two apart, and sets `drain` only for a drain.
