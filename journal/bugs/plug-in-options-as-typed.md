# A mistyped option of a plug-in is ignored, or fails without its name

- **Found by** a model that typed options as people do.
- **How it showed.** Under SGLang, `capacity_gb` left the cache with no limit, and `"interface_v1": "0"` meant 1. `"timeout": "2"` raised a `TypeError` about `<`.
- **Cause.** Each plug-in picked out and used its options by itself.
- **Fix.** One module reads every option, with the commands' parsers for sizes and times. Unknown names are refused. SGLang's config also holds SGLang's options, which a later version may add to, so there only a name that resembles one of ours is refused, and any other gets a warning.
- **Cost.** A server with a misspelt option no longer starts.
- **Test.** `tests/cache/test_plugins.py`, `test_options_may_be_typed_as_for_the_commands` and the next three.
