# A call in an exit handler crashed on an encrypted link

**Found by** a model that tested the clients.

**How it showed.** A C program registered a handler with `atexit`, connected and claimed. The handler's first write died of SIGSEGV. Loopback is not encrypted by
default, so no test saw it.

**Cause.** The first handshake started OpenSSL, which registered its own clean-up, and that ran before the older handler. The write needed a new connection, whose cipher was then looked up through a
freed lock.

**Fix.** The library starts OpenSSL as it is loaded, and tells it not to clean up at exit. It also fetches the cipher once and keeps it, for a program that had started OpenSSL before it loaded the library.

**Cost.** A program that links the library, and wants OpenSSL cleaned up at exit, must call `OPENSSL_cleanup` itself.

**Test.** `test_a_c_programs_exit_handler_may_open_an_encrypted_link_and_fail_a_call`.
