# A killed heir held up a drain, and all deletes, for good

- **Who.** Found by a model that tested [parcels without timers](../parcels-without-timers.md), before any release had them.
- **How it showed.** An idle heir's keeper was killed between its adoption and its receipt. No keeper followed it, so the giver waited without end, and doubted every delete meanwhile.
- **Cause.** The giver waited for any heir whose host was attached, and counted on that host's agent. The agent starts a keeper only if the last has left it something, and may be unable to.
- **Fix.** The heir notes a ticket until its receipt has gone. A giver waits for 30 s for an heir that is on no roll.
- **Test.** `test_a_drain_ends_though_an_idle_heirs_keeper_is_killed_before_its_receipt`.
- **Cost.** If no keeper ever comes, offers that it had not accepted stand for a day, or until its host is fenced.
