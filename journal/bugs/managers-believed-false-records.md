# Managers believed false records and wishes

- **Found by** a model, as tester of 0.6.0, with a client of its own.
- **How it showed.** A host with a quota of 8 blocks recorded 1,000, and two caches fell from 1,020 values to 0. A false refused hand-over, or a wish for a run in another's name, also cost other hosts their values.
- **Cause.** Records were checked against the devices' counts only while blocks were on offer, and hand-overs and wishes never.
- **Fix.** What all records exceed the granted blocks by comes off those that exceed their hosts' counts. A refused hand-over counts only if its giver holds that much. The device writes the sender's head into a wish. Loading every host's counts with the records would be exact, but is 8 KiB from each device in each round at 64 hosts.
- **Test.** `WaterLevelTest.AFalseCountCostsNobodyABlock`, `NorDoesAnOfferOfMoreThanItsGiverHas`, and `Wish.BearsTheNameOfItsSender`.
- **Cost.** A growing worker can be understated by one poll.
