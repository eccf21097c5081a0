# A device's sessions lacked every feature from 16 on

- **Found by** the first code that asked for one, before any release had it.
- **Cause.** The device put its own offer into the handshake as it concluded, which is after the admission has read what both sides offer.
- **Fix.** It does so once the client's proof holds.
- **Test.** `Handshake.ALinkHasWhatBothSidesOfferAndFrom16OnOnlyIfBothAreWide`.
