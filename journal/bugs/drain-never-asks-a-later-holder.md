# A drain never asked a host that got blocks after it began

- **Found by** a model that tested the core, and another that tested the operator's tools,.
- **How it showed.** A host accepted a hand-over on a draining device, and its listener heard nothing. The drain exited with 1, and advised `--force`.
- **Cause.** The drain asked once, and only heads that owned blocks.
- **Fix.** It asks each incarnation that owns or is offered blocks, whenever it first sees it.
- **Cost.** None.
- **Test.** `tests/extents/test_release_requests.py`: `a_drain_asks_a_host_that_gets_blocks`.
