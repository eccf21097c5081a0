# A blank device beside a silent one cleared a shared namespace

- **Found by** a model that tested the cache after 0.5.0.
- **How it showed.** The only device was paused for 4 s during `device add`, or another came back from a reboot meanwhile. None of 100 shared values hit afterwards.
- **Cause.** A call that heard only of epoch 0 made one from the clock. That was higher than the silent device's, and so replaced it.
- **Fix.** First epochs lie below all others and fall with time, so the older one wins. Making none until all devices answer would stop every new namespace for as long as one is down.
- **Cost.** What is set while no device with the epoch answers is lost when one returns.
- **Test.** `test_a_blank_device_beside_a_silent_one_clears_nothing`.
