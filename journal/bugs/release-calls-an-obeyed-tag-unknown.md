# A release called a tag unknown that its holder had just given back

- **Found by** the case of [released extents](released-extents-fill-the-inbox.md), once in five runs on busy cores, at its 257th hand-over. 0.4.0 has it too.
- **How it showed.** `Fabric.release` raised "has no extent, hand-over or offer with the tag". The holder had been asked, and had released the blocks.
- **Cause.** A worker lists a hand-over only when it is asked for it. That record made the inbox over half full, the worker obeyed, and whoever next made room ended the record before the command had looked.
- **Wrong guess:** that the inbox of 256 was full. It crosses half at every 128th.
- **Fix.** Making room spares one record for each request that stands.
- **Cost.** One more load when an inbox is crowded, and at most one record for each request.
- **Test.** `test_a_release_knows_its_tag_though_room_is_made_in_the_inbox_once_the_holder_has_obeyed`.
