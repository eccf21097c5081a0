# A keeper outlived the socket or the head that it was started for

- **Found by** two models, which tested the cache and the operator's tools.
- **How it showed.** After a host's `socket` was changed it had two keepers, and deleted keys came back when a device restarted. After a machine was given another head, every set there failed, with `health` clean.
- **Cause.** A keeper with values, or one that shares, never ends by itself. With a new socket the old one went on answering other hosts. With a new head it kept the socket's lock, though the agent refused it.
- **Fix.** The agent removes the former keeper's index, on which a keeper of any version ends: when a keeper joins at a new socket, or when another head's keeper is in the way of a user.
- **Not chosen.** Ending it as soon as the agent starts would let a mistaken edit that is undone at once cost the cache.
- **Cost.** The former keeper's values are lost. No user of the new socket or head could reach its private ones. A program that has the old socket open must be restarted.
- **A first version** spared a former socket at which anybody listened. A tester gave it to another head, and had two keepers again.
- **Test.** `test_a_host_whose_socket_has_moved_has_only_its_new_keeper` and `test_the_keeper_of_a_sockets_former_head_makes_way`.
