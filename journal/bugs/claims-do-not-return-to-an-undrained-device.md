# Claims did not return to their favoured device after its drain

- **Found by** a model that tested keepers that one device refuses.
- **How it showed.** Shared sets went on failing after a drain and an undrain.
- **Cause.** A draining device shows no free blocks, so it counted as cramped, and a cramped favourite was never asked for a newer count.
- **Fix.** Its count is refreshed first.
- **Cost.** One small load a second while that device is full.
- **Test.** `src/client/worker/back/figures_test.cc`, `ClaimsReturnToTheFavouredDeviceAfterItsDrain`.
