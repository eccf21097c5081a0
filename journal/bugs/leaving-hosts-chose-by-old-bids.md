# Hosts that left together evicted each other's values

- **How it showed.** Two hosts left, and both heirs were full. The second's value displaced the first's, while the other heir kept an older one.
- **Cause.** Both chose the heir with the oldest value, by bids that were up to a round old. A proposal lapsed if the heir's load had grown, but a full heir's load never changes.
- **Fix.** A bid has the heir's count of inheritances, and a proposal that evicts stands only while that count does. The refusal is a fresh bid, so the giver chooses again at once.
- **Left.** An heir at its capacity evicts for a whole parcel of blocks, a quarter to a sixteenth of the host, before another heir has its turn. That is so for a lone host too.
- **Test.** `test_a_host_that_chose_its_heir_before_another_left_chooses_again`.
