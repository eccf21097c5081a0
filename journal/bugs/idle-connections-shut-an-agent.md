# Idle connections used up an agent's descriptors

Found by a model that tested the guards and bad input.

With a limit of 4,096 open files, 4,200 idle connections to the agent's socket kept workers from joining. After a restart of the device the agent could not dial, and its host was fenced.
The agent kept any number of peers that never joined. It now keeps the newest 128, and one connection for each worker that has joined.
In a flood, a worker may have to connect more than once. The test is `idle_connections` in `test_agent_restarts.py`.
