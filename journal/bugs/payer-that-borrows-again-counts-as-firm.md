# A worker that paid, and borrowed again, was never asked for room

- **Found by** the narrow simulation, in seed 1889 of `ff5a49d2`.
- **How it showed.** A waiting claim within its share was refused after 3 s, while an obedient listener held 384 of 387 blocks and was asked for none.
- **Cause.** That listener had paid three debts in full, and each time borrowed the idle blocks back within milliseconds. Its debt was reviewed only with records and figures, so it seemed never to pay. It then reported itself firm until its holdings changed, and in a full pool they never did.
- **Fix.** The debt is also reviewed before each loan.
- **Test.** `src/client/worker/back/figures_test.cc`, `AListenerThatPaysAndBorrowsAgainIsNotInDefault`.
