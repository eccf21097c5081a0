# Slow hosts made an idle device busy

Found by the independent check. Three to six hosts on links of 100 Mbit/s missed their timeouts. The device then refused 57 to 87% of a healthy host's accesses of 32 MiB, which take 10 to 40 ms and had 1 s.

**Cause.** A device knows its pace only from what moves. That had faded to what the slow links carried, and the healthy host, being refused, could not raise it. One or two slow hosts were allowed for, and the test had one.

**Fix.** A host that has alone moved over twice as fast as all the others lately do, and has missed nothing since, is not bound by their misses. The script then had 0 refusals in 69 accesses, beside three slow hosts and beside six.

**Rejected on paper:**

- Remembering the best pace for longer. The asker is charged its own size for each slow host, so it would still be refused.
- Exempting every host that has nothing under way. In a real overload each of 64 hosts would then miss once in 6 s, which is about a tenth of the goodput.

**A newcomer** that had booked nothing for 6 s had no such record, and was refused until one access got through. The device now lets the first access of one such host through in each 250 ms, which gives it a record.
In a real overload that admits at most four more accesses a second, and they count in the backlog. A first try gave those turns to any host with no miss of its own, and the test's newcomer was still refused.
`ManyHostsThatAreSlowByThemselvesGetNoNewcomerRefused` is the test.

**Further newcomers** within the 250 ms were still refused, and so was a host whose first access had been too short to show its pace. That was known from reading, and the test's model of a device then showed both: of 16 hosts that came at once, 15 were refused.
Up to eight unused turns are now saved, and a host counts as untried for an access over twice as long as any that it has booked. The rate of trials is the same.
With 1,000 hosts that seldom ask, at twice the device's pace, the goodput stays at 96%, with 20 misses in 10 s. 64 newcomers at once leave an overload 98%.
A tenth newcomer at the same instant can be refused, but nine more hosts then have accesses under way, and no miss has shown whether the device can bear them.
The tests are `NorSeveralNewcomersNorOneThatBeganWithAShortAccess` and `ACrowdOfNewcomersDoesNotSpoilAnOverloadsGoodput`. `ExpectedToFailNorATenthNewcomerAtOneInstant` shows the refusal that remains. It can come sooner, since slow hosts use turns too.
