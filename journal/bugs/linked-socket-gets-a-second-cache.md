# A link to the agent's socket gave the host a second cache

- **Found by** a model that tested the cache.
- **How it showed.** One process's sets and deletes left the others their earlier values.
- **Cause.** The keeper's files were named by how the socket's path was spelled.
- **Fix.** Users and the keeper resolve the path. A hard link, or a socket that is mounted alone, cannot be traced to its folder, and is refused. Having the agent admit one keeper was considered. It would not do: the second user's failed set would still leave the earlier value, and a container's keeper could lock the host's out.
- **Cost.** A container must mount the socket's folder.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_symbolic_link_to_the_socket_leads_to_the_same_cache` and the next. No test mounts a socket.
