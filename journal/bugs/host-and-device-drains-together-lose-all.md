# Draining a host and its device together lost every value

- **Found by** a model that tested 0.5.0.
- **How it showed.** All 200 shared values were lost in half of the rounds, and none was offered.
- **Cause.** A keeper heard of its host's drain only from a debt, and blocks on a drained device are never owed. Each move was refused, so it evicted them all.
- **Fix.** While it moves blocks, the keeper reads its quota from the devices. At zero it evicts nothing, and passes its values on.
- **Test.** `test_a_host_whose_only_device_is_drained_too_passes_its_values_on`.
