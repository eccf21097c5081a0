# An idle reserve refilled after its 5 s (open)

- **Found by** the long history at the brim with reserves over TCP, seed 65, in one of two runs at `d55f788e`. Nothing was stalled.
- **How it showed.** `idle-reserves-empty` failed. A worker's last take was refused. Its reserve was empty 1.2 s later, had 4 blocks at 5.8 s and 20 at 6.5 s, and was empty again at 7.5 s.
- **Cause.** Not traced. It was not tried on earlier code either.
- **Attempts.** None, and no test forces it.
