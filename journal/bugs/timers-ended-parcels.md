# Timers ended parcels whose giver and heir both lived

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** An heir that was paused for 70 s lost a quarter of a host. Across 20 ms, a drain of 3 million values lost all, and exited with 0. Across 100 ms, 500,000 values that had arrived counted as dropped. An accept of over 8 s lost its parcel, and an absent offer was sought for up to 31 s.
- **Cause.** Offers lasted for 60 s, the giver waited 65 s for a receipt, and the heir doubled a timeout for its accept.
- **Fix.** Offers last for a day, and a given parcel ends only by its receipt, a fence, or its heir's absence from the pool. `OfferSearch` makes one long accept, and ends it once the devices have answered 30 readings. See [the design](../parcels-without-timers.md).
- **Tests.** `test_a_parcel_waits_for_an_heir_that_is_paused_for_longer_than_an_offer_usually_lasts`, which is long, and `test_an_heir_on_a_slow_link_gets_every_value`.
- **Cost.** Heirs must now release the offers of a dead giver themselves.
