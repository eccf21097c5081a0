# A small claim was refused beside blocks that only it could use

- **Found by** a model that tested the shares. 0.5.0 has it too.
- **How it showed.** 30 of 32 devices have 116 free blocks each, and a cache claims 120 at a time. A host whose last grant was of 140 was refused 10 as `full`, with 43% of the pool free.
- **Cause.** That host is past its share, so it can only borrow. A borrower left the cache's claim or want free on every device, even where the cache could never have a claim.
- **Fix.** The managers mark each device that has only firm blocks, and too few free ones for anybody for whom room is kept. Those lend to all, with no margin. Nobody pays a debt there, so no room that was made for another is lent away.
- **Wrong guess.** `count_waste` was blamed, since it judges a quiet worker by its last grant, and a refusal was to lower that size. A trace showed the refusal with no waste at all: the size was 10 already, and the cache's want of 4,000 blocks was what was kept.
- **Not chosen.** A larger share for the small claimer. It could spend that on any device, so also on the room that is being gathered.
- **Cost.** The marks use a field of the figures that was 0 unless a quota limits the share. A worker of 0.5.0 adds those bits to the devices that count, which have them already, and so is refused as before.
- **Test.** `FairShares.ASmallClaimGetsBlocksThatAreTooFewForAnyUsualOne`.
