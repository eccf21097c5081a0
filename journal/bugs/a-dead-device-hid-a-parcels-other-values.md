# A dead device hid a parcel's values on the other devices

- **Who.** Found by a model that tested [parcels without timers](../parcels-without-timers.md).
- **How it showed.** A device died while a parcel was on its way. A quarter of the host's values, on the healthy device, missed until it was back.
- **Cause.** A parcel joined lots of different devices, and is adopted only whole.
- **Fix.** It joins only lots that lie on the same devices.
- **Test.** `Giving.KeepsAParcelToTheDevicesOfItsFirstLot`.
- **Left.** Values that chain blocks of two devices together still make one lot, and all of it waits.
