"""After SIGTERM an agent may stay away for 60 s, even if a worker was paused through its last restart too. CONTROL=1: no earlier restart."""
from lib import *
CONTROL = os.environ.get("CONTROL")
with Cluster(hosts=2, size="2GiB") as c, c.connect(0) as w:
    claim = w.claim(4); claim.write(0, b"kept")
    other = subprocess.Popen([sys.executable, "-c", f"import tenure, sys; w = tenure.connect({c.dir!r}, 0); print(flush=True); sys.stdin.read()"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    try:
        other.stdout.readline()
        if not CONTROL: c.kill("agent", 0, signal.SIGTERM); time.sleep(.5)  # both workers stand in
        other.send_signal(signal.SIGSTOP)
        if not CONTROL: c.start("agent", 0); time.sleep(2)
        c.kill("agent", 0, signal.SIGTERM); began = now()  # one worker is paused, so it records 60 s of grace
        other.send_signal(signal.SIGCONT); time.sleep(1); other.stdin.close(); other.wait()  # that one wakes, and ends in good order
        time.sleep(10); c.start("agent", 0)
        try: got = claim.read(0, 4)
        except tenure.Error as e: got = e
        check(got == b"kept", f"the agent was away for {now() - began:.0f} s; the running worker reads {got!r}")
    finally: other.kill()
finish()
