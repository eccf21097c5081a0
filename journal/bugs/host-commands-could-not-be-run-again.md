# `host add`, `replace` and `remove` hid what they had done, and refused to run again

- **Found by.** A model, testing 0.5.0.
- **How it showed.** With most managers away, `remove` left a host drained and `replace` revoked a key, and both said that no device had the change. The rerun that they asked for exited with 2, and a removed host claimed again after a reboot.
- **Cause.** The folder was edited after the first step, whatever its outcome. A later step's error then read as the whole command's.
- **Fix.** The folder is edited last, once each step is saved. An error says what has acted, and `health` lists a removal that stopped after its drain.
- **Cost.** With too few managers, `replace` no longer gives out a new key.
- **Not chosen.** Refusing beforehand if managers seem away. They can go just afterwards, so the same recovery is needed anyway.
- **Test.** `tests/commands/test_half_way.py`.
