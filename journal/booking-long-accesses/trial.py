"""trial.py KIND RATE [NAME=VALUE...]: one run. Lower-case names shape it, and the others go to the environment."""
import collections, glob, json, os, subprocess, sys, tempfile, threading, time
sys.path.insert(0, "scripts")
import measure
kind, rate = sys.argv[1], float(sys.argv[2])
opt = dict(a.split("=") for a in sys.argv[3:])
w = measure.load("bystanders" if kind == "by" else "bytes/overload")
w["pool"]["size"] = opt.get("size", "32GiB")
for k in ("count", "workers"):
    if k in opt: w["hosts"][k] = int(opt[k])
if "devices" in opt: w["pool"]["devices"] = int(opt["devices"])
for p in w["phase"]:
    if p["rate"] not in ("max", 0): p["rate"] *= rate / 200 * (float(opt.get("x", 2)) / 2 if p["rate"] == 400 else 1)
if kind == "by" and "all" not in opt: w["phase"] = w["phase"][2:]
if kind == "ov": w["phase"], w["fault"] = w["phase"][:3], []
if kind == "fit": w["phase"], w["fault"] = w["phase"][:1], []
d = tempfile.mkdtemp(); os.mkdir(d + "/t")
open(d + "/w.toml", "w").write(measure.as_toml(w))
cmd = [opt.get("build", "build") + "/bin/tenure-bench", d + "/w.toml", "--json", d + "/r.json", "--replace", "--reserve", "auto"]
cmd += ["--transport", "shm"] if "shm" in opt else ["--encrypt"]
if "cores" in opt: cmd += ["--server-cores", opt["cores"]]
if "keep" in opt: cmd += ["--keep", opt["keep"]]
steal = lambda: int(open("/proc/stat").readline().split()[8]) / 100
s0, t0 = steal(), time.time()
done = subprocess.run(cmd, env=os.environ | {k: v for k, v in opt.items() if k.isupper()} | {"K_TRACE": d + "/t"}, capture_output=True, text=True)
print("#", *sys.argv[1:], f"rc={done.returncode} steal={steal()-s0:.1f} {time.time()-t0:.0f}s")
if not os.path.exists(d + "/r.json"): sys.exit(done.stdout[-300:] + done.stderr[-300:])
r = json.load(open(d + "/r.json"))
rows = [l.split() for f in glob.glob(d + "/t/*") for l in open(f)]
pct = lambda v, p: round(1e3 * sorted(v)[int(len(v) * p)]) if v else 0
at = 0
for name, p in r["phases"].items():
    mine = [(float(x[1]), float(x[2]), float(x[3]), x[6]) for x in rows if len(x) == 7 and at <= float(x[1]) < at + p["seconds"]]
    at += p["seconds"]
    if name == "draining": continue
    busy = [e - s for _, s, e, o in mine if o == "b"]; ok = [e - s for _, s, e, o in mine if o == "k"]
    line = f"{name[:4]}"
    if name != "alone":
        c = p["cpu_seconds_of"]
        line += f" {p['good_bytes_per_s']/1e9:.1f}GB/s cpu={c['devices']/p['seconds']:.1f}+{c['workers']/p['seconds']:.1f} b/f/s={p['busy']}/{p['failed_accesses']}/{p['skipped_accesses']}"
        if kind == "fit": line += f" fit={p['kinds']['value']['granted']/p['seconds']:.0f}"
        if kind != "by" or "all" in opt:
            line += f" b99={p['busy_us']['p99']/1e3:.0f},{pct(busy,.99)} slow={sum(b>.025 for b in busy)} ok={pct(ok,.5)},{pct(ok,.99)} late={pct([s-u for u,s,_,_ in mine],.99)} miss={100*p['worst_host_missed_share']:.0f}"
    if kind == "by":
        line += f" take={p['kinds']['small']['claim_us']['p99']:.0f} wr={p['written_us_by_kind']['small']['p50']:.0f},{p['written_us_by_kind']['small']['p99']:.0f} once={100*p['at_once_share']:.1f}"
    print(line)
subprocess.run(["rm", "-r", d])
print("mib", [(round(s["private_mib"]["devices"]), round(s["private_mib"]["workers"]), round(s["read_buffers_mib"])) for s in r["resources"]])
