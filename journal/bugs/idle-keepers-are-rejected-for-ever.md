# Idle keepers had an access rejected every 2 s

- **Found by** models that tested the connectors and the operator's tools of 0.5.0.
- **How it showed.** After a ban, or one refused open with a `capacity`, the alert for rejected accesses would never end.
- **Cause.** A banned keeper went on dialling with its last credential. And a cache states its capacity before it knows whether its host is a member, which made the keeper begin to listen.
- **Fix.** A fenced connection is dialled again only with a new tenancy. Stating a capacity starts nothing.
- **Attempts.** Dialling only while the grant has a credential changed nothing.
- **Still open.** A keeper whose host was a member and no longer is tries every 2 s once it has lost its connection, until it is restarted. It has no other way to learn that it is a member again. That has an expected failure.
- **Test.** `test_a_banned_hosts_idle_keeper_stops_trying`, `test_a_refused_open_does_not_make_the_keeper_listen`.
