# An add on a draining device blamed the quota

- **Found by** the model that mended hand-overs, by reading.
- **How it showed.** It was refused as `quota` for a host that had none.
- **Cause.** The device refuses both alike.
- **Fix.** The add passes over a draining device, which counts as full, as it does for claims.
- **Cost.** None.
- **Test.** `on_a_draining_device` in `test_release_requests.py`.
