# A takeover that could not start one device left the others waiting

- **Found by.** A model, testing 0.5.0.
- **How it showed.** After `up` failed on device 1, claims on device 0 were unavailable.
- **Cause.** Managers were let to confirm the restarted devices only after a failure among agents and managers. After one among devices, neither was ever started.
- **Fix.** After any failure, `up` goes on without the daemons that gave up, until the devices serve. It still starts no manager if a foreign server answers.
- **With one manager.** We guessed that this covered every pool, but a lone manager that restarts must read every device first. So a takeover now restarts the devices while the old managers and agents run on, as a rolling upgrade does, and leaves those running if a device fails.
- **With a stopped agent too.** The managers still stopped first, or they would have fenced its host, and a lone one then waited for every device. Now they run on, and the missing agent is started before the devices, while no poll counts. If it cannot start, the managers stop as before. The first try also started agents whose predecessors still ran, and so lost track of those.
- **That broke** every restart after a takeover that followed a removal, as a model found. The removed daemon stayed in the list of pids, so the folder never counted as usable. It is now dropped.
- **Test.** `tests/commands/test_half_way.py`.
