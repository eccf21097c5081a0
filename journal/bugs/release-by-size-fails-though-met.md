# A release by size failed though it was met

- **Found by** a model that tested the control plane.
- **How it showed.** A worker with blocks on two devices was asked for 102 and for 98, and gave back 200. The command said that 98 were outstanding.
- **Cause.** The request was made and judged for each device, but a program is not told which.
- **Fix.** A request by size is now one order with a copy on each device. It says what each worker may keep on all devices together, and a worker hears it once.
- **Cost.** `outstanding` reads every device. A worker of 0.3.0 still hears a part for each device.
- **Test.** `tests/extents/test_release_requests.py`: `heard_once_and_met_by_blocks_of_any_device`.
