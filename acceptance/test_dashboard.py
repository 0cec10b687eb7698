"""Every query of the Grafana dashboard, put to a real Prometheus that scrapes a running cluster."""

import json
import math
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import tidewater
import urllib3
from cluster import TOOLS, eventually, free_ports

DEPLOY = Path(__file__).parent.parent / "deploy"
DASHBOARD = json.loads((DEPLOY / "grafana.json").read_text())
QUERIES = {(it["title"], line["legendFormat"]): line["expr"] for it in DASHBOARD["panels"] for line in it["targets"]}


class Prometheus:
    """It has the configuration in deploy/, with this cluster's addresses and more frequent scrapes."""

    def __init__(self, cluster, folder):
        config = (DEPLOY / "prometheus.yml").read_text().replace("scrape_interval: 5s", "scrape_interval: 1s")
        addresses = iter(cluster.addresses)
        config = re.sub(r"targets: \[.*\]", lambda _: f"targets: {[next(addresses)]}", config)
        (folder / "prometheus.yml").write_text(config)
        (folder / "prometheus.token").write_text(cluster.client("admin").tokens.add("prometheus"))
        for file in [DEPLOY / "alerts.yml", cluster.folder / "ca.pem"]:
            shutil.copy(file, folder)
        self.address = f"127.0.0.1:{free_ports(1)}"
        program = shutil.which("prometheus") or TOOLS / "prometheus/bin/prometheus"
        # Debian's build would otherwise use the system's own configuration and data.
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={self.address}"]
        self.process = subprocess.Popen([program, *flags], cwd=folder)

    def get(self, path, **fields):
        starting = urllib3.Retry(300, status_forcelist=[503], backoff_factor=0.1, backoff_max=0.2)
        reply = urllib3.request("GET", f"http://{self.address}/api/v1/{path}", fields=fields, retries=starting).json()
        assert reply["status"] == "success", (fields, reply)
        return reply["data"]

    def lines(self, title, legend):
        """What a panel would show now, by the names in its legend."""
        query = QUERIES[title, legend].replace("$job", "tidewater").replace("$__rate_interval", "1m")
        found = self.get("query", query=query)["result"]
        template = legend.replace("{{", "{").replace("}}", "}")
        values = {template.format(**it["metric"]): float(it["value"][1]) for it in found}
        return {name: value for name, value in values.items() if math.isfinite(value)}


@pytest.fixture
def watched(start_cluster, tmp_path):
    cluster = start_cluster("200ms", secure=True)
    client = cluster.client()
    client.wait_for(client.send([(1, 2, 1), (2, 3, 1), (3, 1, 1), (3, 4, 1), (7, 8, 1), (8, 9, -1)]))
    prometheus = Prometheus(cluster, tmp_path)
    yield cluster, prometheus
    prometheus.process.kill()
    prometheus.process.wait()


def test_every_panel_shows_what_the_cluster_is_doing(watched):
    cluster, prometheus = watched
    client, shown = cluster.client(), {}
    moving = {
        ("Rows acknowledged", "{{input}}"): "flags",
        ("Look-ups and other reads", "{{route}}"): "/v1/accounts/{id}",
        ("Time to answer a read, p99", "{{route}}"): "/v1/accounts/{id}",
        ("Failed requests", "{{status}}"): "401",
    }

    def use_it_until_no_panel_is_empty():
        client.ring(1, client.send([(1, True)], input="flags") - 1)
        with pytest.raises(tidewater.Rejected):
            cluster.client(token="mistyped").status()
        shown.update({panel: prometheus.lines(*panel) for panel in QUERIES})
        print(empty := [panel for panel, lines in shown.items() if not lines])
        return not empty and all(shown[panel].get(line) for panel, line in moving.items())

    eventually(use_it_until_no_panel_is_empty)
    assert shown["Links that connect", "links"] == {"links": 5}
    assert shown["Largest ring", "accounts"] == {"accounts": 4}
    assert shown["Nodes ready", "in all"] == {"in all": 3}
    metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", DASHBOARD["templating"]["list"][1]["query"]).groups()
    assert prometheus.get(f"label/{label}/values", **{"match[]": metric}) == ["tidewater"]

    client.wait_for(client.send([(3, True)], input="ignored"))
    cluster.kill(client.status()["leader"])
    eventually(lambda: prometheus.lines("Nodes ready", "ready") == {"ready": 2})
    eventually(lambda: prometheus.lines("Links that connect", "links") == {"links": 2})
    assert prometheus.lines("Largest ring", "accounts") == {"accounts": 2}
