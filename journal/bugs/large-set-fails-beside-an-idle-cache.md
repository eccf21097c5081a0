# A large set failed while another host was making room for it

- **Found by** a model that tested 0.5.0.
- **How it showed.** A set of 640 MiB, half its host's share, failed after 0.5 s, and the other host had lost values for nothing.
- **Cause.** The wait ended at half the timeout though blocks were arriving, and the keeper released the empty ones four times a second.
- **Fix.** The user asks again for as long as each wait has gained blocks, and the keeper holds them meanwhile. Five such sets of five succeeded, in 0.6 to 1.1 s. At first the other host gave up [twice what was needed](a-large-set-has-twice-its-room-made.md).
- **Test.** `test_a_large_set_waits_for_as_long_as_blocks_keep_coming`.
