"""The connector logs in over TLS, with only the rights that docs/kafka.md lists, and shows no password."""

import contextlib
import itertools
import random
import subprocess
import time

import pytest
from broker import Topic
from cluster import eventually
from connector import Tally, star, wait_until_applied, why_it_stops
from kafka import admin as kafka
from secure_broker import PASSWORD, SCRAM, SecureBroker


@pytest.fixture(scope="module")
def broker(tmp_path_factory):
    broker = SecureBroker(tmp_path_factory.mktemp("secure"))
    try:
        broker.start()
        with broker.admin() as admin:
            users = [kafka.UserScramCredentialUpsertion(*it, PASSWORD) for it in SCRAM.items()]
            admin.alter_user_scram_credentials(users)
        yield broker
    finally:
        broker.kill()


def grant(topic, user):
    kinds, exactly, prefixed = kafka.ResourceType, "LITERAL", "PREFIXED"
    rights = [
        (kinds.TOPIC, topic.name, exactly, "READ DESCRIBE_CONFIGS"),
        (kinds.TOPIC, f"{topic.name}.", prefixed, "READ WRITE CREATE"),
        (kinds.GROUP, f"tidewater-{topic.name}", exactly, "READ"),
        (kinds.TRANSACTIONAL_ID, f"tidewater-{topic.name}", exactly, "WRITE"),
    ]
    acls = [
        kafka.ACL(
            f"User:{user}",
            "*",
            kafka.ACLOperation[operation],
            kafka.ACLPermissionType.ALLOW,
            kafka.ResourcePattern(kind, name, kafka.ACLResourcePatternType[pattern]),
        )
        for kind, name, pattern, operations in rights
        for operation in operations.split()
    ]
    with topic.broker.admin() as admin:
        admin.create_acls(acls)


def connect(topic, cluster, properties, **options):
    (file := cluster.folder / f"{len(topic.connectors)}.properties").write_text(properties, encoding="utf-8")
    return topic.connect(cluster, "--alerts", properties=file, **options)


def test_each_way_to_log_in_works_and_no_password_is_shown(start_cluster, broker):
    tally = Tally(cluster := start_cluster())
    logins = {user: broker.login(user) for user in ["plain", *SCRAM]}
    logins["CN=client"] = f"""
        bootstrap.servers={broker.with_certificates}
        security.protocol=SSL
        ssl.ca.location={broker.folder}/broker.pem
        ssl.keystore.location={broker.folder}/client.p12
        ssl.keystore.password=for-the-store
    """
    for count, (user, login) in enumerate(logins.items(), start=1):
        with contextlib.closing(Topic(broker, f"login-{count}")) as topic:
            grant(topic, user)
            topic.write(star(count, 1))
            with open(log := cluster.folder / "log", "w") as said:
                connect(topic, cluster, login + "debug=all", stderr=said)
            tally.reaches(count)
        assert "librdkafka" in (said := log.read_text()) and "s3cret" not in said and "for-the-store" not in said


def test_a_refused_login_and_an_untrusted_broker_are_named(start_cluster, topic):
    cluster, broker = start_cluster(), topic.broker
    cases = [
        (broker.login("plain", "s3cret?"), "Authentication failed"),
        (broker.login("sha256", "s3cret?"), "Authentication failed"),
        (broker.login().replace("broker.pem", "client.pem"), "certificate verify failed"),
        (broker.login().replace("127.0.0.1", "localhost"), "certificate verify failed"),
        (broker.login().replace("broker.pem", "broker.p12"), "is not PEM"),
        (broker.login(), "authorization failed"),
    ]
    for login, cause in cases:
        said = why_it_stops(connect(topic, cluster, login, stderr=subprocess.PIPE, text=True))
        assert cause in said and "s3cret" not in said


def test_each_record_and_alert_counts_once_through_kills_of_connector_broker_and_nodes(start_cluster, topic):
    cluster, broker, dice = start_cluster(epoch_every="200ms"), topic.broker, random.Random(3)
    grant(topic, "sha512")
    cluster.client().send(flags := [(0, True)], input="flags")
    connector = connect(topic, cluster, broker.login())
    for step in range(60):
        topic.write(star(1 + step * 500, 500))
        time.sleep(dice.uniform(0, 0.3))
        if step in (17, 41):
            broker.kill()
            broker.start()
            topic.open()
        if step % 20 == 10:
            cluster.kill(step // 20)
        if step % 20 == 15:
            cluster.start(step // 20)
        if step % 8 == 7:
            assert connector.poll() is None
            connector.kill()
            connector = connect(topic, cluster, broker.login())

    assert sum(it.changes for it in wait_until_applied(cluster, 30_001)) == 30_000 + len(flags)
    eventually(lambda: sum(topic.committed()) == 30_000)

    eventually(lambda: any(it["size"] == 30_001 for it in topic.alerts()))
    written = [(it["epoch"], it["size"], list(map(int, it["joined"]))) for it in topic.alerts()]
    epochs = itertools.islice(cluster.client().alerts(0), written[-1][0] + 1)
    assert written == [(epoch.epoch, it["size"], it["joined"]) for epoch in epochs for it in epoch.rings.to_pylist()]
