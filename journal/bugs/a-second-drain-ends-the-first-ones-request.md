# A second `device drain` ended the first one's request

- **Found by** a model that tested the core.
- **How it showed.** A short drain ran beside a long one. After 60 s no request stood, so a holder that woke then was never asked. `device undrain` also deleted an operator's own request for the whole device.
- **Cause.** A drain replaces earlier drains' requests, and each asked only once. Those were told from others by their range.
- **Fix.** A drain looks every 2 s whether a drain's request stands for each holder, and asks again if none does. A request that is [marked as an operator's own](undrain-leaves-an-old-drains-request.md) is not taken back.
- **Cost.** One load for each holder every 2 s.
- **Test.** `test_a_drain_asks_again_if_its_request_goes_and_its_end_spares_other_requests`.
