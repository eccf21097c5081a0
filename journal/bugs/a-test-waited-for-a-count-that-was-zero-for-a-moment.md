# A test waited for a count that was zero for only a moment

`test_only_what_an_heir_still_holds_counts_as_passed_on[fenced]` failed once in CI, under AddressSanitizer. It fenced an heir, and waited for that one's cache to be empty.

**The cause.** The fence gave the heir room, so the leaving host passed two more values on at once. The count went from 2 to 0 to 2 within some tenths of a second, and the test had not looked.
A sleep of 3 s after the fence made it fail every time. It now waits for the heir's own value to go, which is for good. The product was right.

**Looking for others.** Seeded stalls of up to 150 ms had not shown it, and a further round on the release's 38 changed files of tests showed nothing.
Making `wait_until` sleep for 0.8 s before its first look did: of 893 tests it failed this one and its neighbour, which had the same line, and no other.

**That fix was wrong, and the test had a second race.** It failed again under ThreadSanitizer, with one value counted as dropped for want of room. Sweeping a sleep before the test's last set showed both:

| Race | Failed | Now |
|---|---|---|
| `exists` was false before the keeper had noticed the fence, so its lost values still used up its capacity | 3 of 60 | It waits for the keeper's log |
| Its set of five bytes came between the heir's promise and the parcel, and took the heir past its capacity of two blocks. A capacity of 4 KiB more changed nothing, since it is rounded down to blocks | 2 of 75 | It sets in another namespace |

The drain's counts were true each time, and the assertions are the same. 200 runs of the sweep pass.

**Stalls then showed two more,** in about one run of 30.

- A restarted keeper knows of no capacity until its user is back, and took the other values meanwhile. That is as designed, so the tests hold it with a quota for that time.
- **The product miscounted.** A drain reported one value passed on and two lost, where two were on other hosts. By reading, the giver wrote an heir's values off by a census from while that heir was off the roll, after it had come back and taken another.
  A census now counts only if it began after the last receipt. Under ThreadSanitizer with stalls, 4 of 248 runs had failed, and none of 384 did afterwards. No test forces that order.
