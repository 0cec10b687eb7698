#!/usr/bin/env python3
# Runs only when named.
"""Gives every number of every route, and of every input, the extremes of its type, one at a time.

A release checks for overflow, so a sum that a client can make overflow would end the node or halt the job. Each
request may be refused, but nothing may panic, and the node must go on announcing.
"""

import itertools
import json
import re
import sys
import time
from collections.abc import Iterator
from urllib.parse import quote

from harness import Cluster, csv, logs_in, verdict

NUMBERS = [0, -1, *(2**bits + step for bits in (16, 31, 32, 63, 64) for step in (-2, -1, 0)), -(2**63), 2**128 - 1]
TIMES = ["0000-01-01T00:00:00Z", "1969-12-31T23:59:59Z", "2262-04-12T00:00:00Z", "9999-12-31T23:59:59.999Z"]
# How the parameters that are text hold numbers.
FORMS = {
    "after": ["{}", "{}-{}", "links/p/{}"],
    "part": ["{}/{}", "0/{}"],
    "follows": ["p/{}"],
    "for": ["{}d", "{}s", "{}ms"],
    "id": ["{}"],
    "from": ["{}"],
    "to": ["{}"],
    "producer": ["session~{}~x~y"],
    "Last-Event-ID": ["{}", "{}:0000000000000000"],
}
USUAL = {
    "id": "1",
    "epoch": "1",
    "from": "1",
    "to": "2",
    "input": "links",
    "producer": "p",
    "name": "links",
    "bytes": "9",
}
# These would reach outside the node, or change what the cluster is.
LEFT_OUT = ("/v1/backups", "/v1/build", "/v1/formation", "/v1/nodes")
sequence, panics = itertools.count(1000), {}


def send(cluster: Cluster, method: str, path: str, body: str | None = None, headers: dict | None = None) -> None:
    connection = cluster.connect(0, 0.5)
    try:
        connection.request(method, path, body, headers or {"Content-Type": "text/csv"})
        connection.getresponse()
    except OSError:
        pass
    connection.close()
    if "panicked" in logs_in(cluster.folder):
        time.sleep(0.3)
        panics.setdefault(
            re.findall(r"panicked at (.*\n.*)", logs_in(cluster.folder))[0], (method, path, body, headers)
        )
        cluster.kill(0)
        (cluster.folder / "0.log").unlink()
        cluster.start(0)
        cluster.insist("GET", "/v1/status")
        time.sleep(1)


def extremes(name: str, schema: dict) -> list[str]:
    forms = ["{}"] if "integer" in str(schema.get("type")) else FORMS.get(name, [])
    return [form.replace("{}", str(number)) for form in forms for number in NUMBERS] + TIMES * (name == "at")


def value(schema: dict, schemas: dict, number: int) -> object:
    """A JSON value with that number wherever one may stand."""
    if "$ref" in schema:
        return value(schemas[schema["$ref"].split("/")[-1]], schemas, number)
    for choice in schema.get("oneOf", schema.get("allOf", []))[-1:]:
        return value(choice, schemas, number)
    kind = str(schema.get("type"))
    if "object" in kind:
        return {name: value(it, schemas, number) for name, it in schema.get("properties", {}).items()}
    if "array" in kind:
        return [value(schema.get("items") or {}, schemas, number)] * 2
    return number if "integer" in kind else False if "boolean" in kind else str(number)


def requests(path: str, route: dict, schemas: dict) -> Iterator[tuple[str, str | None, dict]]:
    parameters = route.get("parameters", [])
    content = route.get("requestBody", {}).get("content", {})
    schema = content.get("application/json", {}).get("schema")
    cases = [(it["name"], extreme, 1) for it in parameters for extreme in extremes(it["name"], it["schema"])]
    for name, extreme, number in cases + [("", "", it) for it in NUMBERS if schema]:
        values = {"sequence": str(next(sequence))} | USUAL | {name: extreme}
        wanted = [
            it
            for it in parameters
            if it["name"] == name or it.get("required") or it["name"] == "epoch" and name == "after"
        ]
        query = "&".join(f"{it['name']}={quote(values.get(it['name'], '1'))}" for it in wanted if it["in"] == "query")
        headers = {it["name"]: extreme for it in wanted if it["in"] == "header"}
        headers["Content-Type"] = "application/json" if schema else "text/csv"
        body = json.dumps(value(schema, schemas, number)) if schema else csv([(1, 2, 1)]) if content else None
        if name == "for":
            query, body = f"{query}&link=a=b&time=t", f"a,b,t\n1,2,{TIMES[-1]}\n"
        yield f"{path.format_map(values)}?{query}", body, headers


def batches() -> Iterator[tuple[str, str]]:
    for it in NUMBERS:
        yield "links", csv([(it, 1, 1), (it, 2, -1)])
        yield "hub_limits", csv([("*", it)], "kind,max_degree")
        yield from ((to, csv([(it, "true")], "account,value")) for to in ("flags", "ignored"))
        for unit in "s", "ms", "us", "ns":
            yield f"sightings?link=a=b&time=t&time_unit={unit}&for=90d", csv([(1, 2, it)], "a,b,t")
    for it in [*TIMES, *NUMBERS]:
        yield "sightings", csv([(1, 3, it)], "from,to,until")
        yield "keyed_links", csv([("s", "k", 1, "link", 1, 4, it)], "source,key,version,op,from,to,until")
    for it, (key, op) in itertools.product(sorted(NUMBERS), [("k", "delete"), ("", "floor"), ("", "horizon")]):
        yield "keyed_links", csv([("s", key, it, op, "", "", "")], "source,key,version,op,from,to,until")


def close(cluster: Cluster, query: str = "") -> None:
    send(cluster, "POST", f"/v1/epochs/{cluster.insist('GET', '/v1/status')['open_epoch']}/close{query}")


with Cluster(1, "--workers", 4, *sys.argv[1:]) as cluster:
    for epoch in range(3):
        cluster.finish(cluster.put(csv((1, 2 + 700 * epoch + it, 1) for it in range(700))))
    api = cluster.insist("GET", "/openapi.json")
    for to, body in batches():
        name, _, query = to.partition("?")
        send(cluster, "PUT", f"/v1/inputs/{name}/batches/p/{next(sequence)}?{query}", body)
        close(cluster)
    for path, routes in api["paths"].items():
        for method, route in routes.items():
            if method == "get" or not path.startswith(LEFT_OUT):
                for request in requests(path, route, api["components"]["schemas"]):
                    send(cluster, method.upper(), *request)
    for time_of_close in TIMES:
        close(cluster, f"?at={time_of_close}")
    close(cluster, "?at=now")
    time.sleep(2)
    status = cluster.insist("GET", "/v1/status")
    goes_on = status["announced_epoch"] == status["open_epoch"] - 1 and not status["job_failure"]
    verdict(goes_on and not panics, f"panics: {panics}; epoch {status['announced_epoch']} of {status['open_epoch']}")
