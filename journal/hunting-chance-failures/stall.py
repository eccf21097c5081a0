"""Holds up threads of the parent pytest's own processes (those in its private network) at random, as busy cores do."""

import ctypes, math, os, random, signal, sys, time

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long] * 4
longest, parent, me = float(sys.argv[1]) / 1000, os.getppid(), os.getpid()
net = os.readlink("/proc/self/ns/net")
grand = open(f"/proc/{parent}/stat").read().rsplit(")")[-1].split()[1]
assert net != os.readlink(f"/proc/{grand}/ns/net"), "pytest has no network of its own"
ends = []
signal.signal(signal.SIGTERM, lambda *_: ends.append(1))


def ours():
    for p in os.listdir("/proc"):
        try:
            if p.isdigit() and int(p) != me and os.readlink(f"/proc/{p}/ns/net") == net:
                yield p
        except OSError:
            pass


held, listed = {}, 0


def reap():
    for t in [t for t, s in held.items()]:
        try:
            got, status = os.waitpid(t, os.WNOHANG | 0x40000000)
        except ChildProcessError:
            del held[t]
            continue
        if got and os.WIFSTOPPED(status):
            held[t] = 0 if status >> 16 else os.WSTOPSIG(status)
        elif got:
            del held[t]


while not ends and os.getppid() == parent:
    time.sleep(random.uniform(0, longest / 5))
    if time.monotonic() > listed + 0.4:
        pids, listed = list(ours()), time.monotonic()
    p = random.choice(pids)
    try:
        tids = [int(t) for t in os.listdir(f"/proc/{p}/task")]
        if open(f"/proc/{p}/stat").read().rsplit(")")[-1].split()[0] in "TtZ":
            continue
    except OSError:
        continue
    if random.random() < 0.5:
        tids = [t for t in tids if random.random() < 0.5]
    for t in tids:
        if libc.ptrace(0x4206, t, 0, 0) == 0:
            libc.ptrace(0x4207, t, 0, 0)
            held[t] = None
    time.sleep(longest * math.exp(random.uniform(-3, 0)))
    while held:
        reap()
        for t, s in list(held.items()):
            if s is not None and libc.ptrace(17, t, 0, s) == 0:
                del held[t]
        if held:
            time.sleep(0.002)
