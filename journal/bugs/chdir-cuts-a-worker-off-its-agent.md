# A worker that changed its folder never found its agent again

**Found by** a model that reviewed the worker and the library.

**How it showed.** A worker joined by a relative socket path and changed its folder, and then the agent restarted. After the next fence every claim timed out.

**Cause.** The path was kept as given, and dialled anew each time.

**Fix.** `find_agent_socket` makes it absolute, also when it comes from `$TENURE_SOCKET`. It costs nothing.

**Test.** `test_a_relative_socket_is_found_again_from_another_folder`.
