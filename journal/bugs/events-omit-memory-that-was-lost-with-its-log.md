# `events` omitted a loss of memory if the device's log was lost too

- **Found by** a model that compared the manual with the code.
- **How it showed.** A device came back with neither memory nor log. `events --since 10m` printed nothing and exited with 0, while the managers' metric counted one loss.
- **Cause.** The device writes that event when it finds another memory's id in its log. With no log it is like a device that has just been added.
- **Fix.** The policy names a server for each device that has had one. New memory that finds such a name as it catches up is not the first. If its log began with it, the device repeats that log's first break among the events, where every reader takes a second one for a loss.
- **Not chosen.** A new kind of record, which readers of 0.5.0 would not know. A break in all three rings: it would have to carry the time of the catching up, which can be long after the loss, and the audit would start over there. Looking in the traffic for the manager's CAS of the name: that ring soon wraps.
- **Cost.** A device that is moved without its log now shows `memory-lost` too, as one that is moved with it does. The event is still lost if the server is killed in the milliseconds between catching up and writing it.
- **Test.** `test_a_loss_of_memory_is_an_event_though_the_log_was_lost_too`.
