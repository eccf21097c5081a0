# Two servers with one name both served, and `device move` exited with 0

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** A spare ran a copied folder that still had the old `address`. It served before any move, the move stopped nothing, and two hosts wrote the same block numbers. A spare also served beside a server of 0.4.0, which has no name, and beside one that had restarted with the spare's address in its file.
- **Cause.** A name is the hash of the address in the server's own file. The move took a spare that was named already for proof that it had nothing to do.
- **Fix.** Memory keeps its name until a manager reaches it at its new address. Managers do not confirm a waiting server while other memory serves at a former address, nor new memory that bears a former address's name. `move` refuses two memories with one name, and always checks that the old server has stopped, even if the name needs no change.
- **Not chosen, or guessed wrong.** Naming the memory in the policy would make every reboot need a move. Demanding that a name match the address that was dialled would stop pools whose machines reach a device under different names.
- **Cost.** After a manager starts, it confirms no device until it has tried that device's former addresses: up to a second for each that drops packets.
- **Tests.** `FormerMemory.KeepsOutASpare*`, `ThatRestartsWith*`, `ThatServesUnder*` and `ThatWasForcedOut*`.
