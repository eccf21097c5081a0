# Faults of the commands that are left open

Found by a model that read the journal. None has a script, and none was fixed.

- **While a manager of 0.2.0 runs, a drain, a removal or a rotation is unsafe.** A pool goes from one release to the next, so the commands of 0.4.0 should never meet one, and no code was added for it.

**Closed since:** managers of 0.3.0 or earlier are no longer supported.
