# The plug-ins kept a copy of each request's keys

- **Found by** a model that tested the clients.
- **How it showed.** Requests with a long shared prefix grew the server by 301 MiB for each thousand.
- **Cause.** Each remembered key pointed to its lookup's whole list, so one new key kept a whole copy of the prefix alive.
- **Fix.** Each key remembers only the one before it.
- **Cost.** Finding a prompt's head is a walk in Python.
- **Test.** `tests/cache/test_plugins.py`, `test_lookups_that_share_a_prefix_do_not_each_keep_a_copy_of_it`.
