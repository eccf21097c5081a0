# A device's short stall made a process shun a healthy holder

- **Found by** a model that tested 0.5.0 with default options.
- **How it showed.** After 13 of 40 stalls of 0.15 s, gets missed for another 0.95 s.
- **Cause.** A device that had acknowledged the ask before it stalled counted as prompt, so the silence was put down to the holder.
- **Fix.** Any letter from a holder ends its shunning, also the late answer. The next call takes the connections on which that is due.
- **Attempts.** A probe of the device was rejected: a stall that ends just then answers it before the holder can.
- **Cost.** A holder that is always late costs each get a tenth of the timeout.
- **Test.** `test_a_holder_whose_answer_was_only_held_up_is_not_shunned`.
