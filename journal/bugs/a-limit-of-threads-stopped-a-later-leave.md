# A brief limit of threads stopped a later leave

- **Who.** Found by a model that read the code, and then by one that tested it.
- **How it showed.** A giver died while its heir could start no thread. The heir's own leave, later, never ended.
- **Cause.** The release of the dead giver's blocks was deferred, and nothing ever ran it.
- **Fix.** Heirs accept, forward and release offers with no thread at all.
- **Tests.** `test_blocks_whose_giver_dies_before_their_manifest_are_soon_free` covers that path, but not the limit, which takes a control group.
- **Cost.** Nothing.
