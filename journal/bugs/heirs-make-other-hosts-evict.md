# An heir's claims made other hosts evict

- **Found by** a model that tested the new hand-over.
- **How it showed.** A third host lost a third of its hot values in a drain for which there was room. With three heirs, up to 120 values were lost that counted as passed on.
- **Cause.** The second copies filled the pool. An heir's refused claim was an ordinary one, so the managers asked whoever was above its share, another heir included.
- **Fix.** Claims for inherited values state no demand. The holder makes way instead, so it may drop a few values for which another host would have yielded.
- **Still open.** A hot value that makes way can evict a colder one that counts as passed on: 7 of 1,481 in one drain of three. Offering it as no newer than those made the count true, but lost 31 hot values instead of 10 in another trial, and was taken back.
- **Test.** `test_a_drains_second_copies_cost_a_third_host_nothing`.
