# A hand-over within a host made every shared delete return None

- **Found by** a model that tested hand-overs from other hosts. This case was left when those were mended.
- **Cause.** A host stays on the roll of keepers while its last keeper's blocks wait for the next. Any hand-over from one of its workers to itself looked like that.
- **Fix.** The device reads the offer's tag. Keepers of 0.5.0 use the same one.
- **Rejected.** Comparing the giver's slot with the keeper's. Slots are used again, and a keeper that enrols and dies before it accepts would take its predecessor's values off the roll.
- **Test.** `test_a_hand_over_to_a_former_keepers_host_holds_up_no_delete`.
