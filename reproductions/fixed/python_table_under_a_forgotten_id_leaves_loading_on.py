#!/usr/bin/env python3
"""Another large table under a used id that is over 300 epochs old fails, and every later epoch says `loading`.

None of its rows is applied, so the call should clear the mark that it set, as it does while the id is remembered.

`--control` sends it while the id is remembered.
"""

from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy
import pyarrow
from clients_harness import IS_CONTROL, finish, one_node, tidewater
from harness import verdict

accounts = numpy.arange(1_500_000) % 1000
table = pyarrow.table({"from": accounts, "to": accounts + 1000, "delta": numpy.ones_like(accounts)})
with TemporaryDirectory() as folder, ExitStack() as stack:
    with one_node(folder=folder):
        # Or ids would last five minutes.
        settings = Path(folder) / "cluster.toml"
        settings.write_text('keep = "0s"\n' + settings.read_text())
    client = stack.enter_context(one_node(folder=folder))
    client.send(table, batch_id=("import", 1))
    for _ in range(1 if IS_CONTROL else 330):
        epoch = finish(client)
    with suppress(tidewater.Unknown):
        tidewater.Client(client.addresses).send(table.slice(5), batch_id=("import", 1), epoch=epoch + 1)
    heard = [client.wait_for(finish(client)) for _ in range(5)]

changes, loading = sum(it.changes for it in heard), sum(it.loading for it in heard)
verdict(not loading, f"{changes} rows were applied, and {loading} of the next 5 epochs say `loading`")
