"""A real Kafka broker for a test to start and kill, and a topic with the connectors that read it."""

import contextlib
import json
import socket
import subprocess
import threading
from pathlib import Path

import kafka
from cluster import PROGRAM, TOOLS, eventually, free_ports

JAVA = ["java", "-Xmx512m", "-cp", f"{TOOLS}/kafka/*"]
SETTINGS = """
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@controller:{controller}
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller},RELAYED://127.0.0.1:{relayed}
advertised.listeners=CONTROLLER://controller:{controller},PLAINTEXT://127.0.0.1:{port},RELAYED://127.0.0.1:{relay}
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,RELAYED:PLAINTEXT
log.dirs={folder}/data
num.partitions=3
log.cleaner.backoff.ms=1000
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
offsets.topic.num.partitions=1
transaction.state.log.num.partitions=1
"""
SECOND_SETTINGS = """
process.roles=broker
node.id=2
controller.quorum.voters=1@controller:{controller}
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://127.0.0.1:{port}
log.dirs={folder}/data
"""


def with_settings(flags: list[str]) -> list[str]:
    """Adds the right settings to the flags of a connector of Debezium's events, unless they name others."""
    if "--debezium-set-up" not in flags or {"--kafka-connect", "--debezium-settings"} & set(flags):
        return flags
    return [*flags, "--debezium-settings", str(Path(__file__).with_name("debezium.properties"))]


class Broker:
    """A Kafka cluster of one. It can also be reached through `relay`."""

    def __init__(self, folder):
        self.folder, self.port, self.settings = folder, free_ports(4), folder / "server.properties"
        self.address, self.relay = f"127.0.0.1:{self.port}", Relay(self.port + 3, to=self.port + 2)
        ports = dict(port=self.port, controller=self.port + 1, relayed=self.port + 2, relay=self.port + 3)
        self.settings.write_text(SETTINGS.format(folder=folder, **ports))
        self._format(controller_at="127.0.0.1")

    def _format(self, controller_at):
        hosts = self.folder / "hosts"
        hosts.write_text(f"{controller_at} controller\n127.0.0.1 localhost {socket.gethostname()}\n")
        self.java = [*JAVA, f"-Djdk.net.hosts.file={hosts}"]
        format_disk = ["kafka.tools.StorageTool", "format", "-t", "dGlkZXdhdGVyLXRlc3RzMA", "-c"]
        subprocess.run([*self.java, *format_disk, self.settings], check=True)

    def start(self):
        def listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        self.process = subprocess.Popen([*self.java, "kafka.Kafka", self.settings])
        eventually(listening)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def admin(self):
        return contextlib.closing(kafka.KafkaAdminClient(bootstrap_servers=self.address))


class SecondBroker(Broker):
    """Joins the cluster of `first`, whose controller it reaches only through `relay`."""

    def __init__(self, folder, first):
        self.folder, self.port, self.settings = folder, free_ports(1), folder / "server.properties"
        self.address, controller = f"127.0.0.1:{self.port}", first.port + 1
        self.relay = Relay(controller, to=controller, host="127.0.0.2")
        self.settings.write_text(SECOND_SETTINGS.format(folder=folder, port=self.port, controller=controller))
        self._format(controller_at="127.0.0.2")


class Relay:
    """Passes connections on to another port, and can make those that are open fall silent."""

    def __init__(self, port, to, host="127.0.0.1"):
        self.address, self.silences, self.is_cut = f"{host}:{port}", [], False
        listener = socket.create_server((host, port))
        threading.Thread(target=self._accept, args=(listener, to), daemon=True).start()

    def silence(self):
        for is_silent in list(self.silences):
            is_silent.set()

    def cut(self):
        """Hangs up on later connections, too."""
        self.is_cut = True
        self.silence()

    def _accept(self, listener, to):
        while True:
            near, is_silent = listener.accept()[0], threading.Event()
            self.silences.append(is_silent)
            if self.is_cut:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", to))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._pump, args=(*ends, is_silent), daemon=True).start()

    @staticmethod
    def _pump(source, sink, is_silent):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not is_silent.is_set():
                    sink.sendall(data)


class Topic:
    """A topic of changes, and the connectors that read it."""

    def __init__(self, broker, name):
        self.broker, self.name, self.connectors, self.producer = broker, name, [], None
        self.assurances = ["--clocks-agree"]
        self.open()

    def open(self):
        """Makes the topic if need be, with a producer that knows nothing of its past."""
        if self.producer:
            self.producer.close()
        self.producer = kafka.KafkaProducer(bootstrap_servers=self.broker.address, compression_type="gzip")
        self.producer.partitions_for(self.name)

    def close(self):
        self.disconnect()
        self.producer.close()

    def write(self, values, suffix="", **where):
        """Each of the `values` may be a pair of a value and its key."""
        records = [it if isinstance(it, tuple) else (it,) for it in values]
        sent = [self.producer.send(self.name + suffix, *record, **where) for record in records]
        self.producer.flush()
        assert all(future.succeeded() for future in sent)

    def read(self, suffix):
        consumer = kafka.KafkaConsumer(bootstrap_servers=self.broker.address)
        partition = kafka.TopicPartition(self.name + suffix, 0)
        consumer.assign([partition])
        consumer.seek_to_beginning()
        end = consumer.end_offsets([partition])[partition]
        values = [json.loads(next(consumer).value) for _ in range(end)]
        consumer.close()
        return values

    def alerts(self):
        """Those that are committed."""
        consumer = kafka.KafkaConsumer(bootstrap_servers=self.broker.address, isolation_level="read_committed")
        with contextlib.closing(consumer):
            if f"{self.name}.alerts" not in consumer.topics():
                return []
            consumer.assign([partition := kafka.TopicPartition(f"{self.name}.alerts", 0)])
            consumer.seek_to_beginning()
            end, alerts = consumer.end_offsets([partition])[partition], []
            while consumer.position(partition) < end:
                alerts += [json.loads(it.value) for it in consumer.poll(100).get(partition, [])]
            return alerts

    def committed(self, group=None):
        """What a lag monitor finds for each partition."""
        group = group or f"tidewater-{self.name}"
        consumer = kafka.KafkaConsumer(bootstrap_servers=self.broker.address, group_id=group)
        with contextlib.closing(consumer):
            return [consumer.committed(kafka.TopicPartition(self.name, it)) or 0 for it in range(3)]

    def create(self, suffix, **settings):
        with self.broker.admin() as admin:
            admin.create_topics([kafka.admin.NewTopic(self.name + suffix, 1, 1, topic_configs=settings)])

    def delete(self, *suffixes):
        names = [self.name + suffix for suffix in suffixes]
        with self.broker.admin() as admin:
            admin.delete_topics(names)
            eventually(lambda: not set(names) & set(admin.list_topics()))

    def segment(self, suffix=""):
        """The file in which the broker keeps partition 0."""
        return self.broker.folder / "data" / f"{self.name}{suffix}-0" / f"{0:020}.log"

    def connect(self, cluster, *flags, through=None, properties=None, **options):
        brokers, nodes = (through or self.broker).address, ",".join(cluster.addresses)
        source = ["--properties", properties] if properties else ["--brokers", brokers]
        command = [PROGRAM, "kafka", *source, "--topic", self.name, "--to", nodes, *self.assurances, *flags]
        command = with_settings(command) if options.get("executable", PROGRAM) == PROGRAM else command
        self.connectors.append(subprocess.Popen(command, **options))
        return self.connectors[-1]

    def disconnect(self):
        for connector in self.connectors:
            connector.kill()
            connector.wait()
