# A release listener was called after it had been stopped

**Found by** a model that tested the clients.

**How it showed.** Two requests stood. While the listener handled the first, another thread stopped it. It was then called for the second, with a context that the program might have freed.

**Cause.** Each queued callback was bound to the listener of the moment at which it was queued.

**Fix.** The callback looks the listener up when it runs, so a replacement hears what its predecessor did not. Stopping or replacing one waits for it if it is running, unless a callback does so.

**Cost.** A program must not stop a listener while it holds a lock that the listener takes.

**Test.** `Library.AListenerThatWasStoppedIsNeitherRunningNorCalledAgain`.
