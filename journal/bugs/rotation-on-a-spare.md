# A key rotation before a move left the old keys in use

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** `keys rotate` rotated the empty, unnamed spare and exited with 0. The server with the claims kept the old keys.
- **Cause.** Any server that answered passed for the device.
- **Fix.** The command stops at an unnamed server, and names `device move`.
- **Cost.** None.
- **Tests.** `test_a_rotation_does_not_begin_on_the_spare`.
