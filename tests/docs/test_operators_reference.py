"""The operators' reference lists every finding, alert and setting. Other tests cover commands and metrics."""

import re

from harness import ROOT


def found(pattern, path):
    return set(re.findall(pattern, (ROOT / path).read_text()))


def listed(page, heading):
    """The names in the first column of the tables under a heading."""
    section = (ROOT / "docs/reference" / page).read_text().partition(f"\n## {heading}\n")[2]
    cells = re.findall(r"(?m)^\| (.*?) \|.*\n(?!\|-)", section.partition("\n## ")[0] + "\n")
    return set(re.findall(r"`(.*?)`", " ".join(cells)))


def test_every_finding_of_health_is_listed():
    kinds = found(r'\badd(?:_own_words)?\(\s*"([a-z-]+)"', "src/control/pool/health.cc")
    assert "not-ready" in kinds
    assert listed("health.md", "Findings") == kinds


def test_every_alert_is_listed():
    alerts = found(r"- alert: (\w+)", "src/daemons/monitor/alerts.yml")
    assert "TenurePoolDown" in alerts
    assert listed("health.md", "Alerts") == alerts


def test_every_setting_of_the_sample_is_listed():
    settings = found(r"(?m)^(\w+) =", "docs/formats/cluster.toml")
    assert "version" in settings
    assert listed("configuration.md", "cluster.toml") >= settings
