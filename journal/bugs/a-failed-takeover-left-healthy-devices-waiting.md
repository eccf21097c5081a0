# A takeover that could not start one device left the others waiting

- **Found by.** A model, testing 0.5.0.
- **How it showed.** After `up` failed on device 1, claims on device 0 were unavailable.
- **Cause.** Managers were let to confirm the restarted devices only after a failure among agents and managers. After one among devices, neither was ever started.
- **Fix.** After any failure, `up` goes on without the daemons that gave up, until the devices serve. It still starts no manager if a foreign server answers.
- **Still open.** We guessed that this covered every pool, and the test with one manager showed otherwise: a lone manager that restarts must read every device first. Keeping the old managers until the new devices answer would mend that, but changes the order of an upgrade. It was not tried.
- **Test.** `tests/commands/test_half_way.py`.
