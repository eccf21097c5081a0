# A copy of memory that was milliseconds old passed as current

- **Found by** a model that tested the device.
- **How it showed.** The copy was written back after a kill, and 8 held blocks were granted again.
- **Cause.** Neither the log, which is drained every 10 ms, nor a mark, which comes every 250 ms, had seen the time that was lost.
- **Fix.** [Every worker is a witness](../every-worker-is-a-witness.md), and it counts each answer.
- **Cost.** That of [the same fix](restored-device-grants-a-held-block.md).
- **Test.** `LostAnswers` in `copies_test.cc`, whose copy is one request old.
