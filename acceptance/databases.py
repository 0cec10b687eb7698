"""Real databases, and a real Debezium that follows them, for `real_debezium.py`."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from broker import Broker
from cluster import eventually, free_ports

TABLE = "create table links (id int primary key, payer bigint, payee bigint)"


class Postgres:
    """A server of its own. It cannot run as root, and so keeps its files outside the test's folder."""

    schema = "public"

    def __init__(self) -> None:
        self.folder, self.port = Path(tempfile.mkdtemp()), free_ports(1)
        self.user = "postgres" if os.getuid() == 0 else None
        if self.user:
            shutil.chown(self.folder, self.user)
        self.run("initdb", "--no-sync", "-U", "postgres", "-A", "trust", "data")
        self.start()
        self.sql(TABLE)
        self.settings = {
            "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
            "plugin.name": "pgoutput",
            "database.user": "postgres",
            "database.dbname": "postgres",
            "database.port": self.port,
        }

    def run(self, *command: str) -> None:
        subprocess.run(command, cwd=self.folder, user=self.user, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        options = f"-p {self.port} -h 127.0.0.1 -k {self.folder} -c wal_level=logical -c fsync=off"
        self.run("pg_ctl", "-D", "data", "-l", "log", "-o", options, "start")

    def stop(self) -> None:
        self.run("pg_ctl", "-D", "data", "-m", "immediate", "stop")

    def close(self) -> None:
        self.stop()
        shutil.rmtree(self.folder)

    def client(self, schema: str | None) -> list[str]:
        return ["psql", "-qAt", "-F\t", "-vON_ERROR_STOP=1", "-h127.0.0.1", f"-p{self.port}", "-Upostgres"]

    def sql(self, text: str, schema: str | None = None) -> list[list[str]]:
        output = subprocess.run(self.client(schema), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout
        return [line.split("\t") for line in output.splitlines()]


class MySql(Postgres):
    schema = "shop"

    def __init__(self, server_id: int = 1, is_empty: bool = False, has_gtids: bool = True) -> None:
        self.gtids = "ON" if has_gtids else "OFF"
        self.folder, self.port, self.server_id = Path(tempfile.mkdtemp()), free_ports(1), server_id
        self.server = ["mysqld", "--no-defaults", f"--datadir={self.folder}/data", "--innodb-redo-log-capacity=8M"]
        self.server += ["--user=root"] * (os.getuid() == 0)
        subprocess.run([*self.server, "--initialize-insecure"], check=True)
        self.start()
        if not is_empty:
            self.sql(f"create database shop; use shop; {TABLE}", schema="mysql")
        self.settings = {
            "connector.class": "io.debezium.connector.mysql.MySqlConnector",
            "database.user": "root",
            "database.password": "",
            "database.port": self.port,
            "database.server.id": 99,
            "schema.history.internal": "io.debezium.storage.file.history.FileSchemaHistory",
        }

    def start(self) -> None:
        places = [f"--port={self.port}", "--bind-address=127.0.0.1", f"--socket={self.folder}/socket", "--mysqlx=OFF"]
        log = [f"--server-id={self.server_id}", f"--gtid-mode={self.gtids}", "--enforce-gtid-consistency"]
        self.process = subprocess.Popen(
            [*self.server, *places, *log, "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=2"]
        )
        eventually(lambda: subprocess.run(self.client("mysql"), input=b"select 1", capture_output=True).returncode == 0)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def client(self, schema: str | None) -> list[str]:
        return ["mysql", "--no-defaults", "-BN", "-h127.0.0.1", f"-P{self.port}", "-uroot", schema or self.schema]


class Debezium:
    """Kafka Connect, which writes the table `links` to a topic. By default it saves its position only when it stops."""

    def __init__(self, folder: Path, broker: Broker, topic: str, saves_every_ms: int = 3_600_000) -> None:
        self.folder, self.broker, self.topic, self.saves_every_ms = folder, broker, topic, saves_every_ms
        self.process: subprocess.Popen[bytes] | None = None
        self.port = free_ports(1)

    def start(self, database: Postgres, settings: dict[str, object] | None = None) -> None:
        worker = {
            "bootstrap.servers": self.broker.address,
            "listeners": f"http://127.0.0.1:{self.port}",
            "key.converter": "org.apache.kafka.connect.json.JsonConverter",
            "value.converter": "org.apache.kafka.connect.json.JsonConverter",
            "offset.storage.file.filename": self.folder / "offsets",
            "offset.flush.interval.ms": self.saves_every_ms,
            "plugin.discovery": "service_load",
        }
        connector = {
            "name": self.topic,
            "topic.prefix": "shop",
            "database.hostname": "127.0.0.1",
            "table.include.list": r".*\.(links|signals)",
            "skipped.operations": "none",
            "notification.enabled.channels": "sink",
            "notification.sink.topic.name": "debezium-notifications",
            "include.schema.changes": "false",
            "poll.interval.ms": 50,
            "schema.history.internal.file.filename": self.folder / "history",
            "transforms": "route",
            "transforms.route.type": "org.apache.kafka.connect.transforms.RegexRouter",
            "transforms.route.regex": ".*links",
            "transforms.route.replacement": self.topic,
        }
        files = [self.folder / "worker.properties", self.folder / "connector.properties"]
        for file, lines in zip(files, [worker, connector | database.settings | (settings or {})], strict=True):
            file.write_text("".join(f"{name}={value}\n".replace("\\", "\\\\") for name, value in lines.items()))
        java = ["java", "-Xmx512m", "-cp", f"{os.environ['DEBEZIUM_JARS']}/*"]
        with (self.folder / "debezium.log").open("a") as log:
            main = "org.apache.kafka.connect.cli.ConnectStandalone"
            self.process = subprocess.Popen([*java, main, *files], stdout=log, stderr=log)

    def stop(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.wait()

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
