# A set was refused just as its room came back

- **Found by** a model that read why `test_an_asker_that_stops_costs_its_holder_no_set` had failed in CI.
- **How it showed.** In a full shared cache whose victim another host was reading, a set now and then failed at once, with 20 s to spare.
- **Cause.** The store recalled the victim's letter and failed for now. The session then asked whether room was awaited, and the store asked the lender's list of wanted loans. If the lender's thread had ended the loan in between, nothing was awaited, and nothing was reserved.
- **Fix.** The store marks what it has recalled, and the mark lasts until its own thread frees the entry. It costs nothing.
- **Test.** `Store.AwaitsTheRoomOfARecalledValueUntilItHasFreedIt` ends the loan between the two calls.
