#!/usr/bin/env python3
# Runs only when named.
"""With text ids, `load` reads a tab-separated list of accounts as one column, and flags accounts that do not exist.

pandas' `to_csv(sep="\\t")` begins with an unnamed index column, and docs/inputs.md lets a tab end every line. In both
files the header, split at commas and trimmed, is just `account`. So the ids are `0<TAB>ann` and `ann<TAB>`, `load`
reports success with no note about a column, and the fraudster's ring gets no alert.

With --control, the same files have semicolons.
"""

import tempfile
from pathlib import Path

from clients_harness import IS_CONTROL, command, one_node
from harness import verdict

FILES = {"an index column": "\taccount\n0\tann\n1\tbob\n", "a tab that ends each line": "account\t\nann\t\nbob\t\n"}

found = {}
for name, text in FILES.items():
    with tempfile.TemporaryDirectory() as folder, one_node(ids="text") as client:
        (file := Path(folder, "fraudsters.tsv")).write_text(text.replace("\t", ";") if IS_CONTROL else text)
        status, said = command(client, "load", file, "--input", "flags")
        found[name] = said if status else sorted(client.export("flags")["account"].to_pylist())
verdict(all(it == ["ann", "bob"] for it in found.values()), f"ann and bob should be flagged: {found}")
