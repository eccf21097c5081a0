# A child that was forked just after `connect` hung for good

- **Found by** a model that tested the clients.
- **How it showed.** On an encrypted link, a program connected and then started 16 children. In each of four starts, one of them never came back from its first call.
- **Cause.** `connect` returns before the library's thread has set up its first cipher, which takes some milliseconds. A child that was forked meanwhile inherited the locks of that set-up, and no thread to open them.
- **Fix.** A fork waits while any cipher is set up. Doing the first at load time would cost every command those milliseconds, and leave the later ones' locks.
- **Cost.** One lock for each connection's cipher.
- **Test.** `first_cipher` in `test_binding.py`.
