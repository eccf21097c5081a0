# A set that waited for room ended every manager when its device died

- **Found by** `test_no_wrong_byte_under_churn_and_every_fault`, in every build: "the hosts attach" timed out after a device had lost its memory.
- **How it showed.** The manager ended with `std::bad_optional_access` as the device went. The blank device then waited for a policy that nobody could bring. Every manager reads the same records, so three would have ended together.
- **Cause.** A cache states a large value as a demand *in pieces*. That was exempt from the judgement that some device could grant a claim, since no one device need have it all. It was then turned into a claim of one block, and `place_largest_claim` took it for granted that such a claim has a device. None has while no device answers.
- **Wrong guess.** The servers' names and the removal of `device move`, because the test failed as a device came back. The end of the manager's log named the exception.
- **Fix.** No demand is exempt. One in pieces needs a device that could grant one block.
- **Tests.** `WaterLevelTest.AValueWaitsInVainWhileNoDeviceAnswers`, and `WaterLevelTest.EveryRecordGetsFigures`, which tries random records beside devices that are away.
