# `True` was told to add quotes

- **Found by.** A model, testing 0.5.0.
- **How it showed.** The advice led to a second refusal.
- **Cause.** Every bare word got the same advice.
- **Fix.** Words that look like booleans are told the spelling.
- **Test.** `tests/commands/test_typed_input.py`.
