# With a capacity, a value that the device has no memory for evicts and then fails

- **Found by** a model that tested the clients.
- **How it showed.** With a budget of 256 MiB and a capacity of 300 MiB, a set of 280 MiB failed, and 180 of 200 values were gone.
- **Cause.** Claims need no memory, so the keeper grows to the capacity and evicts for it. Only the store shows that the memory is lacking.
- **Not fixed.** A worker cannot ask for a device's budget. Evicting only after the store would let a namespace pass its capacity by a whole value. A capacity within the devices' budgets avoids it.
