# A scrape on a hung disk stopped the probes

- **Found by.** A model, testing 0.5.0.
- **How it showed.** After one request for `/metrics`, a manager or device answered no HTTP.
- **Cause.** The one web thread read `cluster.toml`, the key or the log.
- **Fix.** A side thread reads them, and after a second the last value is used.
- **Cost.** One idle thread in each. A manager parses its file for each scrape.
- **Still open.** `up` restarts nothing while the folder hangs. It also opens outputs and writes its pids there, so one side thread for reading would not do.
- **Test.** `tests/commands/test_hung_folder.py`, for the manager. It hangs the file with a lease, which cannot be taken on a log that is open.
