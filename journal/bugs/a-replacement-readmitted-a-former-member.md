# `host replace` readmitted a former member, and `host add` went by the file

**Found** by a model that tested 0.6.0. After `host unshare`, an unfinished `host remove` and `host replace`, the host read every shared value again. And where commands had made all hosts members, an added host was none.

**Cause.** A removal moves the head on to its next holder. The replacement wrote that holder beside the old `share_cache = true`, which then seeded it afresh. `host add` looked for `true` in the file.

**Fix.** A replacement that changes the holder commands the last one's membership for it, before it edits the folder. `host add` asks the policy, and goes by the file only for hosts of which that says nothing, as when no device answers.

**Test.** `test_a_replacement_after_an_unfinished_removal_keeps_the_membership_as_it_was` and `test_a_new_host_is_a_member_if_commands_have_made_all_others_so`, in `tests/cache/test_members.py`.
