# A failed `mmap` ends the process

**Found by** a model that followed the other testers' leads, once, under `RLIMIT_AS`. **It is open.**

**Cause.** A worker maps memory for its holdings and for each device's bitmap. It does so inside a coroutine or on the library's thread, where nothing can catch the exception.

**Why no fix was made.** Those two could be caught. But under the same limit `operator new` fails next, at any point between a CAS and its record, and a worker that carried on from there could leak blocks or grant them twice. One that ends has
its blocks swept within a second. This is from reading the code: no fix was tried.
