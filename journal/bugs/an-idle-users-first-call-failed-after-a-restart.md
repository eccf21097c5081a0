# An idle user's first shared call failed, long after a device's restart

- **Found by** a model that tested the operator's tools. 0.5.0 does not have it.
- **How it showed.** A process set a key that another host held, and idled while the device restarted. Seconds later its next call failed within 1 ms: 200 of 200 gets missed, or a set gave False. The call after that worked.
- **Cause.** Such a set ends with a request whose reply nobody awaits. A call began with one turn of its loop, which over TCP read that reply, and not the end of the connection behind it. So the call went out on a dead link.
- **Fix.** A user's call begins by turning until a turn brings nothing, at most 8 times.
- **Not chosen.** Repeating a call whose link has closed would need each kind of call to be safe to repeat.
- **Cost.** One more poll for a call that finds a frame unread.
- **Test.** `test_an_idle_users_first_call_after_a_devices_restart_works`, and the tester's script.
