# A machine's folder lost its memory when it was moved

- **Found by** a model that tested the operator's commands.
- **How it showed.** A device whose folder was moved and linked back came up empty, and its old memory stayed in `/dev/shm`.
- **Cause.** The runtime folder's name is a hash of the real path, and only `up` wrote the notes that tie the two.
- **Fix.** Every daemon writes them.
- **Cost.** None. A daemon that cannot write to its folder starts without the notes.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_machines_folder_keeps_its_memory_when_it_is_moved_and_linked_back`.
