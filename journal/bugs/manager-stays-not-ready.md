# A manager stayed not ready after its disk was back

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** Its volume was away for 3 s, and `/readyz` was 503 for good.
- **Cause.** Only a save cleared the problem, and none was due once the file was back.
- **Fix.** It saves again each second while there is a problem.
- **Cost.** None.
- **Tests.** `test_a_manager_is_ready_again_once_its_disk_is_back`.
