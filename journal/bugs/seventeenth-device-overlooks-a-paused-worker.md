# The 17th device overlooked a paused worker

- **How it showed.** A worker of 0.4.0 was paused while all 16 devices restarted. `tenure device add` then added a 17th, and the worker woke to devices that refused it.
- **Cause.** The command looked for old programs among the devices' connections, and that worker had none.
- **Fix.** It also goes by the version in each live slot's label, which lasts as long as the worker's claims. Agents of both releases write it.
- **Other option.** The agent could put the library's features into the label. One of 0.4.0 would not, so new workers would pass for old until they joined again.
- **Test.** `test_a_pool_does_not_outgrow_an_old_worker_that_was_paused_while_its_devices_restarted`.
