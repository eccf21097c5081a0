# A floor above its host's fair share paid for each flood

- **Found by** a tester, on real processes.
- **How it showed.** With a floor of three quarters of the pool on one host, each burst of another namespace on another host cost it 1 to 4% of its values. The losses added up. In a pool of 64 blocks, one burst cost 10 to 33%.
  Also, beside a floor, a flood evicted its own new values while blocks were free and older values stayed.
- **Cause.** The managers knew nothing of floors. Keepers guessed the shares from the reports of ages, and held themselves back. A flood filled the pool before its keeper had read a report, or after its limit had lapsed, and its refused claims had the managers ask the floor's host for blocks.
- **Wrong guess.** That the simulation's 150 clean seeds had settled it. Its floods are slow and steady, so they have no onset.
- **Fix.** A keeper's record says what its floors keep, and the managers [take that from the other shared caches](../../docs/formats/shares.md#floors). Keepers no longer hold back. In a pool of 256 blocks, five bursts by one host or by three cost none of 1,536 values.
- **Test.** `test_a_floor_above_its_hosts_share_outlasts_floods_and_yields_to_a_claim`, and three cases of `WaterLevelTest`.
