# `events` omits a loss of memory if the device's log was lost too

- **Found by** a model that compared the manual with the code.
- **How it showed.** A device came back with neither memory nor log. `events --since 10m` printed nothing and exited with 0, while the managers' metric counted one loss.
- **Cause.** The device writes that event when it finds another memory's id in its log. With no log it is like a device that has just been added.
- **Still open,** with no attempt yet. The policy names a server for each device that has had one, so a manager could tell new memory that it is not the first.
- **Test.** `test_a_loss_of_memory_is_an_event_though_the_log_was_lost_too` is expected to fail.
