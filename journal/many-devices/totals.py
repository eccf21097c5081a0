"""Prints a whole pool's upkeep, from the counters of each role's network namespace, and then kills a fifth of the hosts.

    PYTHONPATH=FOLDER_OF_upkeep.py SLOW=2 python3 totals.py 512x64x2     # HOSTS x DEVICES x WORKERS
"""
import sys, time
from upkeep import Rig, causes, isolate, sleep_until, usage

isolate()
for shape in sys.argv[1:]:
    hosts, devices, workers = map(int, shape.split("x"))
    with Rig(hosts, devices, workers, gib_a_worker=2, log="16MiB") as rig:
        roles = {"manager": rig.managers, "agent": rig.agents_at.values(), "worker": rig.workers_at.values(), "pool": rig.devices}
        rig.fill([("fill", 2, 60, 0.985), ("full", 30, 1, 1.02)], lead=4 + hosts * workers / 128)
        pids = {role: [p.pid for (kind, _), p in rig.procs.items() if kind == role] for role in roles}
        pids["worker"] = rig.worker_pids("all")

        def sample():
            found = {}
            for role, machines in roles.items():
                counts = [each.counters() for each in machines]
                found[role] = (time.time(), sum(c["InSegs"] + c["OutSegs"] for c in counts),
                               sum(c["InOctets"] + c["OutOctets"] for c in counts) * 8e-6, usage(pids[role])[0])
            return found

        for state, start in [("full", 4)]:
            sleep_until(rig.zero + start)
            before = sample()
            sleep_until(rig.zero + start + 8)
            rates = {role: [(b - a) / (after[0] - before[role][0]) for a, b in zip(before[role][1:], after[1:])]
                     for role, after in sample().items()}
            print(shape, state, *("| {} {:.0f} pkt/s {:.1f} Mbit/s {:.2f} cores".format(role, *each) for role, each in rates.items()), flush=True)
        status = rig.status()
        print((rig.dir / "load-all.out").read_text()[-300:], "Requests a second at device 0:",
              {name: round(row[0]) for name, row in causes(rig, rig.zero + 4, rig.zero + 12).items()}, flush=True)
        print(f"{status['owned'] / status['total']:.1%} owned; incarnations", {i for host in status["hosts"] for i in host["incarnations"]}, flush=True)
        fences = [line for index in (0, 1) for line in (rig.dir / f"manager-{index}.out").read_text().splitlines() if "fencing" in line]
        print(len(fences), "fences of healthy hosts", *fences[:: len(fences) // 5 + 1], sep="\n", flush=True)
        dead, began = range(0, hosts, 5), time.time()
        for head in dead:
            rig.procs["agent", head].kill()
        sleep_until(began + 2.5)
        while any(host["state"] != "fenced" or host["awaiting_sweep"] for host in rig.status()["hosts"] if host["head"] in dead):
            time.sleep(0.2)
        print(f"A fifth were fenced everywhere and swept {time.time() - began:.1f} s after their death; the others' incarnations",
              {i for host in rig.status()["hosts"] if host["head"] not in dead for i in host["incarnations"]}, flush=True)
        print("audit exits with", rig.cli("audit").returncode, flush=True)
