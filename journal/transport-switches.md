# The transport's two switches

Both were timed as [the crowd of plain claims](bulk-beside-claims.md#a-plain-claim) was, in the same three rounds.

| Workers reach the device by | Claim p50, µs | CPU for a call in the device and the workers, µs |
|---|---|---|
| TCP | 40 (39 to 48) | 22 + 65 |
| TCP with `encrypt_loopback` | 64 (61 to 77) | 22 + 79 |
| `transport = "shm"` | 9.8 (8.3 to 9.9) | 26 + 43 |

**`transport = "shm"`** is four times as quick, but a ring needs the worker and the device on one machine. `tenure up` has that, and turns it on. A pool from `tenure init` does not, so there it is off.
Choosing for each worker by whether the socket exists would hide a container's missing mount behind a slower path.

**`encrypt_loopback`** gains no speed. It protects traffic that looks local but is not, as through a tunnel that does not encrypt, and it lets one machine measure what separate ones pay.
It stays off, since true loopback never leaves the kernel. Traffic to any other address is always encrypted.
