# Shared gets missed for a moment after a device's removal

- **Found by** a model that hunted chance failures before 0.5.0. A test's assertion was then loosened to a wait of 30 s.
- **How it showed.** With one of three devices removed, about a third of another host's keys missed, for 0.02 to 0.5 s. The same followed `device add`, and for as long as a device that held only hints was down.
- **Cause.** A hint's place depends on which devices are in the pool. Each host hears of a change from its own agent, and the holder publishes its hints again only then.
- **Fix.** A keeper that has published everything for a set of devices says so by one more hint. Until a process has seen that of every keeper, or if a bucket does not load, its misses ask every member.
  A keeper also stays at a removed device for 5 s, and an ask that one device refuses or drops goes through another.
- **Attempts.** Without that second part, an asker that heard late still missed. A fixed time after a change was rejected, since a new process cannot know of it and a paused agent outlasts it. Writing hints twice during a drain would not cover an addition.
- **Cost.** Opening a shared cache on several devices takes two more round trips. A miss takes two to four more while hints move, while a device is out of reach, and beside a keeper of 0.5.0, which never says so.
- **Test.** `test_gets_go_on_hitting_while_one_host_has_yet_to_hear_of_a_removal`, `test_values_whose_hints_lie_on_a_dead_device_are_found`, and the restored assertion in `test_a_drained_devices_values_move_and_the_next_keeper_takes_them`.
