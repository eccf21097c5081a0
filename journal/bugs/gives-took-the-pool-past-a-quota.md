# Gives took the whole pool past a quota

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A host with a quota of 16 MiB gave claims to one that accepted none. In 8 s, 99% of the pool was on offer, and a third host had 8 of 300 values. A full inbox also cost a restarting keeper everything.
- **Cause.** An offered word names only its receiver.
- **Fix.** The device remembers who gave each offered block, and charges that head's quota until the word changes. After a restart it finds the givers in the open records. Counting by records alone was rejected, since a client can offer words that no record lists. With no quota, the managers make no room for a host whose open gives exceed its share. The last eight records of an inbox are for its own host.
- **A bug of the fix.** A tester found that a giver of 0.6.0 tried those eight until its timeout. The device now shows them to other hosts as in use, once the rest nearly are.
- **Test.** `OpenGive.*`, `Inboxes.KeepTheirLastRecordsForTheirOwnHost`, `WaterLevelTest.NobodyMakesRoomForAHostWhoseOpenGivesExceedItsShare` and `test_other_hosts_offers_leave_room_for_a_keepers_restart`.
- **Cost.** A giver's quota must cover its gives under way. Others may make 248 offers to a host on each device, not 256. The count takes the upper half of a word in the head's record, and 2 bytes of the device's own memory for each block that has been on offer.
