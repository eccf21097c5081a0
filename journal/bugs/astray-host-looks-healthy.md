# A host with a wrong address looked healthy

- **Found by** a model that tested the fixes to the daemons.
- **How it showed.** Its agent beat on at the old address. Its dead worker's blocks never came back, and `health` was clean.
- **Cause.** It came with [the fix that keeps those beats](older-toml-at-agent-restart-loses-claims.md). The agent's notice went to the wrong address, and nothing swept.
- **Fix.** Notices go where each device answers. The beats end with the last worker, so a fence frees the blocks.
- **Cost.** While other workers live, a dead one's blocks wait until the file is mended.
- **Test.** `tests/agent/test_agent_restarts.py`: `a_host_with_a_wrong_address`.
