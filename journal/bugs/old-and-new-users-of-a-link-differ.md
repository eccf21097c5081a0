# Programs of two releases that use one linked socket get two caches

- **Found by** a model that tested the cache's fixes.
- **How it showed.** A program of 0.3.0 still read a value that a newer one had deleted. Following links to the real socket brought this in.
- **Cause.** The cache's files moved from beside the link to beside the socket, and old programs look beside the link.
- **Fix.** Open, and not tried: it was found too late to test a fix. Refuse to open while a keeper answers beside the link. The changelog has the upgrade step that avoids it.
- **Cost.** None yet.
- **Test.** `test_programs_of_two_releases_that_use_one_linked_socket_share_a_cache`, which is expected to fail.
