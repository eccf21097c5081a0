# Two servers for one device both granted its block numbers

- **Found by** a model that tested the device.
- **How it showed.** A device was started on a spare machine while the old one ran, and one host kept the old address. Two hosts held the same numbers, on different memory. A ban did not reach the old server, and `health` was clean.
- **Cause.** Nothing tied a device's index to one memory. To the old server, managers that have left it look like managers that are dead, and claims must then go on.
- **Fix.** Each manager remembers, on its disk, the addresses that it has used for each device, and keeps asking the former ones. While one of them serves, the new memory is not admitted, so a ban exits with 1, `health` names both addresses, and a wrong address costs no claim. If both serve, as when the old one was out of reach at first, [the one at the earlier address](wrong-server-of-two-is-shut.md) is shut and its hosts are fenced.
- **Not chosen.** Always ending the old server's claims would let a mistyped address destroy them. Naming each device's memory in the policy would not help a pool of one device, and would not say where to look.
- **Cost.** A replacement at a new address waits until the old server is stopped, and 5 s more if both ran. If the old address drops packets, it waits for one dial to time out. Each manager dials up to four former addresses of a device twice a second, until something else answers there.
- **What is left.** An old server that a host can reach, while no manager that knows both addresses does. One that comes back within reach serves for up to a second more.
- **Why no fix can exist.** Take a pool of one device, and compare two runs. In one, every manager dies. In the other, every manager is given the spare's address. The old server and the host that keeps its address get the same
  messages in both, and in the first they must go on granting claims. So they do in the second. Only a spare that never serves until the old server has agreed would prevent that, and then a dead machine could not be replaced.
  The spare's side is as blind: to it and to managers that cannot reach the old server, a machine that is cut off looks like one that is dead. More devices do not help, since the old server and its host may be cut off from those too.
  A lease from the managers would end the first run's claims, and so would taking the word of any host that says that the device has moved.
- **Tests.** `tests/policy/test_two_servers.py`. `no_manager_can_find` is expected to fail.
- **Narrowed since,** by [a quorum of managers](../quorum.md). The policy names each device's server, and a spare serves only after `tenure device move` has stopped the old one. Ranks are gone. The fault remains after `--force`, for which `forced_out` is expected to fail, and for two servers at one address. `Quorum.ExpectedToFail*` show that, and a device that was removed by force.
- **Looked at again for 0.5.0's forced move.** The two runs above still look alike to the old server, so nothing was built. A lease that only *new* claims need would still make claims need a manager. A lease from the other devices fails a pool of one, and lets a dead device stop a live one. Refusing `--force` until every host has left the old server needs a dead host's word. Giving the spare fresh block numbers does end the double holding, and is what `device add` with `device remove --force` already does.
- **The proof covered less than was claimed.** It needs the old server and its hosts to be cut off from everybody who knows of the move. It also dismissed a host's word, but a host need only carry another's. Three cases lay outside it, and are fixed:

  | Case | Fix |
  |---|---|
  | A host of the old server reaches another device | Devices seal each move with the root key, and agents carry that (`MoveCourier`, `MoveNewsDesk`). The old server checks the seal, stops, and fences its hosts |
  | A host that was given the new address can still reach the old | Its agent takes the news there too |
  | A device that was removed by force comes back within the managers' reach | They had stopped dialling it. They now go on until it has the policy |

- **Found on the way.** A manager noted a server's address only between two looks at the former ones, so it could admit a server and never note it. `test_a_device_can_return_to_a_server_that_was_shut` showed that once the first move took effect sooner. It now notes the address at the first answer.
- **Not chosen for those.** An agent that just leaves the old server would let it serve the other hosts. Agents that tell managers of former addresses would let a host choose what managers dial. Devices that ask each other would need routes that no pool has had to provide.
- **Their cost.** One small request from each agent to each device every 5 s, and at most four a second at a device. The old server serves on for up to that interval. One of 0.5.0 does not understand the news.
- **What is left** is just what the proof covers: an old server that nobody reaches who has heard of the move or removal (`nobody_who_reaches_it`, `StaysOutOfReach`). Two servers at one address are the same two runs, with the managers taking the second for the first after a reboot.
- **Closed in 0.6.0,** for a server at another address: [it is a new device](../a-replacement-is-a-new-device.md), and the couriers are gone.
