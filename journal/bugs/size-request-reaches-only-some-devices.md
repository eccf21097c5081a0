# A request by size reached only some devices

- **Found by** a model that tested the fixes, as a lead.
- **How it showed.** A worker whose claims had moved to another device never heard it. And a request that one device had no place for failed, but stood on the others.
- **Cause.** It was posted only where the worker had a part to give, and a failure undid nothing.
- **Fix.** It is posted on every device, and a request that fails is retracted.
- **Cost.** It takes one of the host's 26 places on every device.
- **Test.** `have_moved` and `no_place` in `test_release_requests.py`.
