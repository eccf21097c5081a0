# Programs of two releases that use one linked socket get two caches

- **Found by** a model that tested the cache's fixes.
- **How it showed.** A program of 0.3.0 still read a value that a newer one had deleted. Following links to the real socket brought this in.
- **Cause.** The cache's files moved from beside the link to beside the socket, and old programs look beside the link.
- **Fix.** Whoever is given a link puts links to the real index, socket and lock beside it, after ending any cache there. No keeper follows a link to its lock, so an old program can start no second cache. The host's values are erased if there was one, since they missed its sets and deletes. Refusing to open beside an old keeper was considered, but an old program can start one later. Retiring the old index before its keeper has ended would make that keeper replace the new links.
- **Cost.** Such a host's cache starts empty once. Old programs that use the link cannot start a keeper. If no newer program ever uses the link, nobody knows of it, and the old ones keep their cache apart, as in 0.3.0.
- **Test.** `tests/cache/test_cache_upgrade.py`, `test_programs_of_two_releases_that_use_one_linked_socket_share_a_cache` and the next.
- **Since then.** Programs of 0.3.0 are refused, and this fix and its second test are deleted. Links that 0.4.0 made are removed once a real socket takes their link's path.
