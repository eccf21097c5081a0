# Small faults that a newcomer met

Models found them, by following the manual and by comparing the code with what it builds on.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No build with intel-ipsec-mb 2.0 | It dropped `init_mb_mgr_avx` | Processors with AVX alone get the SSE code, as they do inside the library from 1.4 on | `test_packaging.py` |
| Nor with 3.0, which showed when the first fix was tried on the real headers | It hides the manager's fields | The library's macros | Compiled once against the headers of 2.0 and 3.0.1. Neither was linked or run |
| `make wheel` installed Chromium and Prometheus | The Makefile took it for a goal that tests | It is listed with those that only build | `test_wheel.py` |
| An install from a git URL had no `tenure` command, and seemed to hang at "Preparing metadata" | The backend built only the module, and had no hook for metadata | It builds both, which takes three more libraries | `test_wheel.py` |
| The quick start printed `False` on a small machine | Its example counted on 16 GiB, and a pool grants only what is backed | A pool of 1 GiB | `test_docs.py` |
| "512 MiB" was "not a size" | It had a no-break space | The error says so. Accepting it would leave every other look-alike | `size_test.cc` |
| `memory = "/dev/dax0.0"` gave "Invalid argument", and an absent one became a plain file | Nothing asked what the path is | Both are refused by name | `test_device_machine.py` |
| A cache evicted in a pool with room, and nothing said why | Its index's tmpfs was full | The keeper logs it once. `health` still does not say it | `test_cache_health.py` |
| A removed package left a device's RAM and its units' links | | The removal names the memory, and a purge removes the links. Freeing it would end other hosts' claims, which a reinstall keeps | `test_package_upgrade.py` |
