# `--force=` meant true

- **Found by.** A model, testing 0.5.0.
- **How it showed.** An unset shell variable in `--force=$F` forced a removal.
- **Cause.** CLI11 takes an empty value for the bare flag, and gives an option that needs a value the next word.
- **Fix.** Both programs refuse any option that ends in `=`, before parsing.
- **Test.** `tests/commands/test_typed_input.py`.
