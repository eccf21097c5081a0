# The simulation forgets a block's stamps at a second join

- **Fixed.** It was a fault of the check.
- **How it showed.** Of 200,000 seeds at `097fd1f1`, seed 50631 said that a worker read another holder's data. So the long simulation failed.
- **Cause.** The worker had held that block for 1.8 s, and read what it had written itself. While the read was under way, it released the block and joined the rest of the claim twice. The check kept a released block's stamps through one join only, and then expected zeros.
- **Fix.** A join also keeps the stamps of its parts' own busy parts. The seed has the same trace up to the verdict, and passes. It is among those that once failed.
