# Values that were inherited while a device was away kept their room after a clear

- **Found by** a model that tested the wiping of cleared values.
- **How it showed.** A host was drained while an empty device was stopped. 20 s after a later clear, its heir still held all 50 values, and its workers could load them by address. Gets missed, as they should.
- **Cause.** An heir dates a value by the namespace's present epoch, which it knows only if every device answers. A value with no date is never taken for cleared.
- **Fix.** An offer ends with the highest epoch of the holder's values, which the heir uses if it cannot read its own. A date that is too late erases nothing wrongly. Heirs of 0.5.0 pass over those 8 bytes.
- **Not chosen.** The devices that do answer may be behind, and a date that is too early would erase a live value. Dating the values once all devices are back misses a clear that comes at once, and needs a list that a restart loses.
- **Cost.** One more pass over the index as a drain begins. Values get no date if the holder has any value that a program of 0.5.0 set.
- **Test.** `test_a_cleared_value_goes_though_it_was_inherited_while_a_device_was_away`.
- **Left open in 0.5.1.** The number is one for all namespaces. The first guess was that it is at most 4.3 s ahead of the clock, but each clear adds up to 4.3 s to the last epoch, so a namespace that is cleared often runs ahead without bound. After 100 clears of one, a model found another's 50 inherited values still there 20 s after their clear. They stay until a clear's epoch passes that number. Gets miss. An epoch for each namespace of an offer should mend it, and was not attempted. `test_it_goes_though_another_namespace_was_cleared_often` shows it.
- **Fixed since.** [A clear asks every keeper](../clear-by-asking.md), so values need no date.
