# Idle connections kept their buffer loans

Found by a model that tested the device.

**How it showed.** 576 workers that wrote 256 KiB strictly in turn got 524 writes a second, where 448 got 5,328. Four workers of one host that took turns at loads of 8 MiB got 4 to 7 a second.

**Cause.** A connection kept its loan after its reply had left, until its lane's review every 500 ms. So finished transfers held the whole budget.

**Fix.** When a loan first has to wait, the budget tells every lane, and each gives back the loans that are not in use. For as long as any waits, a connection gives its loan
back as its reply leaves. A loan is still kept while nobody waits, because returning it after each piece would put a lock and an allocation into every transfer.

**Cost.** With over 500 writers, about one large request in 500 waits for the lanes to wake.

**Test.** `LimitsTest.AnIdleConnectionsLoanGoesToOneThatWaits`, in which the review never comes.
