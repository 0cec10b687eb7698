use std::sync::{Arc, LazyLock};

use anyhow::Result;
use tidewater::rows::Input;
use tidewater::{Fields, Invalid, Job, Row};

use super::{Avro, Decoder, Dialect, Schema, Schemas, Unreadable, first_format};
use crate::input::Rows;

const STRICT: Dialect =
    Dialect { is_strict: true, whole_old_rows: false, plain_rows: false, no_base64: false };

#[derive(borsh::BorshSerialize)]
struct Link(u64, u64, i64);

impl Row for Link {
    const COLUMNS: &[&str] = &["from", "to", "delta"];

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        Ok(Self(row.u64()?, row.u64()?, row.i64()?))
    }
}

#[derive(borsh::BorshSerialize)]
struct Note(String, String);

impl Row for Note {
    const COLUMNS: &[&str] = &["text", "at"];

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        Ok(Self(row.str()?.into(), row.str()?.into()))
    }
}

fn input(name: &str) -> &'static Input {
    static JOB: LazyLock<Job> =
        LazyLock::new(|| Job::new("test", |_| {}).input::<Link>("links").input::<Note>("notes"));
    &JOB.inputs()[name]
}

/// The CSV that `value` gives, if the registry has this Avro `schema` as number 7.
fn read(name: &str, schema: Option<Avro>, value: &[u8]) -> (String, Result<()>) {
    read_as(true, name, schema, value)
}

fn read_as(
    is_strict: bool,
    name: &str,
    schema: Option<Avro>,
    value: &[u8],
) -> (String, Result<()>) {
    let names = Vec::from_iter(input(name).columns().iter().map(|&it| it.to_owned()));
    let schemas = Schemas::from_iter(schema.map(|it| (7, Arc::new(Schema::Avro(it.into())))));
    let mut decoder =
        Decoder::new(Rows::new(input(name)), &names, &schemas, Dialect { is_strict, ..STRICT });
    let result = decoder.read(br#"{"id":1}"#, value, false);
    (String::from_utf8(decoder.rows.lines).unwrap(), result)
}

pub fn event_of(key: &str, value: &serde_json::Value) -> super::Event {
    let (names, schemas) = (["from", "to", "delta"].map(String::from), Schemas::default());
    let mut decoder = Decoder::new(Rows::new(input("links")), &names, &schemas, STRICT);
    decoder.read(key.as_bytes(), value.to_string().as_bytes(), false).unwrap();
    decoder.event.unwrap()
}

fn outcome(value: &[u8]) -> (Vec<(i64, i64, i64)>, Result<()>) {
    let (lines, result) = read("links", None, value);
    let link = |line: &str| {
        let numbers = Vec::from_iter(line.split(',').map(|it| it.trim().parse().unwrap()));
        (numbers[0], numbers[1], numbers[2])
    };
    (lines.lines().map(link).collect(), result)
}

#[test]
fn common_encodings_give_the_same_row_but_not_in_a_round_of_the_first_format() {
    let plain: [&[u8]; 2] =
        [b" 7, 9,-1\r\n", br#"{"from":"7","to":9,"delta":-1,"payload":1,"op":"c","after":2}"#];
    let others: [&[u8]; _] = [
        br#""7", "9","-1""#,
        b"7\t9\t-1",
        b"7;9;-1",
        br#"{"FROM":7,"To":9,"DELTA":-1}"#,
        br#"{"From":"a bank","from":7,"to":9,"delta":"-1"}"#,
        br#"{"before":{"FROM":7,"TO":9},"after":null,"op":"d"}"#,
        br#""{\"from\":7,\"to\":9,\"delta\":-1}""#,
        b"\xef\xbb\xbf7,9,-1",
        br#"{"from":"7","to":"9","delta":"-1"}"#,
        b"\0\0\0\0\xff{\"from\":7,\"to\":9,\"delta\":-1}",
        br#"{"schema":{},"payload":{"from":7,"to":9,"delta":-1}}"#,
        br#"{"schema":{"type":"string"},"payload":"7,9,-1"}"#,
        br#"{"schema":{"fields":[{"field":"sum","name":"Decimal"}]},"payload":"7,9,-1"}"#,
        br#"{"before":null,"after":{"from":7,"to":9,"delta":-1},"op":"c"}"#,
        br#"{"payload":{"before":{"from":7,"to":9},"after":null,"op":"d"}}"#,
    ];
    for value in plain.iter().chain(&others) {
        let (links, result) = outcome(value);
        assert_eq!((links, result.ok()), (vec![(7, 9, -1)], Some(())), "{}", value.escape_ascii());
        let was_read = first_format::read(value, &mut Rows::new(input("links"))).is_ok();
        assert_eq!(was_read, plain.contains(value), "{}", value.escape_ascii());
    }
}

#[test]
fn an_update_takes_back_the_old_row_unless_that_was_never_added() {
    let (links, _) = outcome(br#"{"before":{"from":1,"to":2},"after":{"from":1,"to":3},"op":"u"}"#);
    assert_eq!(links, [(1, 2, -1), (1, 3, 1)]);
    let (links, result) =
        outcome(br#"{"before":{"from":1,"to":null},"after":{"from":1,"to":3},"op":"u"}"#);
    assert_eq!(links, [(1, 3, 1)]);
    assert_eq!(result.unwrap_err().to_string(), "its old row is left out");
}

#[test]
fn a_record_that_gives_no_row_is_told_its_cause() {
    let cases: [(&[u8], &str, bool); _] = [
        (b"\0\0\0\0\x07\x0e\x12\x02", "Avro or Protobuf", true),
        (b"Obj\x01\x04", "Avro", true),
        (b"\xff\xfe7\0,\0", "UTF-16", true),
        (b"\x1f\x8b\x08\0", "gzip", true),
        (b"Struct{from=7,to=9,delta=1}", "StringConverter", true),
        (br#"{"before":null,"after":{"from":1,"to":3},"op":"u"}"#, "old row", true),
        (br#"{"before":{"id":4,"from":null,"to":null},"op":"d"}"#, "old row", true),
        (br#"{"source":{},"op":"t"}"#, "truncation", true),
        (br#"{"from":7,"to":9,"delta":1,"__deleted":"true"}"#, "flattened", true),
        (
            br#"{"schema":{"fields":[{"field":"to","name":"a.Decimal"}]},"payload":{}}"#,
            "Decimal",
            true,
        ),
        (b"", "tombstone", false),
        (br#"{"schema":null,"payload":null}"#, "tombstone", false),
        (b"\xff\xfe", "UTF-8", false),
        (br#"7,"1"2,1"#, "stray quote", false),
        (br#""7","9","1"#, "stray quote", false),
        (b"7,9,1\n7,8,1", "list of rows", true),
        (br#"[{"from":7,"to":9,"delta":1}]"#, "list of rows", true),
        (br#"{"from":7,"to":9,"delta":1} {"from":7,"to":8,"delta":1}"#, "list of rows", true),
        (b"\x83\xa4from\x07\xa2to\x09\xa5delta\x01", "MessagePack", true),
        (b"\xa3\x64from\x07\x62to\x09\x65delta\x01", "CBOR", true),
        (b"\x08\x07\x10\x09\x18\x01", "Protobuf", true),
        (b"\x0a\x017\x12\x019\x18\x01", "Protobuf", true),
        (b"7,9", "one row", false),
        (br#"{"from":7,"from":8,"to":9,"delta":1}"#, "`from` twice", false),
        (br#"{"from":7,"to":9}"#, "no `delta`", false),
        (br#"{"from":7,"to":9,"delta":1"#, "not valid JSON", false),
    ];
    for (value, cause, stops) in cases {
        let (links, result) = outcome(value);
        let why = result.unwrap_err();
        assert!(links.is_empty() && why.to_string().contains(cause), "{cause}: {why}");
        assert_eq!(why.is::<Unreadable>(), stops, "{why}");
    }
}

#[test]
fn text_and_times_reach_any_input_unchanged() {
    let micros = r#"{"fields":[{"field":"after","fields":[{"field":"AT","name":"io.debezium.time.MicroTimestamp"}]}]}"#;
    let update = format!(
        r#"{{"schema":{micros},"payload":{{"op":"u","after":{{"text":"a","AT":1000001}}}}}}"#
    );
    let cases = [
        (r#"{"text":" a,\"b\"\n","at":"true"}"#, "\" a,\"\"b\"\"\n\",true\n"),
        (" a,\r\n", " a,\"\"\n"),
        ("\"a,b\";c", "\"a,b\",c\n"),
        (&update, "a,1970-01-01T00:00:01.000001Z\n"),
    ];
    for (value, line) in cases {
        assert_eq!(read("notes", None, value.as_bytes()).0, line);
    }
    let (_, deleted) = read("notes", None, br#"{"op":"d","before":{"text":"a","at":"b"}}"#);
    assert!(deleted.unwrap_err().is::<Unreadable>());
}

#[test]
fn avro_is_read_by_its_logical_types_and_only_if_it_fits_its_schema() {
    let note = r#"{"type":"record","name":"Note","fields":[
        {"name":"text","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
        {"name":"at","type":{"type":"long","connect.name":"io.debezium.time.Timestamp"}}]}"#;
    let event = r#"{"type":"record","name":"Event","fields":[
        {"name":"after","type":["null","Note"]},{"name":"op","type":"string"}]}"#;
    let read = |value| {
        read_as(false, "notes", Some(Avro::new(event, &[note.into()], false).unwrap()), value)
    };
    let value = b"\0\0\0\0\x07\x02\x04\x01\x00\x06\x02c\0";
    let whole = value.len() - 1;
    assert_eq!(read(&value[..whole]).0, "2.56,1970-01-01T00:00:00.003Z\n");
    for length in (6..=value.len()).filter(|&it| it != whole) {
        assert!(read(&value[..length]).1.unwrap_err().is::<Unreadable>(), "{length} bytes");
    }
}

#[test]
fn what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows() {
    let cases = [
        (
            "links",
            r#"{"op":"d","before":{"from":5,"to":0},"source":{"connector":"postgresql"}}"#,
            "5,0,-1\n",
        ),
        (
            "links",
            r#"{"schema":{"fields":[{"field":"to","default":7}]},"payload":{"op":"d","before":{"from":5,"to":7},"source":{"connector":"postgresql"}}}"#,
            "5,7,-1\n",
        ),
        (
            "links",
            r#"{"schema":{"name":"db.t.Value"},"payload":{"from":1,"to":2,"delta":1}}"#,
            "1,2,1\n",
        ),
        ("notes", r#"{"text":{},"at":"b"}"#, "{},b\n"),
        ("notes", r#"{"text":4.6e18,"at":"b"}"#, "4.6e18,b\n"),
        ("notes", r#"{"text":"a","at":true}"#, "a,true\n"),
    ];
    for (name, value, old_rows) in cases {
        let (rows, result) = read(name, None, value.as_bytes());
        assert!(rows.is_empty() && result.unwrap_err().is::<Unreadable>(), "{value}");
        assert_eq!(read_as(false, name, None, value.as_bytes()).0, old_rows);
    }
}

#[test]
fn the_delete_of_a_whole_row_with_a_null_is_only_set_aside() {
    let delete = br#"{"op":"d","before":{"from":5,"to":null},"source":{"connector":"postgresql"}}"#;
    assert!(!outcome(delete).1.unwrap_err().is::<Unreadable>());
}

#[test]
fn ids_keep_their_spelling_but_an_old_round_keeps_its_rows() {
    for (value, rows) in
        [("{0F-3A},b", "{0F-3A},b\n"), ("[::1],b", "[::1],b\n"), ("a,b,c\td", "\"a,b,c\",d\n")]
    {
        assert_eq!(read("notes", None, value.as_bytes()).0, rows);
        assert_eq!(read_as(false, "notes", None, value.as_bytes()).0, "");
    }
    let schema = r#"{"type":"record","name":"Note","fields":[
        {"name":"text","type":{"type":"string","logicalType":"uuid"}},{"name":"at","type":"string"}]}"#;
    let id = "0F3A9C7E-52B1-4D8A-9E6C-AB12CD34EF56";
    for (is_strict, spelled) in [(true, id.to_owned()), (false, id.to_lowercase())] {
        let (avro, value) =
            (Avro::new(schema, &[], is_strict).ok(), format!("\0\0\0\0\x07\x48{id}\x02b"));
        assert_eq!(read_as(is_strict, "notes", avro, value.as_bytes()).0, spelled + ",b\n");
    }
}

#[test]
fn a_delta_that_was_named_has_no_default() {
    let (names, schemas) = (["from", "to", "change"].map(String::from), Schemas::new());
    let mut decoder = Decoder::new(Rows::new(input("links")), &names, &schemas, STRICT);
    let read = decoder.read(b"", br#"{"op":"c","after":{"from":7,"to":9,"chnage":-1}}"#, false);
    assert!(read.unwrap_err().is::<Unreadable>() && decoder.rows.lines.is_empty());
}

#[test]
fn a_row_with_a_tables_key_may_be_a_flattened_update_unless_rows_are_said_to_be_plain() {
    let (names, schemas) = (["from", "to", "delta"].map(String::from), Schemas::new());
    for (key, is_tables) in
        [(r#"{"id":1}"#, true), ("Struct{id=1}", true), ("1", false), (r#"{"shard":1}"#, false)]
    {
        for plain_rows in [false, true] {
            let dialect = Dialect { plain_rows, ..STRICT };
            let mut decoder = Decoder::new(Rows::new(input("links")), &names, &schemas, dialect);
            let read =
                decoder.read(key.as_bytes(), br#"{"id":1,"from":7,"to":9,"delta":1}"#, false);
            assert_eq!(
                read.is_err_and(|it| it.is::<Unreadable>()),
                is_tables && !plain_rows,
                "{key}"
            );
        }
    }
}

#[test]
fn an_events_text_that_may_be_base64_needs_a_schema_or_a_word() {
    let (names, schemas) = (["text", "at"].map(String::from), Schemas::new());
    let typed = r#"{"fields":[{"field":"text","type":"string"}]}"#;
    for (text, may_be) in [("Bw==", true), ("AYag", true), ("1234", false), ("phone", false)] {
        for (schema, no_base64) in [("null", false), ("null", true), (typed, false)] {
            let value = format!(
                r#"{{"schema":{schema},"payload":{{"op":"c","after":{{"text":"{text}","at":"b"}},"source":{{"connector":"mysql"}}}}}}"#
            );
            let dialect = Dialect { no_base64, ..STRICT };
            let mut decoder = Decoder::new(Rows::new(input("notes")), &names, &schemas, dialect);
            let stops =
                decoder.read(b"", value.as_bytes(), false).err().map(|it| it.is::<Unreadable>());
            assert_eq!(
                stops,
                (may_be && schema == "null" && !no_base64).then_some(true),
                "{value}"
            );
        }
    }
}
