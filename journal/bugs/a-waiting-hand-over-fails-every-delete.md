# A waiting hand-over made every shared delete return None

- **Found by** a model that tested the cache after 0.5.0.
- **How it showed.** A keeper with no shared value was restarted while an unrelated offer waited for its host. Every member's deletes returned `None` for as long as they were watched.
- **Cause.** A host stayed on the roll of keepers while it had any blocks on offer, since those might be its last keeper's.
- **Fix.** Only offers from one of its own workers count.
- **Cost.** A load of the roll reads such a host's 256 offer records.
- **Still open.** An unrelated offer from the same host still counts, and has an expected failure. Counting only the last keeper's would miss those that it had yet to accept from the one before.
- **Test.** `test_a_hand_over_to_a_former_keepers_host_holds_up_no_delete`.
