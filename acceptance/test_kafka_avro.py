"""Avro, whose schemas come from a registry."""

import base64
import json
import ssl
import subprocess

from cluster import eventually
from connector import SET_ASIDE, Tally, refusal, star
from registry import Registry, record
from secure_broker import certify

ROW = record("Row", payer="long", payee="long")
SCHEMAS = {
    "/schemas/ids/1": {"schema": json.dumps(record("Link", payer="long", payee="long", delta="int"))},
    "/schemas/ids/2": {"schema": json.dumps(record("Link", delta="int", payee=["null", "string"], payer="long"))},
    "/schemas/ids/3": {
        "schema": json.dumps(record("Envelope", before=["null", "Row"], after=["null", "Row"], op="string")),
        "references": [{"name": "Row", "subject": "a row", "version": 4}],
    },
    "/subjects/a%20row/versions/4": {"schema": json.dumps(ROW)},
    "/schemas/ids/4": {"schemaType": "JSON", "schema": "{}"},
    "/schemas/ids/5": {"schemaType": "PROTOBUF", "schema": ""},
}
COLUMNS = ("--columns", "from=payer,to=payee")


def avro(schema, *values):
    """Strings and small numbers, among which are the choices of unions."""
    parts = [bytes([2 * len(it)]) + it if isinstance(it, bytes) else bytes([2 * it]) for it in values]
    return b"\0" + schema.to_bytes(4) + b"".join(parts)


def test_each_version_of_a_schema_is_fetched_once_from_a_registry_that_was_down(start_cluster, topic, tmp_path):
    tally = Tally(cluster := start_cluster())
    certify(tmp_path, "registry")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "registry.pem", tmp_path / "registry.key")
    registry = Registry(SCHEMAS, "Basic " + base64.b64encode(b"me:s3cret:").decode(), tls)
    (properties := tmp_path / "client.properties").write_text(f"""
        bootstrap.servers={topic.broker.address}
        schema.registry.url={registry.url}/
        schema.registry.ssl.truststore.location={tmp_path}/registry.pem
        basic.auth.credentials.source=USER_INFO
        basic.auth.user.info=me:s3cret:
    """)
    insert, update = avro(3, 0, 1, 0, 9, b"c"), avro(3, 1, 0, 9, 1, 0, 3, b"u")
    as_json = avro(4) + b'{"payer": 0, "payee": 4, "delta": 1}'
    topic.write([avro(1, 0, 1, 1), avro(2, 1, 1, b"2", 0), insert, update, as_json], partition=0)

    registry.is_down = True
    connector = topic.connect(cluster, *COLUMNS, properties=properties, stderr=subprocess.PIPE, text=True)
    eventually(lambda: registry.asked)
    registry.is_down = False
    tally.reaches(6)
    topic.write([avro(1, 0, 5, 1)])
    tally.reaches(7)

    links = cluster.client().get("/v1/accounts/0/links")["links"]
    assert {int(it["to"]): it["sum"] for it in links} == dict.fromkeys(range(1, 6), 1)
    assert registry.asked.count(("/schemas/ids/1", 200)) == 1
    connector.kill()
    assert "s3cret" not in connector.communicate()[1]


def test_a_record_that_the_registry_cannot_explain_stops_the_connector(start_cluster, topic):
    cluster, flags = start_cluster(), (*COLUMNS, "--schema-registry", Registry(SCHEMAS).url)
    topic.write([avro(9, 0, 1, 1), avro(5, 0, 1, 1), avro(1, 0, 1)], partition=0)
    for offset, cause in enumerate(["does not have", "Protobuf", "does not fit"]):
        said = refusal(topic, cluster, *flags, "--set-aside-before", f"0:{offset}")
        assert f"offset {offset} " in said and cause in said
    assert "401" in refusal(topic, cluster, "--schema-registry", Registry(SCHEMAS, "another").url)
    assert "s3cret" not in refusal(topic, cluster, "--schema-registry", flags[-1].replace("//", "//me:s3cret@"))


def test_an_unsent_round_gives_the_same_rows_whatever_the_flags_are_later(start_cluster, topic):
    tally, url = Tally(cluster := start_cluster()), Registry(SCHEMAS).url
    topic.create(".rejected", **{"max.message.bytes": "1"})
    topic.write([avro(1, 0, 1, 1), b"malformed"], partition=0)
    assert ".rejected" in refusal(topic, cluster, *COLUMNS, "--schema-registry", url, SET_ASIDE)
    topic.delete(".rejected")

    assert "--schema-registry" in refusal(topic, cluster)
    assert "does not have" in refusal(topic, cluster, "--schema-registry", Registry({}).url)
    topic.write(star(3, 1))
    topic.connect(cluster, "--schema-registry", url)
    tally.reaches(2)
    assert cluster.client().ring(0).size == 3


def test_a_schema_that_one_registry_lacks_is_taken_from_another(start_cluster, topic):
    topic.write([avro(1, 0, 1, 1)])
    urls = f"{Registry({}).url},{Registry(SCHEMAS).url}"
    topic.connect(cluster := start_cluster(), *COLUMNS, "--schema-registry", urls)
    Tally(cluster).reaches(1)
