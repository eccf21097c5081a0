# `device undrain` left the request of a drain that 0.5.0 began

- **Found by** a model that tested [the fix for overlapping drains](a-second-drain-ends-the-first-ones-request.md), which caused it.
- **How it showed.** After the undrain, listeners were asked for every new claim on the device until the old `--wait` ended.
- **Cause.** Only requests that were marked as a drain's were taken back, and 0.5.0 marks none.
- **Fix.** `extent release --range` marks its request in a spare byte. Every other request for the whole device is taken back.
- **Cost.** A release of a whole device that 0.5.0 asked for looks like a drain's, and goes with it, as it did in 0.5.0.
- **Test.** `test_an_undrain_ends_the_request_of_the_previous_releases_drain`.
