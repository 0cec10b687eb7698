"""`load` accounts for every byte and row of files that other programs wrote, or refuses them."""

import gzip
import struct
from datetime import date, datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from loader import Loader, NotRefused, as_feather, as_parquet, as_stream


@pytest.fixture
def node(tmp_path):
    with (loader := Loader(tmp_path)).client:
        yield loader


@pytest.fixture
def text_node(tmp_path):
    with (loader := Loader(tmp_path, "text")).client:
        yield loader


def chain(first, rows=50):
    return pa.table({"from": range(first, first + rows), "to": range(first + 1, first + rows + 1)})


@pytest.mark.parametrize("save", [as_stream, as_feather, lambda table: as_parquet(table, compression="none")])
def test_joined_tables_are_refused(node, save):
    for last in chain(100), chain(100).slice(0, 0):
        node.refuse("joined", "-", pipe=save(chain(0)) + save(last))
    assert node.rows() == []


def test_text_that_looks_like_a_seam_is_no_seam(text_node):
    table = pa.table({"from": ["PAR1PAR1"], "to": ["ARROW1ARROW1"]})
    for saved in as_parquet(table, compression="none"), as_feather(table):
        text_node.load("-", pipe=saved)
    assert len(text_node.rows()) == 1


def test_a_parquet_page_that_fails_its_checksum_is_refused(node):
    whole = as_parquet(chain(1 << 40), write_page_checksum=True, compression="none")
    damaged = bytearray(whole)
    damaged[whole.index(((1 << 40) + 20).to_bytes(8, "little")) + 2] ^= 1
    node.refuse("checksum", "-", pipe=bytes(damaged))
    assert "all 50 rows" in node.load("-", pipe=whole)


def test_a_parquet_footer_that_miscounts_its_rows_is_refused(node):
    # In Thrift, the total is written doubled, just before the list of row groups.
    saved = as_parquet(chain(0)).replace(bytes([0x16, 100, 0x19, 0x1C]), bytes([0x16, 0, 0x19, 0x1C]), 1)
    node.refuse("counts 0 rows, but its row groups 50", "-", pipe=saved)


def test_a_big_endian_stream_is_refused(node):
    table = chain(0)
    schema = table.schema.serialize().to_pybytes()
    old = schema[8:]

    def follow(at):
        return at + struct.unpack_from("<I", old, at)[0]

    def field(at, slot):
        return follow(at + struct.unpack_from("<H", old, at - struct.unpack_from("<i", old, at)[0] + 4 + 2 * slot)[0])

    # pyarrow writes no byte order. So this is a new message and schema, which point at its list of fields.
    root = struct.pack("<I5H2xiIhBx", 16, 10, 12, 8, 10, 4, 12, 16, 4, 1)
    root += struct.pack("<4HiIh10x", 8, 12, 8, 4, 8, 16 + field(field(follow(0), 2), 1), 1)
    stream = struct.pack("<iI", -1, len(root + old)) + root + old + as_stream(table)[len(schema) :]
    assert pa.ipc.open_stream(stream).read_all()["from"][1].as_py() == 1 << 56
    node.refuse("big-endian", "-", pipe=stream)


def test_sparks_far_times_stay_in_the_future_and_a_bare_date_is_refused(node):
    far = pa.array([datetime(9999, 12, 31)], pa.timestamp("us"))
    for first, (until, store_schema) in enumerate([(far, False), (far.dictionary_encode(), True)]):
        table = chain(first, 1).append_column("until", until).append_column("seen", until)
        node.load(
            "-",
            "--input",
            "sightings",
            pipe=as_parquet(table, use_deprecated_int96_timestamps=True, store_schema=store_schema),
        )
    assert [str(row[2])[:10] for row in node.rows("sightings")] == ["9999-12-31"] * 2
    dated = chain(7, 1).append_column("until", pa.array([date(2999, 1, 1)], pa.date64()))
    node.refuse("must be a time", "-", "--input", "sightings", pipe=as_feather(dated))


def test_sparks_times_keep_the_nanoseconds_that_a_files_id_has(node):
    table = chain(0, 1).append_column("until", pa.array([4 * 10**18 + 1], pa.timestamp("ns")))
    node.load("-", "--input", "sightings", pipe=as_feather(table))
    saved = as_parquet(table, use_deprecated_int96_timestamps=True, store_schema=False)
    assert "loaded already" in node.load("-", "--input", "sightings", pipe=saved)


def test_a_partitioned_table_gives_its_column_from_its_folders(node):
    links = pa.table({"from": [1, 3, 3], "to": [2, 4, 4], "delta": [1, 1, -1], "hour": [0] * 3})
    flags = pa.table({"account": [1, 2], "value": [True, False], "hour": [0] * 2})
    for name, table, column in ("links", links, "delta"), ("flags", flags, "value"):
        pq.write_to_dataset(table, node.folder / name, partition_cols=[column, "hour"])
        node.load(*(node.folder / name).glob("*/*/*"), "--input", name)
    node.refuse("`op` may say otherwise", node.write("op=d/0.csv", "from,to\n1,2\n"))
    node.refuse("must be 1 or -1", node.write("sum=0/0.csv", "from,to\n1,2\n"))
    assert (node.rows(), node.rows("flags")) == ([(1, 2, 1)], [(1, True)])


def test_no_default_is_given_while_another_column_may_say_otherwise(node):
    for cause, text, *flags in [
        ("deltas", "from,to,deltas\n1,2,1\n"),
        ("event", "from,to,event\n1,2,Add\n1,2,Remove\n3,4,\n"),
        ("sum", "payer,payee,sum\n1,2,250\n", "--columns", "from=payer,to=payee"),
        ("epoch", "epoch,a,b\n0,1,2\n", "--columns", "from=a,to=b"),
        ("Class", "ID,Class\n1,0\n2,1\n", "--columns", "account=ID", "--input", "flags"),
    ]:
        node.refuse(f"`--ignore {cause}`", node.write("a.csv", text), *flags)
    labelled = pa.table({"account": [1, 2], "bad": [True, False], "tags": [["a"], []]})
    for save in as_parquet, as_feather, as_stream:
        node.refuse("`--columns value=bad`", "-", "--input", "flags", pipe=save(labelled))
    node.load("-", "--input", "flags", "--columns", "value=bad", pipe=as_parquet(labelled))
    node.load(node.write("a.csv", "a,b,sum\n1,2,250\n"), "--columns", "from=a,to=b", "--ignore", "sum")
    node.load(node.write("b.csv", "from,to,amount,abroad\n3,4,-1,0\n5,6,20,1\n"))
    assert (node.rows(), node.rows("flags")) == ([(1, 2, 1), (3, 4, 1), (5, 6, 1)], [(1, True)])


def test_folders_are_judged_as_the_column_that_they_stand_for(node):
    table = pa.table({"account": [1, 2, 3], "is_fraud": [1, 0, None], "hour": [0, 1, 2]})
    for column in "is_fraud", "hour":
        pq.write_to_dataset(table.select(["account", column]), node.folder / column, partition_cols=[column])
    for chosen in "*", "0":
        node.refuse("`--ignore is_fraud`", *node.folder.glob(f"*/is_fraud={chosen}/*"), "--input", "flags")
    node.load(*node.folder.glob("*/is_fraud=1/*"), "--input", "flags")
    node.load(*node.folder.glob("*/is_fraud=0/*"), "--input", "flags", "--ignore", "is_fraud")
    node.load(*node.folder.glob("*/hour=*/*"), "--input", "ignored")
    assert (len(node.rows("flags")), len(node.rows("ignored"))) == (2, 3)


def test_escaped_folders_and_markers_hide_no_verdict_and_the_first_hour_is_none(node):
    table = pa.table({"from": [1, 1], "to": [2, 2], "action": ["+", "-"]})
    pq.write_to_dataset(table, node.folder / "links", partition_cols=["action"])
    (node.folder / "links/action=-_$folder$").touch()
    node.refuse("`--ignore action`", *node.folder.glob("links/*/*"))
    pq.write_to_dataset(pa.table({"account": [1], "hour": [0]}), node.folder / "flags", partition_cols=["hour"])
    node.load(*node.folder.glob("flags/*/*"), "--input", "flags")
    assert len(node.rows("flags")) == 1


def test_signs_and_missing_values_do_not_hide_a_column_that_says_otherwise(node):
    node.refuse("`--ignore action`", node.write("a.csv", "from,to,action\n1,2,+\n1,2,-\n"))
    node.refuse("`--ignore active`", node.write("a.csv", "from,to,active\n1,2,true\n3,4,false\n"))
    for null in "NA", "NULL", "\\N":
        node.refuse("`--ignore bad`", node.write("a.csv", f"account,bad\n1,1\n2,{null}\n3,0\n"), "--input", "flags")


def test_csv_that_may_have_been_cut_off_needs_the_users_word(node):
    node.refuse("cut off", "-", pipe=gzip.compress(b"from,to\n1,2\n"))
    node.refuse("cut off", node.write("a.csv", "from,to,until\n1,2,2999-01-01T00:00:00"), "--input", "sightings")
    node.refuse("cut off", node.write("a.csv", "from,to\n7,123"))
    assert node.rows() == []
    node.load("a.csv", "--complete")
    node.load(node.write("b.csv", "from,to,delta\n1,2,1"))
    node.load("-", pipe=gzip.compress(b"from,to\n3,4\nend"))
    assert node.rows() == [(1, 2, 1), (3, 4, 1), (7, 123, 1)]


def test_a_line_that_is_no_row_does_not_become_text_ids(text_node):
    text_node.refuse("cut off", "-", pipe=b"from,to\nann,bob\nend")
    for cause, text, name in [
        ("line 3: is a second header", "from,to,land\na,b,NL\nFrom,land,To\nc,NL,d\n", "links"),
        ("line 3: begins with a byte order mark", "from,to\na,b\n\ufeffa,c\n", "links"),
        ("line 3: `(1 row)`", "account\nann\n(1 row)\n", "flags"),
        ("line 2: `  `", "account\n  \nann\n", "flags"),
    ]:
        text_node.refuse(cause, text_node.write("a.csv", text), "--input", name)
    assert text_node.rows() + text_node.rows("flags") == []


def test_a_quoted_id_may_begin_with_a_byte_order_mark(tmp_path: Path) -> None:
    with (node := Loader(tmp_path, "text")).client:
        node.load(node.write("a.csv", 'account,value\r\n"\ufeffa",true\r\n"\ufeffb",true\r\n'), "--input", "flags")
        assert node.run("export", "flags", "--out", "b.csv").returncode == 0
        node.load("b.csv", "--input", "flags", "--tag", "again")
        assert [it[0] for it in node.rows("flags")] == ["\ufeffa", "\ufeffb"]


def test_a_file_of_a_kind_that_is_not_read_is_called_by_its_name(node):
    described = pq.read_metadata(pa.BufferReader(as_parquet(chain(0))))
    described.set_file_path("part-0.parquet")
    described.write_metadata_file(node.folder / "_metadata")
    node.refuse("in other files", "_metadata")
    node.refuse("compressed with Brotli", "-", pipe=as_parquet(chain(0), compression="brotli"))
    node.refuse("bzip2", "-", pipe=b"BZh91AY&SY")
    node.refuse("one object on each line", "-", pipe=b'[{"from":1,"to":2}]\n')


def test_a_list_of_loaded_rings_says_when_it_is_cut_short(node):
    node.load(node.write("a.csv", "from,to\n1,2\n3,4\n"))
    assert [b"there are more" in node.run("rings", "--limit", limit).stderr for limit in "12"] == [True, False]


def test_tabs_and_padding_do_not_become_part_of_text_ids(text_node):
    for text in "\taccount\n0\tann\n", "account\t\nbob\t\n", "account, value \ncy, true \n":
        text_node.load(text_node.write("a.csv", text), "--input", "flags")
    for text in " account, value\n dan, true\n", "account | value\ndan | true\n":
        text_node.refuse("may be padding", text_node.write("a.csv", text), "--input", "flags")
    assert text_node.rows("flags") == [("ann", True), ("bob", True), ("cy", True)]


def test_no_separator_becomes_part_of_an_id_under_a_header_of_one_name(text_node):
    for text in "account\nann,\n", "account\nauth0|7\n", "account;\nbob;\n", "account,\nc;d\n":
        text_node.load(text_node.write("a.csv", text), "--input", "flags")
    for row in "di,bad", "di;bad", "di\tbad", "di|":
        cause = "must have 1 fields" if "," in row else "may hold a separator"
        text_node.refuse(cause, text_node.write("a.csv", f"account\ncy\n{row}\n"), "--input", "flags")
    assert [row[0] for row in text_node.rows("flags")] == ["ann", "auth0|7", "bob", "c;d"]


def test_a_zone_needs_no_colon_as_polars_and_pyarrow_write_it(node: Loader) -> None:
    times = ["2100-01-01T12:30:00Z", "2100-01-01T07:30:00.000000-0500", "2100-01-01 18:00:00.000000000+0530"]
    rows = "".join(f"0,{to},{until}\n" for to, until in enumerate(times, 1))
    node.load(node.write("a.csv", "from,to,until\n" + rows), "--input", "sightings")
    untils = [row[2] for row in node.rows("sightings")]
    assert untils == [untils[0]] * 3
    short_year = node.write("b.csv", "from,to,until\n0,1,00-01-01T12:30:00+0000\n")
    node.refuse("a time like", short_year, "--input", "sightings")


@pytest.mark.xfail(strict=True, raises=NotRefused, reason="only English marks are known")
def test_known_bug_a_row_that_is_marked_as_deleted_in_german_is_loaded(node: Loader) -> None:
    node.refuse("geloescht", node.write("a.csv", "from,to,geloescht\n1,2,ja\n3,4,nein\n"))
