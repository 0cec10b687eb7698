use std::sync::{Arc, LazyLock};

use anyhow::Result;
use tidewater::rows::Input;
use tidewater::{Fields, Invalid, Job, Row};

use super::{Avro, Change, Decoder, Does, Schema, Schemas, first_format};
use crate::faults::LeftOut;
use crate::formats::{Dialect, FIRST_FORMAT, FORMAT, STRICT_FORMAT, TYPED_FORMAT};
use crate::input::Rows;
use crate::mapping::Hints;

static NO_HINTS: LazyLock<Hints> = LazyLock::new(Hints::default);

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

#[derive(borsh::BorshSerialize)]
struct Sighting(String, String, i64);

impl Row for Sighting {
    const COLUMNS: &[&str] = &["from", "to", "until"];

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        Ok(Self(row.id()?, row.id()?, row.time()?.0))
    }
}

fn input(name: &str) -> &'static Input {
    static JOB: LazyLock<Job> = LazyLock::new(|| {
        Job::new("test", |_| {})
            .input::<Link>("links")
            .input::<Note>("notes")
            .input::<Sighting>("sightings")
    });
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
    let format = if is_strict { FORMAT } else { STRICT_FORMAT - 1 };
    let schemas = Schemas::from_iter(schema.map(|it| (7, Arc::new(Schema::Avro(it.into())))));
    decode(Dialect { format, hints: &NO_HINTS }, name, &schemas, br#"{"id":1}"#, value)
}

fn decode(
    dialect: Dialect,
    name: &str,
    schemas: &Schemas,
    key: &[u8],
    value: &[u8],
) -> (String, Result<()>) {
    let names = Vec::from_iter(input(name).columns().iter().map(|&it| it.to_owned()));
    let mut decoder = Decoder::new(Rows::new(input(name), dialect), &names, schemas, dialect);
    let result = decoder.read(key, value, false);
    (String::from_utf8(decoder.rows.lines).unwrap(), result)
}

/// The rows of a record with no key, or why the connector stops at it.
fn rows_with(hints: &Hints, name: &str, value: &str) -> Result<String, String> {
    let (rows, result) = decode(today(hints), name, &Schemas::new(), b"", value.as_bytes());
    result.map(|()| rows).map_err(|why| format!("{why:#}"))
}

fn today(hints: &Hints) -> Dialect<'_> {
    Dialect { format: FORMAT, hints }
}

fn stops(result: Result<()>) -> bool {
    result.is_err_and(|it| !it.is::<LeftOut>())
}

pub fn event_of(key: &str, value: &serde_json::Value) -> super::Event {
    let (names, schemas) = (["from", "to", "delta"].map(String::from), Schemas::default());
    let dialect = today(&NO_HINTS);
    let mut decoder = Decoder::new(Rows::new(input("links"), dialect), &names, &schemas, dialect);
    decoder.read(key.as_bytes(), value.to_string().as_bytes(), false).unwrap();
    decoder.event.unwrap()
}

pub fn change_of(key: &str, value: &str) -> (Option<Change>, Result<()>) {
    change_with(&NO_HINTS, key, value)
}

pub fn change_with(hints: &Hints, key: &str, value: &str) -> (Option<Change>, Result<()>) {
    let (names, schemas) = (["from", "to", "delta"].map(String::from), Schemas::default());
    let dialect = today(hints);
    let mut decoder = Decoder::new(Rows::new(input("links"), dialect), &names, &schemas, dialect);
    decoder.is_keyed = true;
    let read = decoder.read(key.as_bytes(), value.as_bytes(), false);
    (decoder.change, read)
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
        let mut rows =
            Rows::new(input("links"), Dialect { format: FIRST_FORMAT, hints: &NO_HINTS });
        let was_read = first_format::read(value, &mut rows).is_ok();
        assert_eq!(was_read, plain.contains(value), "{}", value.escape_ascii());
    }
}

#[test]
fn an_update_takes_back_the_old_row_unless_that_was_never_added() {
    let (links, _) = outcome(br#"{"before":{"from":1,"to":2},"after":{"from":1,"to":3},"op":"u"}"#);
    assert_eq!(links, [(1, 2, -1), (1, 3, 1)]);
    let (links, result) =
        outcome(br#"{"before":{"from":1,"to":null},"after":{"from":1,"to":3},"op":"u"}"#);
    assert_eq!((links, result.ok()), (vec![(1, 3, 1)], Some(())));
    let (links, result) =
        outcome(br#"{"before":{"from":1,"to":"x"},"after":{"from":1,"to":3},"op":"u"}"#);
    assert!(links == [(1, 3, 1)] && stops(result));
}

#[test]
fn any_record_that_gives_no_row_stops_the_connector_and_is_told_its_cause() {
    let cases: [(&[u8], &str); _] = [
        (b"\0\0\0\0\x07\x0e\x12\x02", "not plain UTF-8"),
        (b"Obj\x01\x04", "not plain UTF-8"),
        (b"\xff\xfe7\0,\0", "not plain UTF-8"),
        (b"\x1f\x8b\x08\0", "not plain UTF-8"),
        (b"Struct{from=7,to=9,delta=1}", "StringConverter"),
        (br#"{"before":null,"after":{"from":1,"to":3},"op":"u"}"#, "old row"),
        (br#"{"before":{"id":4,"from":null,"to":null},"op":"d"}"#, "old row"),
        (br#"{"source":{},"op":"t"}"#, "truncation"),
        (br#"{"from":7,"to":9,"delta":1,"__deleted":"true"}"#, "flattened"),
        (br#"{"schema":{"fields":[{"field":"to","name":"a.Decimal"}]},"payload":{}}"#, "Decimal"),
        (b"", "tombstone"),
        (br#"{"schema":null,"payload":null}"#, "tombstone"),
        (b"\xff\xfe", "UTF-8"),
        (br#"7,"1"2,1"#, "stray quote"),
        (br#""7","9","1"#, "stray quote"),
        (b"7,9,1\n7,8,1", "list of rows"),
        (br#"[{"from":7,"to":9,"delta":1}]"#, "JSON array"),
        (br#"{"from":7,"to":9,"delta":1} {"from":7,"to":8,"delta":1}"#, "list of rows"),
        (b"\x83\xa4from\x07\xa2to\x09\xa5delta\x01", "not plain UTF-8"),
        (b"\xa3\x64from\x07\x62to\x09\x65delta\x01", "not plain UTF-8"),
        (b"\x08\x07\x10\x09\x18\x01", "not plain UTF-8"),
        (b"\x0a\x017\x12\x019\x18\x01", "not plain UTF-8"),
        (br#"{"from":7,"target":9,"delta":-1}"#, "only `from,target,delta`"),
        (br#"{"from":7,"to":null,"delta":-1}"#, "`to` is null"),
        (br#"{"op":"c","after":{"from":null,"target":9}}"#, "`from` is null"),
        (br#"{"type":"insert","data":{"from":3,"to":4}}"#, "no `from`"),
        (b"\0\x02\x01", "not plain UTF-8"),
        (b"7,9", "one row"),
        (br#"{"from":7,"from":8,"to":9,"delta":1}"#, "`from` twice"),
        (br#"{"from":7,"to":9}"#, "no `delta`"),
        (br#"{"from":7,"to":9,"delta":1"#, "not valid JSON"),
    ];
    for (value, cause) in cases {
        let (links, result) = outcome(value);
        let why = result.unwrap_err();
        assert!(links.is_empty() && why.to_string().contains(cause), "{cause}: {why}");
        assert_eq!(why.is::<LeftOut>(), cause == "tombstone", "{why}");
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
    assert!(stops(deleted));
}

#[test]
fn avro_is_read_by_its_logical_types_and_only_if_it_fits_its_schema() {
    let note = r#"{"type":"record","name":"Note","fields":[
        {"name":"text","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}},
        {"name":"at","type":{"type":"long","connect.name":"io.debezium.time.Timestamp"}}]}"#;
    let event = r#"{"type":"record","name":"Event","fields":[
        {"name":"after","type":["null","Note"]},{"name":"op","type":"string"}]}"#;
    let read = |value| {
        read_as(
            false,
            "notes",
            Some(Avro::new(event, &[note.into()], STRICT_FORMAT - 1).unwrap()),
            value,
        )
    };
    let value = b"\0\0\0\0\x07\x02\x04\x01\x00\x06\x02c\0";
    let whole = value.len() - 1;
    assert_eq!(read(&value[..whole]).0, "2.56,1970-01-01T00:00:00.003Z\n");
    for length in (6..=value.len()).filter(|&it| it != whole) {
        assert!(stops(read(&value[..length]).1), "{length} bytes");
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
        assert!(rows.is_empty() && stops(result), "{value}");
        assert_eq!(read_as(false, name, None, value.as_bytes()).0, old_rows);
    }
}

#[test]
fn the_delete_of_a_whole_row_with_a_null_changes_nothing() {
    let delete = br#"{"op":"d","before":{"from":5,"to":null},"source":{"connector":"postgresql"}}"#;
    let (links, result) = outcome(delete);
    assert!(links.is_empty() && result.is_ok());
}

#[test]
fn an_update_whose_old_pair_is_not_shown_needs_a_word_but_an_old_round_keeps_its_rows() {
    let until = "2100-01-01T00:00:00Z";
    let word = Hints { whole_old_rows: true, ..Hints::default() };
    for (name, connector, before) in
        [("links", "sqlserver", r#"{"from":5,"to":null}"#), ("sightings", "postgresql", "null")]
    {
        let update = format!(
            r#"{{"op":"u","before":{before},"after":{{"from":5,"to":7,"until":"{until}"}},"source":{{"connector":"{connector}"}}}}"#
        );
        assert!(rows_with(&NO_HINTS, name, &update).unwrap_err().contains("--move-to-keys"));
        let rows = rows_with(&word, name, &update).unwrap();
        let read =
            |dialect, key: &[u8]| decode(dialect, name, &Schemas::new(), key, update.as_bytes()).0;
        assert_eq!(read(Dialect { format: 5, hints: &NO_HINTS }, b""), rows);
        assert_eq!(read(today(&NO_HINTS), br#"{"from":5,"to":7}"#) == rows, name == "sightings");
    }
}

#[test]
fn the_fields_of_a_key_are_known_in_every_encoding_and_a_binary_one_is_refused() {
    let avro = r#"{"type":"record","name":"Key","fields":[{"name":"tenant","type":"int"},{"name":"id","type":"int"}]}"#;
    let avro = Schema::Avro(Avro::new(avro, &[], FORMAT).unwrap().into());
    let schemas = Schemas::from([(7, Arc::new(avro)), (8, Arc::new(Schema::Unknown))]);
    let (names, dialect) = (["from", "to", "delta"].map(String::from), today(&NO_HINTS));
    for (key, fields) in [
        (r#"{"tenant":1,"id":2}"#, Some("tenant,id")),
        ("Struct{tenant=1,id=2}", Some("tenant,id")),
        ("\0\0\0\0\x07\x02\x04", Some("tenant,id")),
        ("\0\0\0\0\x08\x02\x04", None),
        ("\0\0\0\0\x01\0\0\x05", None),
    ] {
        let mut decoder =
            Decoder::new(Rows::new(input("links"), dialect), &names, &schemas, dialect);
        decoder.is_keyed = true;
        let read = decoder.read(key.as_bytes(), br#"{"op":"d","before":null}"#, false);
        assert_eq!(stops(read), fields.is_none());
        assert_eq!(decoder.change.and_then(|it| it.key_fields).as_deref(), fields);
    }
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
        let (avro, value) = (
            Avro::new(schema, &[], if is_strict { FORMAT } else { STRICT_FORMAT - 1 }).ok(),
            format!("\0\0\0\0\x07\x48{id}\x02b"),
        );
        assert_eq!(read_as(is_strict, "notes", avro, value.as_bytes()).0, spelled + ",b\n");
    }
}

#[test]
fn a_delta_that_was_named_has_no_default() {
    let (names, schemas) = (["from", "to", "change"].map(String::from), Schemas::new());
    let dialect = today(&NO_HINTS);
    let mut decoder = Decoder::new(Rows::new(input("links"), dialect), &names, &schemas, dialect);
    let read = decoder.read(b"", br#"{"op":"c","after":{"from":7,"to":9,"chnage":-1}}"#, false);
    assert!(stops(read) && decoder.rows.lines.is_empty());
}

#[test]
fn a_row_with_a_tables_key_may_be_a_flattened_update_unless_rows_are_said_to_be_plain() {
    for (key, is_tables) in
        [(r#"{"id":1}"#, true), ("Struct{id=1}", true), ("1", false), (r#"{"shard":1}"#, false)]
    {
        for plain_rows in [false, true] {
            let (hints, row) = (
                Hints { plain_rows, ..Hints::default() },
                br#"{"id":1,"from":7,"to":9,"delta":1}"#,
            );
            let (_, read) = decode(today(&hints), "links", &Schemas::new(), key.as_bytes(), row);
            assert_eq!(stops(read), is_tables && !plain_rows, "{key}");
        }
    }
}

#[test]
fn an_events_text_that_may_be_base64_needs_a_schema_or_a_word() {
    let typed = r#"{"fields":[{"field":"text","type":"string"}]}"#;
    for (text, may_be) in [("Bw==", true), ("AYag", true), ("1234", false), ("phone", false)] {
        for (schema, no_base64) in [("null", false), ("null", true), (typed, false)] {
            let value = format!(
                r#"{{"schema":{schema},"payload":{{"op":"c","after":{{"text":"{text}","at":"b"}},"source":{{"connector":"mysql"}}}}}}"#
            );
            let rows = rows_with(&Hints { no_base64, ..Hints::default() }, "notes", &value);
            let stops = rows.err().map(|it| it.contains("Base64"));
            assert_eq!(
                stops,
                (may_be && schema == "null" && !no_base64).then_some(true),
                "{value}"
            );
        }
    }
}

#[test]
fn a_row_whose_meaning_is_in_doubt_needs_a_word_in_every_encoding() {
    let word = |hints: &mut Hints, word: &str| match word {
        "--ignore" => hints.ignore = vec!["deleted_at".into()],
        "--allow-id" => hints.allow_id = vec!["NULL".into()],
        "--nulls-kept" => hints.nulls_kept = true,
        _ => hints.unsigned_ids = true,
    };
    let deleted = r#"{"from":"a","to":"b","until":"infinity","deleted_at":5}"#;
    let defaulted = r#"{"schema":{"fields":[{"field":"to","optional":true,"default":9}]},"payload":{"op":"c","after":{"from":1,"to":9}}}"#;
    for (name, value, flag, rows) in [
        ("sightings", deleted, "--ignore", "a,b,infinity\n"),
        ("sightings", &format!(r#"{{"op":"c","after":{deleted}}}"#), "--ignore", "a,b,infinity\n"),
        ("sightings", "a,NULL,infinity", "--allow-id", "a,NULL,infinity\n"),
        (
            "sightings",
            r#"{"from":"NULL","to":"b","until":"infinity"}"#,
            "--allow-id",
            "NULL,b,infinity\n",
        ),
        ("links", defaulted, "--nulls-kept", "1,9,1\n"),
        (
            "links",
            r#"{"op":"c","after":{"from":1,"to":-2}}"#,
            "--unsigned-ids",
            "1,18446744073709551614,1\n",
        ),
    ] {
        let mut hints = Hints::default();
        assert!(rows_with(&hints, name, value).unwrap_err().contains(flag), "{value}");
        word(&mut hints, flag);
        assert_eq!(rows_with(&hints, name, value).unwrap(), rows);
    }
}

#[test]
fn a_sighting_until_infinity_never_lapses_but_an_old_round_keeps_its_rows() {
    let schema = r#"{"fields":[{"field":"until","name":"io.debezium.time.MicroTimestamp"}]}"#;
    for until in [r#""infinity""#, "9223372036825200000"] {
        let value = format!(
            r#"{{"schema":{schema},"payload":{{"from":"a","to":"infinity","until":{until}}}}}"#
        );
        assert_eq!(rows_with(&NO_HINTS, "sightings", &value).unwrap(), "a,infinity,infinity\n");
        let old = Dialect { format: 5, hints: &NO_HINTS };
        assert_eq!(decode(old, "sightings", &Schemas::new(), b"", value.as_bytes()).0, "");
    }
}

#[test]
fn a_round_of_format_5_keeps_the_rows_that_are_now_in_doubt_and_gains_none() {
    let (old, time) = (Dialect { format: 5, hints: &NO_HINTS }, "2100-01-01T00:00:00Z");
    for (ids, was_read) in [("infinity,NULL", true), ("a\x01,b", true), ("Obj\x01,b", false)] {
        let value = format!("{ids},{time}\n");
        let (rows, _) = decode(old, "sightings", &Schemas::new(), b"", value.as_bytes());
        assert_eq!(rows, if was_read { &value } else { "" });
        assert!(rows_with(&NO_HINTS, "sightings", &value).is_err());
    }
}

#[test]
fn an_update_may_prolong_a_sighting_that_has_no_key_but_not_move_it() {
    for (to, moves) in [(r#""b""#, false), (r#""c""#, true), ("null", true)] {
        let row = |to| format!(r#"{{"from":"a","to":{to},"until":"infinity"}}"#);
        let update = format!(r#"{{"op":"u","before":{},"after":{}}}"#, row(r#""b""#), row(to));
        assert_eq!(rows_with(&NO_HINTS, "sightings", &update).is_err(), moves);
    }
}

#[test]
fn a_keyed_row_that_is_null_marked_or_unreadable_takes_back_its_old_link() {
    for (row, mark, links, cause) in [
        (r#""to":2,"deleted_at":null"#, Some("deleted_at"), true, ""),
        (r#""to":2,"deleted_at":1748736000000"#, Some("deleted_at"), false, ""),
        (r#""to":2,"deleted_at":5"#, Some("deleted_at"), false, "deleted_at!=VALUE"),
        (r#""to":2,"is_active":false"#, Some("is_active"), false, ""),
        (r#""to":2,"archived":true"#, Some("archived"), false, ""),
        (r#""to":2,"state":"open""#, Some("state=shut"), true, ""),
        (r#""to":2,"state":"shut""#, Some("state=shut"), false, ""),
        (r#""to":2,"state":"deleted""#, Some("state=delted"), false, "--ignore state"),
        (r#""to":null"#, None, false, ""),
        (r#""to":2"#, Some("deleted_at"), false, "no `deleted_at`"),
        (r#""to":2,"deleted_at":5"#, None, false, "--soft-deletes"),
        (r#""to":2,"delta":1"#, None, false, "--no-keys"),
        (r#""target":2"#, None, false, "no `to`"),
    ] {
        let hints = Hints { soft_deletes: mark.map(String::from), ..Hints::default() };
        let event = format!(r#"{{"op":"u","before":null,"after":{{"from":1,{row}}}}}"#);
        let (change, read) = change_with(&hints, "7", &event);
        assert_eq!(matches!(change.unwrap().does, Does::Link(..)), links, "{row}");
        assert!(
            read.map_or_else(
                |it| !cause.is_empty() && format!("{it:#}").contains(cause),
                |()| cause.is_empty()
            ),
            "{row}"
        );
    }
}

#[test]
fn a_record_that_is_not_shown_to_be_a_tables_row_is_never_keyed() {
    let (row, event) = (r#"{"id":1,"from":1,"to":2}"#, r#"{"op":"c","after":{"from":1,"to":2}}"#);
    for (key, value) in [("1", row), (r#"{"shard":1}"#, row), (r#"{"id":1}"#, "1,2,1"), ("", event)]
    {
        assert!(change_of(key, value).1.unwrap_err().to_string().contains("--no-keys"), "{value}");
    }
}

#[test]
fn a_key_is_the_same_whatever_its_schema_and_its_columns_name() {
    let key_of = |key| match change_of(key, "").0.unwrap().does {
        Does::Tombstone(key) => key,
        _ => unreachable!(),
    };
    for key in [r#"{"schema":{},"payload":{"id":12}}"#, r#"{"number": 12}"#, "12"] {
        assert_eq!(key_of(key), key_of(r#"{"id":12}"#));
    }
    assert_ne!(key_of(r#"{"a":1,"b":2}"#), key_of("12"));
}

#[test]
fn a_schema_is_read_though_only_java_takes_its_names() {
    let schema = r#"{"type": "error", "name": "Note", "namespace": "my-shop.1st", "doc": null, "aliases": ["note-v1"], "fields": [
        {"name": "text", "type": {"type": "enum", "name": "Colour", "namespace": "", "symbols": ["GRÜN", "x_x41"]}},
        {"name": "größe", "aliases": ["at"], "type": ["null", {"type": "array", "items": "Note"}]},
        {"name": "at", "type": "Colour"}]}"#;
    assert!(Avro::new(schema, &[], TYPED_FORMAT - 1).is_err());
    let (lines, read) = read("notes", Avro::new(schema, &[], FORMAT).ok(), b"\0\0\0\0\x07\0\0\x02");
    assert_eq!((&*lines, read.is_ok()), ("GRÜN,x_x41\n", true));
}

#[test]
fn a_mark_of_deletion_is_found_within_an_object_and_a_list_is_none() {
    for (more, is_read) in [
        (r#""meta": {"deleted": true}"#, false),
        (r#""_metadata": {"change": {"op": "delete"}}"#, false),
        (r#""meta": {"deleted": false}"#, true),
        (r#""removed_items": []"#, true),
    ] {
        let value = format!(r#"{{"from": 1, "to": 2, "delta": 1, {more}}}"#);
        assert_eq!(outcome(value.as_bytes()).1.is_ok(), is_read, "{more}");
    }
}
