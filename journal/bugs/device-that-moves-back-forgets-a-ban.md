# A device that moved back to its first memory served a banned host

- **Found by** a model that recorded histories. The model that fixed it found the second case.
- **How it showed.**
  1. A pool's only device moved to a spare, a host was banned, and the device returned to its first machine, which had not rebooted. The host got that address before the managers did, and claimed for as long as they lacked it.
  2. Both servers served, and neither was shut because no host used the spare. A ban exited with 0, and never reached the server that the host used.
- **Cause.** The first memory admits hosts by the policy that it had. Managers looked at it twice a second, but gave the policy only to the present address.
- **Fix.** At each look, a manager gives its bans and revocations to a former server that goes on serving, and fences the banned hosts. The floor goes first, so that an unban made there outranks them.
- **An attempt that failed.** It also sent a revocation's fence at each look. A model that tested the fix saw a server of 0.3.0 fence the host with the new key again and again. The key floor alone shuts the old key out.
- **Not chosen.** Settling with that server as with any other would let its old policy seed new memory. Shutting it would end the claims of hosts that nobody banned.
- **Cost.** A read of the former server's policy twice a second, while it serves.
- **What is left.** The time until a manager reaches that server: half a second if one runs.
- **Why no fix can exist.** Take a pool of one device, and cut one host off. In both of two runs the device is stopped, the managers die, and the device starts on its memory as the host comes back. In the second run it had meanwhile moved to a spare,
  where the host was banned, and the spare has died. Nothing ran on the first machine, and nothing reached the host, so both have the same state and get the same messages in the two runs. In the first the host must be served,
  since a restart costs no claim and claims need no manager. So it is in the second. The ban could only have waited for the first machine, and then no pool could ban once a machine had died.
  The runbook has the step that avoids it, `tenure down` on that machine.
- **Tests.** `tests/policy/test_two_servers.py`: `a_ban_reaches_a_former_server`, which also shows that the other host keeps its claim, and `gets_a_ban_before`. `keeps_a_ban_with_no_manager` is expected to fail.
- **Closed since,** by [a quorum of managers](../quorum.md). The proof assumed that a device which starts needs no manager. Now it waits for them in both runs, and that test passes.
