# `quota` and `silence` gave wrong answers as complete

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** The list left out a device with no mark. Before the managers had reached new memory, they showed no quota and the default silence.
- **Cause.** They made up a complete outcome, and were content with any device that answered.
- **Fix.** They need a device that has the policy. The list names the devices that it lacks, and exits with 1.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_the_list_of_quotas_says_which_device_it_lacks` and `test_a_pool_that_awaits_its_policy_is_not_said_to_have_none`.
