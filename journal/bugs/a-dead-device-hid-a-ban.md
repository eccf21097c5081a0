# A dead device hid a ban from workers

- **Found by** a model that checked the library's promises.
- **How it showed.** While device 0 was down, a banned host's claims and connects waited out their timeout and blamed the device.
- **Cause.** A worker's obstacle was that of the first device that had any.
- **Fix.** A ban on any device outranks the others.
- **Cost.** None.
- **Test.** `OneDeviceBehind.ABanThatOnlyTheLastDeviceHasToldOfEndsAClaimAtOnce`.
