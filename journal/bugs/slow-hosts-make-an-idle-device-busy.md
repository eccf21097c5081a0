# Slow hosts made an idle device busy

Found by the independent check. Three to six hosts on links of 100 Mbit/s missed their timeouts. The device then refused 57 to 87% of a healthy host's accesses of 32 MiB, which take 10 to 40 ms and had 1 s.

**Cause.** A device knows its pace only from what moves. That had faded to what the slow links carried, and the healthy host, being refused, could not raise it. One or two slow hosts were allowed for, and the test had one.

**Fix.** A host that has alone moved over twice as fast as all the others lately do, and has missed nothing since, is not bound by their misses. The script then had 0 refusals in 69 accesses, beside three slow hosts and beside six.

**Rejected on paper:**

- Remembering the best pace for longer. The asker is charged its own size for each slow host, so it would still be refused.
- Exempting every host that has nothing under way. In a real overload each of 64 hosts would then miss once in 6 s, which is about a tenth of the goodput.

**A newcomer** that had booked nothing for 6 s had no such record, and was refused until one access got through. The device now lets the first access of one such host through in each 250 ms, which gives it a record.
In a real overload that admits at most four more accesses a second, and they count in the backlog. A first try gave those turns to any host with no miss of its own, and the test's newcomer was still refused.
`ManyHostsThatAreSlowByThemselvesGetNoNewcomerRefused` is the test. A second newcomer within the 250 ms is still refused, and so is a host whose first access was too short to show its pace.
