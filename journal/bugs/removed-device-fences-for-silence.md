# Managers fenced every host on a removed device

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** After `device remove`, each healthy host was fenced there for `silence`, which raises an alert.
- **Cause.** Agents give a device up when the policy removes it, and managers only when their file does.
- **Fix.** Managers fence nobody for silence on a device that the policy removes.
- **Cost.** None.
- **Tests.** `LaggingDevice.ThatWasRemovedFencesNobodyForSilence`.
