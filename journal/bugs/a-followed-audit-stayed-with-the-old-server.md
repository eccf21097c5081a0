# A followed audit stayed with a moved device's old server, and passed

- **Found by** a model that followed the runbook.
- **How it showed.** After `device move`, `audit --follow` said that the promises held. It had read none of the new server's records.
- **Cause.** It asked whether its server was the pool's at the start, and again only if the answer had been no.
- **Fix.** It asks once, at the end, and asks the server that it has read. After a move it reports itself incomplete, as it did if the old server had stopped.
- **Cost.** None.
- **Test.** `tests/policy/test_audit_in_a_move.py`.
