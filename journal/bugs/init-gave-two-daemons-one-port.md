# `init` gave two daemons one port

- **Found by.** A model, testing 0.5.0.
- **How it showed.** Device 20 had the first manager's port for metrics, and device 30 the agent's.
- **Cause.** The range was laid out for 16 devices.
- **Fix.** Devices from 20 on get 7460 and up. Existing files keep their ports.
- **Test.** `tests/commands/test_typed_input.py`.
