# A link that this side could not start was laid to the device

- **Found by** a model that checked what the code assumes of OpenSSL.
- **How it showed.** With FIPS algorithms only, workers, agents and commands said that a healthy device does not answer. So they did for a name that does not resolve, or a refused socket.
- **Cause.** The dialler dropped the text of every exception.
- **Fix.** It notes the cause for that address, until a dial there ends otherwise. The words for a broken link come from that note. An agent passes its own to its workers, which get no credential and so never dial. This replaces a probe for free descriptors.
- **Not chosen.** A status of its own: many places retry only on `kBroken`, and would have taken a passing lack of descriptors for a refusal.
- **Wrong at first.** A note ends with its loop, and `check` and `who` printed after theirs had gone.
- **Limit.** If one device cannot be dialled and another is silent, a message about the second may give the first one's cause, with its address. `health` tells them apart.
- **Tests.** `tests/commands/test_own_side_failures.py`.
