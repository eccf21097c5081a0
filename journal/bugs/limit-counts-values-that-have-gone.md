# A limit counted values that had gone

- **Found by** a tester, in plain use.
- **How it showed.** Under a limit of 96 MiB, one host cleared 75 MiB, and another's sets then evicted their own values. And while a host with 70 MiB left, an heir that was setting lost up to 100 of its 560 values.
- **Cause.** A stake fell only at its keeper's next period, and never below the room that it had last asked for, as long as it wrote at all. A leaver's stake became live again as it finished, at its old size.
  An heir also took itself to be at the limit by a leaver's stake, which is not live.
- **Fix.** A keeper lowers its stake at once when a namespace falls by a sixteenth of its limit, or at all while its host leaves. Lesser falls wait for the period, so that replacing values costs no round trip. Only live stakes make a namespace full.
- **Wrong guesses.** That a fall shows in the store's values: a batch that is cleared before the keeper has settled it never counted among them. And that a keeper which is asked to look knows what it holds: its last batch may be unsettled for a tick. A third of the runs failed until both were mended.
- **Test.** `test_cleared_values_stop_counting_against_a_limit_at_once` and `test_a_leaving_hosts_values_count_once_against_a_limit`. They are long, since a keeper that stalls for 250 ms may cost values.
