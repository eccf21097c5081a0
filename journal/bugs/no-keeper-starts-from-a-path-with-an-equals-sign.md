# No keeper started from a path with an equals sign

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** With Python in a folder such as `lr=0.1/`, every set failed.
- **Cause.** The keeper ran under `env`, which took the interpreter's path for an assignment. A colon would have split `PYTHONPATH` likewise.
- **Fix.** The interpreter is run directly, with the package's path as an argument.
- **Cost.** The keeper inherits its user's `PYTHONPATH`.
- **Test.** `tests/cache/test_keeper_start.py`.
