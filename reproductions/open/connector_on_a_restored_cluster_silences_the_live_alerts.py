#!/usr/bin/env python3
# Runs only when named.
"""A connector with `--alerts` feeds a live cluster. A backup is restored for a drill, and the same command is pointed
at the restored cluster, as docs/kafka.md says. That copy takes over `NAME.alerts`, and the first stands by without a
word, as if both fed one cluster. An account is then flagged in the live cluster, and its alert is not written while the
drill lasts.

With --control, the second connector feeds the live cluster too.
"""

import subprocess
import time

from harness import run, verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker

with running_broker() as broker, Cluster() as live:
    topic = Topic(broker, live, "links")
    first = topic.connect("--alerts")
    topic.write([b"1,2,1"])
    topic.drain()
    run(live.binary, "backup", url := f"file://{live.folder}/store", "--to", live.addresses)
    restored = Cluster()
    restored.forming = "--from", url
    with restored:
        flags = (
            "--brokers",
            broker.address,
            "--topic",
            "links",
            "--alerts",
            "--to",
            (live if CONTROL else restored).addresses,
        )
        topic.connectors.append(subprocess.Popen([live.binary, "kafka", *flags], stderr=subprocess.DEVNULL))
        time.sleep(12)
        live.put("account,value\n1,true\n", "flags")
        def has_ended():
            return time.sleep(0.5) or first.poll() or topic.read(".alerts")
        seconds = within(35, has_ended)
        print("the live connector last said:", topic.log.read_text().splitlines()[-1])
        verdict(
            seconds is not None,
            "the live alert was not written in 35 s" if seconds is None else "the alert came, or the connector stopped",
        )
