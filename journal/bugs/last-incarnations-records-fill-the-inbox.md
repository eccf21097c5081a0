# A fenced incarnation's records filled the inbox

- **Found by** the model that mended hand-overs, by reading.
- **How it showed.** After a reboot they counted against the 256 for 4 s, or 16 s with no manager.
- **Cause.** With nothing on offer, only a cleaner's occasional full check looked at them.
- **Fix.** An agent clears its inbox as soon as it has attached.
- **Cost.** One load for each attach.
- **Test.** `OfferCleaner.ANewIncarnationsAgentEmptiesTheInboxOfTheLastAtOnce`.
