"""Times `tidewater kafka` on a backlog in each encoding. journal/kafka-client.md has the command."""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import kafka
from broker import Broker, Topic
from cluster import PROGRAM, Cluster, free_ports
from registry import Registry, record

ROW = '{"from":?,"to":?,"delta":1}'
SOURCE = '{"version":"3.0.0","connector":"postgresql","ts_ms":1800000000000,"db":"pay","table":"links","lsn":24023128}'
FIELDS = [{"type": "int64", "optional": False, "field": it} for it in ("from", "to", "delta")]
TEXTS = {
    "csv": "?,?,1",
    "json": ROW,
    "connect": f'{{"schema":{json.dumps({"type": "struct", "fields": FIELDS})},"payload":{ROW}}}',
    "debezium": f'{{"before":null,"after":{ROW},"source":{SOURCE},"op":"c","ts_ms":1800000000000}}',
}
TEMPLATES = {name: " text ".join(it.encode().hex() for it in text.split("?")) for name, text in TEXTS.items()}
#: An insert as Debezium 3 writes it for PostgreSQL, with no schema. Each # is the record's number.
KEYED = (
    '{"before":null,"after":{"id":#,"from":?,"to":?,"channel":"web"},"source":{"version":"3.0.0.Final",'
    '"connector":"postgresql","name":"shop","ts_ms":1800000000000,"snapshot":"false","db":"pay",'
    r'"sequence":"[\"#\",\"#\"]","ts_us":1800000000000000,"ts_ns":1800000000000000000,"schema":"public",'
    '"table":"links","txId":#,"lsn":#,"xmin":null},"transaction":null,"op":"c","ts_ms":1800000000000,'
    '"ts_us":1800000000000000,"ts_ns":1800000000000000000}'
)
TEMPLATES["keyed"] = " text ".join(" number ".join(it.encode().hex() for it in s.split("#")) for s in KEYED.split("?"))
TEMPLATES["avro"] = "0000000001 avro avro 02"
LINK = record("Link", **{"from": "long"}, to="long", delta="int")


class LargeCluster(Cluster):
    """Three nodes with one replica, and a worker for every other core."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.secure, self.port, self.processes = folder, False, free_ports(12), {}
        self.addresses = [f"127.0.0.1:{self.port + node}" for node in range(3)]
        workers = max(3, len(os.sched_getaffinity(0)) // 2)
        flags = f"--nodes 3 --port {self.port} --workers {workers} --replicas 1 --epoch-every 250ms"
        subprocess.run([PROGRAM, "init", folder, *flags.split()], check=True)


def measure(broker: Broker, registry: Registry, encoding: str, options: argparse.Namespace) -> dict[str, object]:
    """From the connector's start until an announcement holds the last record."""
    name = f"{encoding}-{time.time_ns()}"
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic(name, options.partitions, 1)])
    fill = [broker.address, name, str(options.records), str(options.accounts), options.compression, TEMPLATES[encoding]]
    fill += ["--keyed"] if encoding == "keyed" else []
    subprocess.run([Path(PROGRAM).parent / "examples" / "fill_topic", *fill], check=True)
    with contextlib.ExitStack() as stack:
        cluster = LargeCluster(Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster")
        stack.callback(cluster.stop)
        for node in range(3):
            cluster.start(node)
        cluster.form()
        topic = stack.enter_context(contextlib.closing(Topic(broker, name)))
        announcements, changes = cluster.client().announcements(0), 0
        next(announcements)
        flags = {"avro": ["--schema-registry", registry.url], "debezium": ["--never-repeats"]}.get(encoding, [])
        flags += [] if encoding == "keyed" else ["--no-keys"]
        began = time.monotonic()
        connector = topic.connect(cluster, "--split-transactions", "--debezium-set-up", *flags)
        while changes < options.records:
            assert connector.poll() is None
            changes += next(announcements).changes
        seconds = time.monotonic() - began
        assert changes + next(announcements).changes == options.records
        connector.kill()
        used = os.wait4(connector.pid, 0)[2]
        topic.delete("")
    return {
        "encoding": encoding,
        "records_per_second": round(options.records / seconds),
        "cpu_ns_per_record": round((used.ru_utime + used.ru_stime) * 1e9 / options.records),
        "peak_mib": used.ru_maxrss >> 10,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("encodings", nargs="*", default=list(TEMPLATES))
    parser.add_argument("--records", type=int, default=20_000_000)
    parser.add_argument("--accounts", type=int, default=2000, help="with many, the job is the limit")
    parser.add_argument("--partitions", type=int, default=12)
    parser.add_argument("--compression", default="lz4")
    options = parser.parse_args()
    registry = Registry({"/schemas/ids/1": {"schema": json.dumps(LINK)}})
    with tempfile.TemporaryDirectory() as folder:
        (broker := Broker(Path(folder))).start()
        try:
            for encoding in options.encodings:
                print(json.dumps(measure(broker, registry, encoding, options)), flush=True)
        finally:
            broker.kill()


if __name__ == "__main__":
    main()
