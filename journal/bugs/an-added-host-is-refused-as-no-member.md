# A host that had just been added was refused as no member

- **Found by** a model that tested 0.5.0 from outside.
- **How it showed.** `host add` said that the host was a member, and a shared cache that opened just then raised `Unavailable`.
- **Cause.** Devices read `cluster.toml` every 500 ms, and one denial was final for an open.
- **Fix.** An open that every device denies asks once more after 2 s. That also covers an edit by hand, which waiting in the command would not.
- **Cost.** A true refusal takes 2.2 s, and two rejected accesses on each device.
- **Still open.** By reading, if only some devices have followed the edit, the cache opens and does without the others for 2 s.
- **Test.** `test_an_open_outlasts_devices_that_have_yet_to_follow_its_hosts_admission`.
