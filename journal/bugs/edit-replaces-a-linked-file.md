# An edit replaced a linked file, and root without `chown` could not start a pool

- **Found by** a model that checked what the code assumes of `rename` and `lchown`.
- **How it showed.** `host add` turned a linked `cluster.toml` into a plain file, and reset its owner and mode. `up` failed for root with no capabilities in another user's folder.
- **Cause.** A draft was renamed over the path as given, and user 0 was taken to have every right.
- **Fix.** `replace_file` follows links, and keeps the owner, group, mode and access list. It gives a file away only as far as it may. Another user's link is followed only to that user's file, or a folder's owner could have `sudo tenure` overwrite anything.
- **Not chosen.** Writing in place a file that is mounted by itself, since a crash would tear it. The error says to mount the folder.
- **Wrong at first.** The draft was unlinked and made anew. Tests hang a disk with a FIFO in its place, and that no longer hung.
- **Tests.** `tests/commands/test_edited_files.py`.
