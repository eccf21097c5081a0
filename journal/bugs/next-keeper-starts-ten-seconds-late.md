# The next keeper started 10 s late if the last took a second to end

- **Found by** a model that tested the clients.
- **How it showed.** After SIGTERM during a stall of 1.5 s, gets missed for 9 s more.
- **Cause.** A user ran the keeper's command once. That keeper found the lock held and left, and the user waited for it.
- **Fix.** The command is run again each second.
- **Cost.** None.
- **Test.** `cache_test`, `WithoutKeeper.AKeeperThatMadeWayIsStartedAgainWithinOneWait`.
