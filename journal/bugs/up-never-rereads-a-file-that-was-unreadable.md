# `up` never read again a `cluster.toml` that it had failed to load

- **Found by** a model that tested the operator's tools.
- **How it showed.** Root installed the file with mode 0600 and mended that with `chown`. Every later restart was from the stand-in, so `ban` and `keys rotate` failed.
- **Cause.** `up` went by the file's time and size, and noted them before it had loaded it.
- **Fix.** It goes by the text, as the daemons do, and notes that only once the file is adopted. After any failure it tries again twice a second.
- **Cost.** It reads the file 50 times a second, and notices a mended file up to 0.5 s later.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_reads_its_configuration_again_although_its_time_and_size_are_the_same`.
