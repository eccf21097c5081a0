# At a limit on threads, a plug-in's load ran after its submit had raised

- **Found by** a model that tested the clients.
- **How it showed.** The load later overwrote a buffer that the stack had reused.
- **Cause.** `ThreadPoolExecutor.submit` queues the job, and only then starts a thread.
- **Fix.** All threads start in the constructor.
- **Cost.** Four idle threads for LMCache, and eight for vLLM.
- **Test.** `tests/cache/test_plugins.py`, `test_no_submit_needs_a_new_thread`.
