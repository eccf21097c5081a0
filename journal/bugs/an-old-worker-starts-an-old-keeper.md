# A worker of 0.5.0 starts a keeper of 0.5.0 again

**It is open.** No fix was tried, and it has no test.

- **Found by** a model that tested the upgrade.
- **How it shows.** After the keeper's SIGTERM, the next keeper is of 0.5.0 again, if a user of the cache has its own copy of that package. No value is lost, but a later drain runs the old code.
- **Cause.** A user that finds no keeper starts one from its own package.
- **What avoids it.** Upgrade the cache's users before the SIGTERM.
