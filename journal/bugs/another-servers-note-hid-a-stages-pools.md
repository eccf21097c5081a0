# Another server's note hid a pipeline stage's pages

- **Found by** a model that tested SGLang's plug-in, with stand-ins.
- **How it showed.** Two pipeline servers shared a namespace, and only one had a draft pool. If the other had stored first, its first stage was told that the second had no pages, 6 times of 6.
- **Cause.** A stage merged its pools into one note, and set that again. But a shared set erases no other host's copy, so the old note went on being read.
- **Fix.** Each pool has a note of its own.
- **What is left.** By reading, two servers whose same stage and pool differ in shape still have one key for two notes. That costs look-ups, and never gives wrong bytes.
- **Test.** `test_sglang_finds_a_stages_pools_beside_a_server_that_has_fewer`.
