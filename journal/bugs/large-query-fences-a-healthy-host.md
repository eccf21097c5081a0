# A query with a large topic got a host fenced

Found by a model that tested the guards and bad input.

A query whose topic was 100 MiB held the agent up for 11 to 13 s, because it printed the topic again for each worker, on the loop that beats.
A topic of over 64 bytes is now refused, and [the pacemaker](../the-pacemaker.md) beats whenever that loop is held up. It costs nothing.
The test is `long_topic` in `test_agent_restarts.py`.
