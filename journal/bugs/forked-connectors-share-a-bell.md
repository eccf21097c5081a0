# A forked child's LMCache connector took its parent's wake-ups

- **Found by** a model that tested the clients.
- **How it showed.** With parent and child both polling, one's `event_fd()` stayed silent although its completion was ready.
- **Cause.** They shared one eventfd. The child also inherited the parent's completions, vLLM's unfinished jobs, and locks that the parent's threads might hold.
- **Fix.** At a fork each plug-in drops those, and the connector puts a new eventfd under the old number.
- **Cost.** None.
- **Test.** `tests/cache/test_plugins.py`, `test_a_forked_childs_connector_leaves_the_parent_its_completions`.
