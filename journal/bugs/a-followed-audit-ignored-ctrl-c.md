# A followed audit ignored Ctrl-C for a minute while a device was down

- **Found by** a model that tested the audit's other fix.
- **Cause.** A follower waits 60 s for a device to come back, and did not look at the signal meanwhile. The error also dropped that device's count of violations.
- **Fix.** The wait ends with the signal. At first only the count of violations was kept, and the device was reported as not read, even after hours of following. Now the whole report stands, as incomplete and with the reason.
- **Cost.** An audit that is ended during a device's restart is incomplete, where it used to wait.
- **Test.** `test_an_audit_that_is_told_to_end_does_not_wait_out_a_dead_devices_minute`, and `AuditOfALog.AFollowerReportsWhatItReadBeforeTheLogWentOutOfReach`.
