"""When the Python client's `send` returns, the very rows that it was given are saved."""

import contextlib
import csv
import enum
import ipaddress
import itertools
import sqlite3
import uuid
from collections import namedtuple
from collections.abc import Iterable, Iterator
from decimal import Decimal

import numpy
import pandas
import pyarrow
import pytest
import tidewater
from test_python_resending import FORBIDDEN, FORGOTTEN, ROWS, SAVED, node, unknown  # noqa: F401
from tidewater import _tables

# ruff: noqa: F811
BODY = b"from,to,delta\r\n1,2,1\r\n3,4,1\r\n"


@pytest.mark.parametrize(
    "value", [float("nan"), pandas.NA, pandas.NaT, None, 12.0, numpy.float32(1), True, b"ann", memoryview(b"a")]
)
def test_a_value_that_spells_no_id_is_neither_sent_nor_looked_up(node, value):
    node.replies, client = [SAVED] * 2, tidewater.Client(node.address, stall_timeout=2)
    for row in [("ann", value, 1), {"from": "ann", "to": value, "delta": 1}]:
        with pytest.raises(tidewater.Refused, match="row 2: an id"):
            client.send([("bob", "phone", 1), row])
    for read in [client.ring, lambda it: client.lookup([it]), lambda it: client.path("ann", it)]:
        with pytest.raises(tidewater.Rejected, match="an id"):
            read(value)
    assert not node.puts


def test_exact_ids_of_any_type_are_sent_as_they_are_spelled(node):
    node.replies, name = [SAVED], enum.Enum("Name", {"ANN": "ann"}, type=str).ANN
    rows = [(numpy.uint64(2**64 - 1), Decimal("12.00"), numpy.int8(1)), (name, uuid.UUID(int=0), 1)]
    tidewater.Client(node.address).send(rows)
    assert node.puts[0][1].decode().split()[1:] == [f"{2**64 - 1},12,1", f"ann,{uuid.UUID(int=0)},1"]


def test_rows_that_name_their_fields_are_not_misread_by_position(node):
    node.replies, client = [SAVED] * 3, tidewater.Client(node.address)
    frame = pandas.DataFrame(ROWS, columns=["from", "to", "delta"])
    client.send(frame.itertuples(index=False))
    client.send(row for _, row in frame[["delta", "from", "to"]].iterrows())
    client.send([namedtuple("Flag", "value account")(0, 1)], input="flags")
    assert [body for _, body in node.puts] == [BODY, BODY, b"account,value\r\n1,0\r\n"]
    for rows in [frame[["delta", "from", "to"]].itertuples(index=False), [{"from": 1, "to": 2}], ["121"]]:
        with pytest.raises(tidewater.Refused):
            client.send(rows)


def test_records_addresses_and_blank_lines_are_taken(node):
    node.replies, client = [SAVED] * 4, tidewater.Client(node.address)
    frame = pandas.DataFrame(ROWS, columns=["from", "to", "delta"])
    client.send(frame[["delta", "from", "to"]].to_records(index=False))
    client.send(numpy.array(ROWS, dtype="u8,u8,i1"))
    client.send(csv.reader(["1,2,1", "", "3,4,1"]))
    client.send([(ipaddress.ip_address("2001:db8::1"), ipaddress.ip_network("192.0.2.0/24"), 1)])
    assert [body for _, body in node.puts] == [BODY] * 3 + [b"from,to,delta\r\n2001:db8::1,192.0.2.0/24,1\r\n"]


def test_a_frames_index_does_not_fill_in_for_a_missing_column(node):
    frame = pandas.DataFrame({"payer": [7], "payee": [1]})
    for rows in [frame.itertuples(), frame.to_records()]:
        with pytest.raises(tidewater.Refused, match="lacks the columns"):
            tidewater.Client(node.address).send(rows)


def test_a_tables_uuids_are_spelled_as_a_rows_are(node):
    node.replies, name = [SAVED], uuid.UUID(int=7)
    accounts = pyarrow.array([name.bytes], pyarrow.uuid())
    tidewater.Client(node.address).send(pyarrow.table({"account": accounts, "value": [True]}), input="flags")
    assert pyarrow.ipc.open_stream(node.puts[0][1]).read_all()["account"].to_pylist() == [str(name)]


def test_a_refused_cursor_is_taken_only_with_a_new_query(node):
    node.replies, client = [SAVED], tidewater.Client(node.address)
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        cursor = database.execute("values (null, 2, 1), (3, 4, 1)")
        with pytest.raises(tidewater.Refused, match="missing"):
            client.send(cursor)
        with pytest.raises(ValueError, match="give a new one"):
            client.send(cursor)
        client.send(cursor.execute("values (1, 2, 1), (3, 4, 1)"))
    assert [body for _, body in node.puts] == [BODY]


def interrupt():
    raise KeyboardInterrupt


@pytest.mark.parametrize("make", [iter, lambda rows: (row for row in rows)])
def test_an_iterator_that_was_read_before_an_interruption_is_resent_whole(node, make):
    node.replies, client, rows = [SAVED], tidewater.Client(node.address), make(ROWS)
    client.status = interrupt
    with pytest.raises(KeyboardInterrupt) as raised:
        client.send(rows)
    tidewater.Client(node.address).send(rows, batch_id=raised.value.batch_id)
    assert [body for _, body in node.puts] == [BODY]


def test_what_is_left_of_an_iterator_does_not_pass_for_all_of_it(node):
    node.replies, client = [FORBIDDEN, FORGOTTEN] + [SAVED] * 3, tidewater.Client(node.address)
    half_read = map(lambda row: row or interrupt(), [ROWS[0], None, ROWS[1]])
    for rows in [iter(ROWS), iter(ROWS), half_read]:
        with pytest.raises((tidewater.Error, KeyboardInterrupt)):
            client.send(rows)
        with pytest.raises(ValueError, match="give a new one"):
            client.send(rows)
        tidewater.discard_unsent()
    assert len(node.puts) == 2


class ProgressBar:
    """Like tqdm's, it has a length and no `__next__`, whatever it wraps."""

    def __init__(self, rows: Iterable[object]) -> None:
        self.rows = rows

    def __len__(self) -> int:
        return len(ROWS)

    def __iter__(self) -> Iterator[object]:
        yield from self.rows


def test_a_wrapper_does_not_hide_that_its_iterator_is_used(node):
    node.replies, client = [FORBIDDEN, FORBIDDEN, SAVED, SAVED, SAVED], tidewater.Client(node.address)
    for rows in map(ProgressBar, [iter(ROWS), map(lambda row: row or interrupt(), [ROWS[0], None, ROWS[1]])]):
        with pytest.raises((tidewater.Error, KeyboardInterrupt)):
            client.send(rows)
        with pytest.raises(ValueError, match="give a new one"):
            client.send(rows)
        tidewater.discard_unsent()
    with pytest.raises(tidewater.Refused):
        client.send(rows := ProgressBar(ROWS))
    client.send(rows)
    assert [body for _, body in node.puts] == [BODY] * 3


@pytest.mark.parametrize("wrap", [ProgressBar, lambda rows: itertools.islice(rows, 1)])
@pytest.mark.parametrize("first", [ROWS[0], (None, 2, 1)])
def test_a_new_wrapper_does_not_pass_for_new_rows(node, wrap, first):
    node.replies, rows = [FORBIDDEN, SAVED], iter([first, ROWS[1]])
    with pytest.raises(tidewater.Refused):
        tidewater.Client(node.address).send(wrap(rows))
    sent = len(node.puts)
    with pytest.raises(ValueError, match="iterator"):
        tidewater.Client(node.address).send(wrap(rows))
    assert len(node.puts) == sent


def test_an_iterator_may_follow_a_failure_if_it_has_the_same_rows_or_those_are_discarded(node):
    node.replies, client = [FORBIDDEN, SAVED, SAVED, FORBIDDEN, SAVED], tidewater.Client(node.address)
    with pytest.raises(tidewater.Refused):
        client.send(iter(ROWS))
    client.send(iter(ROWS))
    client.send(iter(ROWS[:1]))
    with pytest.raises(tidewater.Refused):
        client.send(iter(ROWS[:1]))
    with pytest.raises(ValueError, match="discard_unsent"):
        client.send(rows := iter(ROWS))
    tidewater.discard_unsent()
    client.send(rows)
    assert node.puts[1][1] == node.puts[-1][1] == BODY


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    """A node, for which any table is large, and has pieces of ten rows."""
    monkeypatch.setattr(_tables, "LARGEST_BATCH_BYTES", 0)
    monkeypatch.setattr(_tables, "PIECE_ROWS", 10)
    return start_cluster(nodes=1, keep="0s")


def table(accounts=range(1, 51)):
    return pyarrow.table({"from": [0] * 50, "to": accounts, "delta": [1] * 50})


def before_piece(client, number, action):
    """The same client, which takes `action` just before it sends that piece."""
    put, pieces = client._nodes.put, iter(range(1000))

    def put_after_action(path, producer, epoch, content):
        if "/batches/" in path and "arrow" in content.content_type and next(pieces) == number:
            action()
        return put(path, producer, epoch, content)

    client._nodes.put = put_after_action
    return client


def test_forgotten_pieces_count_only_for_the_table_that_they_were_cut_from(cluster):
    client, chosen = cluster.client(), ("import", 7)
    with contextlib.suppress(KeyboardInterrupt):
        before_piece(cluster.client(), 3, interrupt).send(table(), batch_id=chosen)
    for epoch in range(320):
        client.close(epoch)
        client.wait_for(epoch)
    batch_id = chosen
    for _ in range(3):
        batch_id = unknown(client, table(range(50, 0, -1)), batch_id=batch_id)
    client.close(cluster.client().send(table(), batch_id=chosen))
    assert client.links(0, client.wait_for(320).epoch)["sum"].to_pylist() == [1] * 50


def test_the_pieces_of_a_table_do_not_depend_on_its_chunks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_tables, "LARGEST_BATCH_BYTES", 0)
    monkeypatch.setattr(_tables, "PIECE_BYTES", 150)
    rows = [{"account": "a" * (it % 7), "number": it, "value": it % 3 > 0} for it in range(50)]
    tables = [
        pyarrow.concat_tables(pyarrow.Table.from_pylist(rows[at : at + size]) for at in range(0, 50, size))
        for size in (50, 7, 1)
    ]
    assert len({tuple(_tables.streams(it, list(rows[0]))[0]) for it in tables}) == 1


def test_another_table_under_a_used_id_fails_and_leaves_no_mark(cluster):
    cluster.client().send(table().slice(0, 30), epoch=0, batch_id=("import", 7))
    for other in [table().slice(0, 20), table(), table(range(50, 0, -1))]:
        unknown(cluster.client(), other, epoch=0, batch_id=("import", 7))
    cluster.client().close(0)
    heard = cluster.client().wait_for(0)
    assert (heard.changes, heard.loading) == (30, False)


def test_a_pinned_table_is_refused_whole_or_finished_when_its_epoch_closes(cluster):
    client = cluster.client()
    with pytest.raises(tidewater.Refused, match="closed without"):
        before_piece(cluster.client(), 0, lambda: client.close(0)).send(table(), epoch=0)
    assert before_piece(cluster.client(), 2, lambda: client.close(1)).send(table(), epoch=1) == 2
    client.close(2)
    heard = [client.wait_for(epoch) for epoch in range(3)]
    assert [it.changes for it in heard] == [0, 20, 30] and [it.loading for it in heard[1:]] == [True, False]
    assert [client.evidence(1, epoch)["loading"] for epoch in (1, 2)] == [True, False]


def test_a_subscription_begins_when_it_is_made_and_not_when_it_is_first_read(cluster):
    client = cluster.client()
    client.close(0)
    client.wait_for(0)
    announcements = client.announcements()
    client.close(1)
    client.wait_for(1)
    assert next(announcements).epoch == 0
