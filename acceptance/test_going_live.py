"""docs/going-live.md, followed to the letter. Only the port and the topic have other names."""

import json
import os
import re
import signal
import subprocess
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from cluster import PROGRAM, eventually, ports_for_a_cluster
from receiver import Receiver

PAGE = (Path(__file__).parents[1] / "docs/going-live.md").read_text()
EXAMPLE, ANSWER, ALERT = map(json.loads, re.findall(r"```json\n(.*?)```", PAGE, re.DOTALL))
END_OF_STEP = "\n=====\n"


def payment(when, customer, device, card, status="ok"):
    return EXAMPLE | {"ts": when, "customer_id": customer, "device": {"id": device}, "card_fp": card, "status": status}


def publish(topic, event):
    topic.write([json.dumps(event, default=str).encode()], timestamp_ms=int(event["ts"].timestamp() * 1000))


def test_the_page_leads_from_a_table_and_a_topic_to_an_answer_and_an_alert(tmp_path, topic):
    exported, day, port = datetime.now(UTC) - timedelta(hours=1), timedelta(days=1), ports_for_a_cluster()
    past = [payment(exported - day, 7, "d1", "c9"), payment(exported - day, 7, "unknown", None)]
    past += [payment(exported - 91 * day, 1, "d1", "c1"), payment(exported - day, 2, "d1", "c2", "failed")]
    past += [payment(exported - day, it, "unknown", f"c{it}") for it in range(100, 300)]
    past += [payment(exported - day, it, "till", f"c{it}") for it in range(300, 330)] + [past[-1] | {"customer_id": 50}]
    wide = pa.Table.from_pylist([it | {f"note_{column}": "x" for column in range(20)} for it in past])
    pq.write_to_dataset(wide, tmp_path / "payments", partition_cols=["status"])
    (tmp_path / "fraudsters.csv").write_text("customer_id,reason\n7,chargeback\n300,chargeback\n")
    publish(topic, payment(exported - day, 3, "d1", "never exported, so never read"))
    publish(topic, payment(exported + timedelta(minutes=1), 301, "till", "c300"))

    steps = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)
    script = "".join(f"{step}printf '{END_OF_STEP}'\n" for step in steps) + "wait"
    script = re.sub(r":740(\d)", lambda it: f":{port + int(it[1])}", script)
    script = script.replace("up cluster", f"up cluster --port {port}")
    script, receiver = script.replace("--topic payments", f"--topic {topic.name}"), Receiver()
    given = {"EXPORTED": exported.isoformat(), "BROKERS": topic.broker.address, "CASES": receiver.url}
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/tidewater").symlink_to(PROGRAM)
    given |= {"PATH": f"{tmp_path}/bin:{os.environ['PATH']}"}
    with (said := tmp_path / "said").open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-ec", script], cwd=tmp_path, env=os.environ | given, stdout=output, start_new_session=True
        )
    try:
        eventually(lambda: said.read_text().count(END_OF_STEP) == len(steps) or shell.poll() is not None)
        dry_run, _, loads, _, reply, _ = said.read_text().split(END_OF_STEP)
        assert re.search(r"Likely placeholders.*\n  'device:unknown'", dry_run)
        assert loads.endswith("customer:7,3,1,1,1,1\ncustomer:300,2,1,1,0,1\n")
        assert json.loads(reply)["hypothetical"] and json.loads(reply)["accounts"][0].items() >= ANSWER.items()

        eventually(lambda: receiver.taken)
        publish(topic, payment(datetime.now(UTC), 900, "d1", "c900"))
        eventually(lambda: len(receiver.taken) > 1)
        since_export, alert = receiver.taken
        assert since_export["joined"] == ["customer:301", "card:c301"]
        assert alert.items() >= ALERT.items() and len(alert["evidence"]["links"]) == 4
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shell.wait()
        receiver.stop()
