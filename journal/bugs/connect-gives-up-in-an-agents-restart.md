# `connect` gave up in an agent's restart

- **Found by** a model that tested release 0.4.0.
- **How it showed.** With two devices, a `connect` with a timeout of 30 s failed after 0.2 s.
- **Cause.** The first credential replaced the deadline with a wait of 200 ms for the other devices. The outcome then went by the latest grant, and a restarted agent's first grant has no credential, though the worker's tenancy stands.
- **Fix.** The outcome goes by the worker's tenancies. The short wait has a timer of its own, and can end the call only with success. C++, C, Python, asyncio and the cache all connect through that function. A rejoin waits in its claim, and had no such fault.
- **Cost.** None.
- **Test.** `test_connect_keeps_a_ticket_that_a_restarted_agents_first_grant_does_not_repeat` fails without it. The test after it covers real restarts and a rejoin.
