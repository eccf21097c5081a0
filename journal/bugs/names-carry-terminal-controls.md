# Names carried controls to the terminal

- **Found by** a model that tested the guards.
- **How it showed.** U+009B, DEL and U+202E in a worker's name or a tag were printed raw.
- **Cause.** The commands relied on JSON's escapes, which stop at U+001F.
- **Fix.** `log::escape_controls` escapes those and the other marks of direction, in text and in JSON.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_no_name_or_tag_drives_the_terminal`.
