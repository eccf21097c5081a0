# No keeper followed a stopped one, or came after a reboot

- **Who.** Found by a model that tested 0.6.0. The second was known.
- **How it showed.** After the upgrade's SIGTERM, a host with no open cache had no keeper, and lost its values a minute later. In a rolling reboot, hosts that were back could not inherit until a server had opened a shared cache.
- **Cause.** Only a user asked for a keeper, and only a shared cache made it listen.
- **Fix.** The agent starts one 5 s after the last has left values, offers or a drain, and once a member has rebooted. A service's keeper listens from its start if its file says that the host is a member.
- **Tests.** `test_a_keeper_that_is_stopped_in_order_is_followed_though_nobody_asks` and `test_a_member_inherits_after_a_reboot_though_nobody_has_opened_its_cache`.
- **Cost.** A member has a keeper after a reboot even if it uses no cache. One that has never had a keeper or a reboot is still no heir: starting one for every member would have every agent poll its membership.
