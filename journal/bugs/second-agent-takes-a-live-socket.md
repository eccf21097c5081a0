# A second agent took a live agent's socket

Found by a model that tested the guards and bad input.

**How it showed.** Two hosts on one machine had the same `socket`. The second agent replaced the first's, and at the first's next restart its workers joined the second and lost their claims.

**Cause.** Only the run folder was locked, and a worker dropped its lock for whichever agent answered.

**Fix.** An agent does not start while another listens at its socket. A worker that joins again names its head, and another head's agent refuses it. A lock file beside the socket would
not have been held by an agent of an earlier version.

**Cost.** If a machine is given another head, its running workers must be restarted. Their error says so.

**Test.** `neither_a_live_socket` in `test_agent_restarts.py`.
