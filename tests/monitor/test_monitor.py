"""Metrics, probes and alerts, read by a real Prometheus."""

import contextlib
import json
import socket
import time
import urllib.parse

import pytest

import tenure
from harness import BLOCK, BUILD, ROOT, Daemon, run, wait_until
from monitoring import HOSTILE, address, beside, get, get_json, leak, wait_ready
from tenure.cache import Cache

RULES = ROOT / "src/daemons/monitor/alerts.yml"
DASHBOARD = RULES.with_name("dashboard.json")
SECTIONS = ("device", "manager", "host")


def addresses(cluster):
    return [entry["http"] for section in SECTIONS for entry in cluster.config[section]]


def endpoint(where):
    host, port = where.split(":")
    return host, int(port)


class Prometheus:
    def __init__(self, cluster, job="tenure"):
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.address = f"127.0.0.1:{free.getsockname()[1]}"
        targets = [wait_ready(where) for where in addresses(cluster)]
        config = cluster.dir / "prometheus.yml"
        config.write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
                    "rule_files": [str(RULES)],
                    "scrape_configs": [{"job_name": job, "static_configs": [{"targets": targets}]}],
                }
            )
        )
        flags = {
            "config.file": config,
            "storage.tsdb.path": cluster.dir / "tsdb",
            "web.listen-address": self.address,
        }
        daemon = Daemon(
            ["prometheus", *(f"--{k}={v}" for k, v in flags.items())], cluster.dir / "prometheus.out"
        )
        cluster.others.append(daemon)
        daemon.start()
        wait_until(lambda: get(self.address, "/-/ready")[0] == 200, timeout=60)
        self.expect("sum(up)", len(targets))

    def query(self, expression):
        answer = get_json(self.address, "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        return answer["data"]["result"]

    def expect(self, expression, value):
        def values():
            return [float(series["value"][1]) for series in self.query(expression)]

        wait_until(lambda: values() == [value], timeout=60, what=f"{expression} is {value}, not {values()}")

    def fires(self, *alerts):
        for alert in alerts:
            self.expect(f'group(ALERTS{{alertname="Tenure{alert}", alertstate="firing"}})', 1)

    def alerts(self):
        return {series["metric"]["alertname"] for series in self.query("ALERTS")}


def test_prometheus_follows_the_pool_and_its_workers(configure):
    cluster = configure(managers=2).start()
    worker = cluster.connect(0, name=HOSTILE)
    claims = [worker.claim(blocks=512, contiguous=True) for _ in range(4)]
    with pytest.raises(tenure.Refused):
        worker.claim(blocks=1)
    claims.pop().release()
    worker.count("tokens", 7)
    prometheus = Prometheus(cluster)

    for expression, value in {
        'max(tenure_pool_blocks{state="owned"})': 1536,
        "max(sum by (instance) (tenure_pool_blocks))": 2048,
        'max(tenure_host_blocks{host="host-0", state="owned"})': 1536,
        "max(tenure_largest_free_extent_blocks)": 512,
        "max(tenure_host_leaked_blocks + tenure_host_unchecked_blocks)": 0,
        "tenure_device_free_blocks": 512,
        "tenure_device_log_retained_seconds > bool 0": 1,
        'tenure_device_requests_total{op="cas"} >= bool 5': 1,
        "tenure_worker_claims_total": 4,
        "tenure_worker_releases_total": 1,
        'tenure_worker_refusals_total{reason="full"}': 1,
        'tenure_worker_events_total{event="tokens"}': 7,
        "histogram_quantile(0.5, tenure_worker_claim_seconds_bucket) > bool 0": 1,
        "sum(tenure_agent_attached)": 2,
    }.items():
        prometheus.expect(expression, value)
    assert prometheus.query("tenure_worker_up")[0]["metric"]["worker"] == HOSTILE
    assert prometheus.alerts() == set()

    with pytest.raises(tenure.NotOwner):
        cluster.connect(1).store(claims[0].blocks[0] * BLOCK, b"x")
    prometheus.expect("tenure_device_rejections_total", 1)
    prometheus.expect('ALERTS{alertname="TenureAccessesRejected", alertstate="firing"}', 1)

    cluster.tenure("fence", 0)
    prometheus.expect('min(tenure_fences_total{cause="operator"})', 1)
    prometheus.expect('min(tenure_fence_to_free_seconds_bucket{le="10"})', 1)
    prometheus.expect("min(tenure_largest_free_extent_blocks)", 2048)
    assert prometheus.alerts() == {"TenureAccessesRejected"}


def test_a_leak_raises_its_alert(configure):
    cluster = configure().start()
    claim = cluster.spawn_worker(1).claim(blocks=4, contiguous=True)
    leak(cluster, claim, beside(claim, 1, 2))
    prometheus = Prometheus(cluster)
    prometheus.expect('tenure_host_leaked_blocks{host="host-1"}', 2)
    prometheus.expect('ALERTS{alertname="TenureBlocksLeaked", host="host-1"}', 1)


def test_a_slow_reclaim_raises_its_alert(configure):
    cluster = configure().start()
    cluster.spawn_worker(0).claim(blocks=4)
    prometheus = Prometheus(cluster)
    for daemon in cluster.managers + cluster.agents:
        daemon.pause()
    cluster.tenure("fence", 0)
    time.sleep(10.5)
    cluster.managers[0].resume()
    prometheus.expect('ALERTS{alertname="TenureReclaimSlow", alertstate="firing"}', 1)


def test_a_full_pool_short_memory_and_a_dead_host_raise_their_alerts(configure):
    cluster = configure(size="64MiB")
    cluster.set_config("device", 0, memory_budget="16MiB")
    cluster.overcommit()
    worker = cluster.start().connect(0)
    prometheus = Prometheus(cluster)
    prometheus.expect('tenure_worker_refusals_total{reason="full"}', 0)
    claim = worker.claim(blocks=32)
    with pytest.raises(tenure.Refused):
        worker.claim(blocks=1)
    with contextlib.suppress(tenure.Unavailable):
        for block in range(32):
            claim.write(block * BLOCK, b"x" * BLOCK)
    cluster.agents[1].kill()
    prometheus.fires("PoolFull", "BackingMemoryShort", "HostFenced", "HostDown", "DaemonDown")
    assert not prometheus.alerts() & {"TenureNoManager", "TenurePoolDown", "TenureManagerStalled"}


def test_stalled_managers_raise_their_alerts(configure):
    cluster = configure(managers=2).start()
    prometheus = Prometheus(cluster)
    cluster.managers[0].pause()
    prometheus.fires("ManagerStalled")
    assert "TenureNoManager" not in prometheus.alerts()
    cluster.managers[1].pause()
    prometheus.fires("NoManager")


def test_a_loss_of_memory_and_then_of_every_daemon_raise_their_alerts(configure):
    cluster = configure().start()
    prometheus = Prometheus(cluster, job="rack-7")
    cluster.devices[0].kill()
    cluster.devices[0].wipe_memory()
    cluster.devices[0].start()
    prometheus.expect("tenure_device_memory_losses_total", 1)
    prometheus.expect("tenure_device_memory_lost_age_seconds < bool 100", 1)
    prometheus.fires("DeviceLostItsMemory")
    for daemon in cluster.devices + cluster.managers + cluster.agents:
        daemon.kill()
    prometheus.fires("PoolDown")


def fill_a_namespace(cluster, open_cache):
    assert open_cache(cluster).set("key", b"value")
    cluster.tenure(
        "namespace", "set", "chat", "--limit=8MiB", "--floor=4MiB", "--max-age=1h", "--timeout=60s"
    )


def test_every_query_of_the_dashboard_has_an_answer(configure, open_cache):
    cluster = configure(managers=2).start()
    fill_a_namespace(cluster, open_cache)
    worker = cluster.connect(0)
    prometheus = Prometheus(cluster)
    panels = json.loads(DASHBOARD.read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    assert len(queries) >= len(panels) > 10

    def has_answer(query):
        worker.claim(blocks=1).release()
        answer = prometheus.query(query.replace("$pool", "tenure").replace("$__rate_interval", "1m"))
        return answer and all(float(series["value"][1]) >= 0 for series in answer)

    for query in queries:
        wait_until(lambda query=query: has_answer(query), timeout=60, what=query)


def test_the_dashboard_counts_a_fence_once_however_many_devices_had_it(tmp_path):
    panels = json.loads(DASHBOARD.read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    (query,) = (each for each in queries if "fences_total" in each)
    series = [f'tenure_fences_total{{job="p", cause="ban", device="{device}"}}' for device in range(3)]
    case = {
        "interval": "1m",
        "input_series": [{"series": each, "values": "0x7 1x3"} for each in series],
        "promql_expr_test": [
            {
                "expr": f"round({query})".replace("$pool", "p").replace("$__rate_interval", "10m"),
                "eval_time": "10m",
                "exp_samples": [{"labels": '{cause="ban"}', "value": 1}],
            }
        ],
    }
    (tmp_path / "case.yml").write_text(json.dumps({"tests": [case]}))
    run("promtool", "test", "rules", tmp_path / "case.yml")


def test_each_rule_fires_when_it_should():
    run("promtool", "check", "rules", RULES)
    run("promtool", "test", "rules", RULES.with_name("alerts_test.yml"))


def test_every_metric_is_well_named_and_documented(configure, open_cache):
    cluster = configure().start()
    cluster.audit()
    cluster.devices[0].stop()
    cluster.devices[0].wipe_memory()
    cluster.agents[1].kill()
    cluster.devices[0].start()
    cluster.wait_attached(0)
    cluster.connect(0).count("tokens")
    cluster.tenure("quota", 0, "1GiB")
    fill_a_namespace(cluster, open_cache)
    manager = wait_ready(address(cluster, "manager"))
    rare = ("coldest", "max_age", "leaked_blocks", "memory_lost_age", "tenure_problem", "manager_silent")
    wait_until(lambda: all(name in get(manager, "/metrics")[1] for name in rare))
    exported = set()
    for section in SECTIONS:
        text = get(wait_ready(address(cluster, section)), "/metrics")[1]
        run("promtool", "check", "metrics", input=text)
        exported |= {line.split()[2] for line in text.splitlines() if line.startswith("# TYPE")}
    rows = (ROOT / "docs/reference/metrics.md").read_text().splitlines()
    assert exported == {row.split("`")[1] for row in rows if row.startswith("| `tenure_")}


def test_cache_hits_come_by_way_of_the_agent(configure):
    cluster = configure().start()
    with Cache(cluster.dir, head=0, timeout=20) as cache:
        cache.set("key", b"value")
        assert [cache.get("key"), cache.get("key"), cache.get("other")] == [b"value", b"value", None]
        prometheus = Prometheus(cluster)
        prometheus.expect('sum(tenure_worker_events_total{event="cache_hits"})', 2)
        prometheus.expect('sum(tenure_worker_events_total{event="cache_misses"})', 1)


def test_a_paused_worker_does_not_hide_the_others(configure):
    cluster = configure().start()
    workers = [cluster.spawn_worker(0, name=name) for name in ("awake", "paused")]
    workers[1].pause()
    lines = get(wait_ready(address(cluster, "host")), "/metrics")[1].splitlines()
    assert [line[-1] for line in lines if line.startswith("tenure_worker_up")] == ["1", "0"]
    assert 'tenure_worker_claims_total{host="host-0",slot="0",worker="awake"} 0' in lines


def test_probes_tell_health_from_readiness(configure):
    cluster = configure()
    device, manager, agent = (address(cluster, section) for section in SECTIONS)
    cluster.devices[0].start()
    cluster.agents[0].start()
    for where in (device, agent):
        wait_until(lambda where=where: get(where, "/healthz") == (200, "ok\n"))
        wait_until(lambda where=where: "start every manager" in get(where, "/readyz")[1])
        assert get(where, "/readyz")[0] == 503
    cluster.managers[0].start()
    for where in (device, manager, agent):
        wait_ready(where)

    cluster.devices[0].kill()
    for where in (manager, agent):
        wait_until(lambda where=where: get(where, "/readyz")[0] == 503)
        assert get(where, "/healthz")[0] == 200
    assert 'tenure_device_reachable{device="0"} 0' in get(manager, "/metrics")[1]


def test_a_taken_port_costs_only_the_metrics(configure):
    cluster = configure()
    with contextlib.ExitStack() as taken:
        for where in addresses(cluster):
            taken.enter_context(socket.create_server(endpoint(where)))
        assert cluster.start().connect(0).claim(blocks=1).release()
        for daemon in cluster.devices + cluster.managers + cluster.agents:
            wait_until(lambda daemon=daemon: "no metrics: cannot listen on" in daemon.said())
    for where in addresses(cluster):
        wait_ready(where)


@pytest.mark.parametrize("section", SECTIONS)
def test_idle_clients_and_bad_requests_keep_nobody_out(configure, section):
    cluster = configure().start()
    where = wait_ready(address(cluster, section))

    def answer(request):
        with socket.create_connection(endpoint(where), timeout=30) as client:
            client.sendall(request)
            return client.makefile("rb").readline()

    with contextlib.ExitStack() as idle:
        for _ in range(100):
            idle.enter_context(socket.create_connection(endpoint(where))).sendall(b"GET /met")
        assert get(where, "/metrics")[0] == 200
        assert b" 405 " in answer(b"POST /metrics HTTP/1.1\r\n\r\n")
        assert b" 400 " in answer(b"\xff\x00 nonsense\r\n\r\n")
        assert b" 431 " in answer(b"GET / HTTP/1.1\r\nA: ".ljust(32768, b"a"))
        assert b" 200 " in answer(b"GET /healthz HTTP/1.1\r\nRange: bytes=" + b"0-," * 2000 + b"0-\r\n\r\n")
        status, body = get(where, "/metric")
        assert status == 404
        assert "/metrics" in body
        daemon = {"device": cluster.devices, "manager": cluster.managers, "host": cluster.agents}[section][0]
        assert daemon.stop() == 0


def test_workers_link_none_of_it():
    for library in [BUILD / "lib/libtenure.so", *BUILD.glob("python/tenure/*.so")]:
        needs = run("readelf", "--dynamic", library).stdout
        assert "libsodium" in needs
        assert "microhttpd" not in needs
        assert "prometheus" not in needs


@pytest.mark.release_only
def test_the_rules_are_installed(tmp_path):
    run("cmake", "--install", BUILD, "--prefix", tmp_path)
    assert (tmp_path / "share/tenure/alerts.yml").read_text() == RULES.read_text()
    assert (tmp_path / "share/tenure/dashboard.json").read_text() == DASHBOARD.read_text()
