"""Text passes through the Python client as it is, whichever characters it holds."""

import csv
import io
from types import SimpleNamespace

import tidewater
from tidewater._rows import encode

TEXTS = [" a ", 'a"b', "a,b", "a\nb", "a\rb", "a\x0bb", "a\x1cb", "a\u2028b"]


def test_no_character_splits_a_row_of_a_batch():
    body = encode([(text, 1) for text in TEXTS], ["note", "delta"]).body
    assert [row["note"] for row in csv.DictReader(io.StringIO(body.decode(), newline=""))] == TEXTS


def test_no_character_splits_a_row_of_a_feed():
    feed, client = io.StringIO(), tidewater.Client()
    csv.writer(feed).writerows([("note", "delta"), *((text, 1) for text in TEXTS)])
    client._nodes.request = lambda *_: SimpleNamespace(data=feed.getvalue().encode())
    assert [row["note"] for row in client.changes(0)] == TEXTS


def test_a_feed_is_read_however_long_its_fields():
    rows, client = [{"note": "x" * 200_000, "delta": "1"}, {"note": '",' * 200_000, "delta": "-1"}], tidewater.Client()
    client._nodes.request = lambda *_: SimpleNamespace(data=encode(rows, ["note", "delta"]).body)
    assert list(client.changes(0)) == rows
