//! One row has one key in one source, or the connector stops.

use serde_json::{Value, json};

use super::cluster::{Cluster, event};
use crate::mirror::Doubt;

fn of(table: &str, place: u64, part: &str) -> Value {
    json!({"connector": "mysql", "name": "shop", "db": "pay", "table": table, "file": "bin.1", "pos": place, "snapshot": part})
}

fn refusal(cluster: &mut Cluster, key: &str, event: &Value) -> String {
    format!("{:#}", cluster.try_take(0, key, event).unwrap_err())
}

#[test]
fn a_second_table_stops_the_connector_until_it_is_said_to_be_the_first_or_another() {
    for (is_renamed, accounts) in [(true, &[2][..]), (false, &[1, 2])] {
        let (mut cluster, second) = (Cluster::new(), event("u", 2, &of("cards", 2, ""), 2));
        cluster.take(0, 1, &event("c", 1, &of("links", 1, ""), 1));
        let said = refusal(&mut cluster, r#"{"id":1}"#, &second);
        assert!(
            said.contains("--renamed-table shop.pay.cards")
                && said.contains("--other-table shop.pay.cards")
        );
        let words = if is_renamed {
            &mut cluster.hints.renamed_table
        } else {
            &mut cluster.hints.other_table
        };
        words.push("shop.pay.cards".into());
        cluster.take(0, 1, &second);
        assert_eq!(cluster.accounts(), accounts);
    }
}

#[test]
fn a_table_that_is_gone_loses_its_links_though_format_6_sent_them() {
    let mut cluster = Cluster::of_format_6();
    for (to, table) in [(1, "links"), (2, "links_1")] {
        cluster.take(0, 1, &event("c", to, &of(table, to, ""), 1));
    }
    cluster.mirror = cluster.mirror.clone().renewed(None);
    cluster.hints.gone_table.push("shop.pay.links".into());
    cluster.wait();
    assert_eq!(cluster.accounts(), [2]);
    cluster.take(0, 1, &event("u", 3, &of("links", 3, ""), 3));
    cluster.take(0, 1, &event("u", 4, &of("links_1", 4, ""), 4));
    assert_eq!(cluster.accounts(), [4]);
}

#[test]
fn a_truncation_in_other_letters_takes_its_tables_links() {
    let mut cluster = Cluster::new();
    cluster.take(0, 1, &event("c", 1, &of("links", 1, ""), 1));
    cluster.try_take(0, "", &event("t", 0, &of("Links", 2, ""), 2)).unwrap();
    assert_eq!(cluster.accounts(), [0; 0]);
}

#[test]
fn a_time_in_a_key_is_the_same_however_many_zeros_end_it() {
    let key = |seconds| format!(r#"{{"id":1,"at":"2026-01-01T10:00:{seconds}Z"}}"#);
    for (read, changed) in [("00.12", "00.120"), ("10", "10.000"), ("00.100", "00.100")] {
        for mut cluster in [Cluster::new(), Cluster::of_format_6()] {
            cluster.try_take(0, &key(read), &event("r", 1, &of("links", 1, "last"), 1)).unwrap();
            cluster.try_take(0, &key("01"), &event("c", 5, &of("links", 2, ""), 2)).unwrap();
            cluster.mirror = cluster.mirror.clone().renewed(None);
            cluster.try_take(1, &key(changed), &event("u", 2, &of("links", 3, ""), 3)).unwrap();
            assert_eq!(cluster.accounts(), [2, 5]);
        }
    }
}

#[test]
fn a_key_of_another_type_or_encoding_stops_the_connector() {
    let typed = |name: &str| {
        let field =
            json!({"field": "id", "type": "int64", "name": format!("io.debezium.time.{name}")});
        json!({"schema": {"fields": [field]}, "payload": {"id": 1}}).to_string()
    };
    let bytes = json!({"schema": {"fields": [{"field": "id", "type": "bytes"}]}, "payload": {"id": "YQ=="}});
    for (old, new, word) in [
        (r#"{"id":"a"}"#, &*bytes.to_string(), "id:bytes"),
        (r#"{"id":1}"#, r#"{"id":"1"}"#, "id:text"),
        (r#"{"id":1}"#, "Struct{id=1}", "id:struct"),
        (&typed("Timestamp"), &typed("MicroTimestamp"), "id:MicroTimestamp"),
    ] {
        let (mut cluster, reading) = (Cluster::new(), event("r", 2, &of("links", 2, "last"), 2));
        cluster.hints.new_key = Some("id".into());
        cluster.try_take(0, old, &event("c", 1, &of("links", 1, ""), 1)).unwrap();
        assert!(refusal(&mut cluster, new, &reading).contains(&format!("--new-key {word},")));
        cluster.hints.new_key = Some(word.into());
        cluster.try_take(0, new, &reading).unwrap();
        cluster.wait();
        assert_eq!(cluster.accounts(), [2]);
    }
}

#[test]
fn a_key_that_mysql_spells_in_two_ways_stops_the_connector_if_a_schema_shows_that() {
    let (float, year) = (json!({"type": "float"}), json!({"name": "io.debezium.time.Year"}));
    for (kind, value, connector, stops) in [
        (&float, json!(123_456.79), "mysql", true),
        (&float, json!(123_457.0), "mysql", false),
        (&float, json!(0.1), "mysql", false),
        (&float, json!(123_456.79), "postgresql", false),
        (&year, json!(1900), "mysql", true),
        (&year, json!(2000), "mysql", false),
    ] {
        let mut field = kind.clone();
        field["field"] = "id".into();
        let key = json!({"schema": {"fields": [field]}, "payload": {"id": value}}).to_string();
        let insert = event("c", 1, &json!({"connector": connector, "lsn": 1}), 1);
        let (change, read) = crate::encoding::tests::change_of(&key, &insert.to_string());
        assert_eq!((change.is_none(), read.is_err()), (stops, stops), "{value}");
    }
}

#[test]
fn a_key_that_does_not_name_its_row_stops_the_connector() {
    let insert = |id: Value| json!({"op": "c", "after": {"id": id, "from": 0, "to": 1}, "source": of("links", 1, "")});
    let delete = |to: Value, code| {
        let source = json!({"connector": "postgresql", "lsn": 1});
        json!({"op": "d", "before": {"id": 0, "from": null, "to": to, "code": code}, "source": source})
    };
    for (key, event, cause) in [
        (
            "Struct{id=java.nio.HeapByteBuffer[pos=0 lim=16 cap=16]}",
            insert("AAE=".into()),
            "lacks its bytes",
        ),
        (
            "Struct{id=Thu Jan 01 10:00:00 UTC 2026}",
            insert(1_767_261_600_123_u64.into()),
            "its row has",
        ),
        (r#"{"id":1}"#, insert(2.into()), "its row has"),
        (r#"{"id":0}"#, delete(5.into(), 0), "USING INDEX"),
    ] {
        assert!(refusal(&mut Cluster::new(), key, &event).contains(cause), "{key}");
    }
    for (key, event) in
        [("Struct{id=a,b}", insert("a,b".into())), (r#"{"id":0}"#, delete(Value::Null, 0))]
    {
        Cluster::new().try_take(0, key, &event).unwrap();
    }
    // Without a schema, 11 may be a default.
    for (id, codes, doubts) in [(1, &[11][..], 1), (0, &[11, 11], 0), (0, &[11, 12], 1)] {
        let (mut cluster, mut row) = (Cluster::new(), insert(id.into()));
        row["source"] = delete(Value::Null, 0)["source"].clone();
        cluster.take(0, id, &row);
        codes.iter().for_each(|&it| cluster.take(0, 0, &delete(Value::Null, it)));
        assert_eq!(cluster.doubts, vec![Doubt::UnloggedKey; doubts]);
    }
}

#[test]
fn a_mark_of_deletion_is_read_by_its_type_and_a_far_time_is_never_guessed() {
    let linked = |mark: &str, kind: Option<&str>, value: Value| {
        let mut cluster = Cluster::new();
        cluster.hints.soft_deletes = Some(mark.into());
        let mut record = event("c", 1, &of("links", 1, ""), 1_800_000_000_000);
        record["after"]["valid_to"] = value;
        if let Some(kind) = kind {
            let field = json!({"field": "valid_to", "name": format!("io.debezium.time.{kind}")});
            record = json!({"schema": {"fields": [{"field": "after", "fields": [field]}]}, "payload": record});
        }
        cluster.try_take(0, r#"{"id":1}"#, &record).ok().map(|()| !cluster.accounts().is_empty())
    };
    let (never, then) = (253_402_214_400_000_000_u64, 1_748_736_000_000_000_u64);
    assert_eq!(linked("valid_to", Some("MicroTimestamp"), never.into()), Some(true));
    assert_eq!(
        linked("valid_to", Some("MicroTimestamp"), 9_223_372_036_825_200_000_u64.into()),
        Some(true)
    );
    assert_eq!(linked("valid_to", Some("Date"), (-719_162).into()), Some(true));
    assert_eq!(linked("valid_to", Some("MicroTimestamp"), then.into()), Some(false));
    assert_eq!(linked("valid_to", None, then.into()), Some(false));
    for value in [
        never.into(),
        (never / 1000).into(),
        99_991_231.into(),
        "2999-12-31T00:00:00Z".into(),
        "1900-01-01T00:00:00Z".into(),
    ] {
        assert_eq!(linked("valid_to", None, value), None);
    }
    assert_eq!(linked(&format!("valid_to!={never}"), None, never.into()), Some(true));
    assert_eq!(
        linked("valid_to!=2038-01-19T00:00:00Z", None, "2038-01-19T00:00:00.000Z".into()),
        Some(true)
    );
    assert_eq!(linked("valid_to!=null", None, Value::Null), Some(true));
    assert_eq!(linked("valid_to!=null", None, then.into()), Some(false));

    for (mark, kind, value, is_linked) in [
        ("=true", None, json!(1), Some(false)),
        ("=true", None, json!(0), Some(true)),
        ("=1", None, json!(true), Some(false)),
        ("=t", None, json!(null), Some(true)),
        ("!=NULL", None, json!(null), Some(true)),
        ("!=9999-12-31", Some("Date"), json!(2_932_896), Some(true)),
        ("!=9999-12-31", Some("Date"), json!(20_000), Some(false)),
        ("!=9999-12-31 00:00:00", Some("MicroTimestamp"), json!(never), Some(true)),
        ("!=9999-12-31", None, json!(2_932_896), None),
        ("!=never", Some("Date"), json!(2_932_896), None),
        ("=gone", None, json!("gone    "), Some(false)),
        ("=gone", None, json!("GONE"), None),
        ("=gone", None, json!(1), None),
        ("!=0", None, json!("AA=="), None),
        ("", None, json!("AA=="), None),
        ("=AQ==", None, json!("AA=="), Some(true)),
        ("=AQ==", None, json!("AQ=="), Some(false)),
    ] {
        assert_eq!(
            linked(&format!("valid_to{mark}"), kind, value.clone()),
            is_linked,
            "{mark} {value}"
        );
    }
}

#[test]
fn an_oracle_update_that_may_lack_its_ids_stops_the_connector() {
    let row = json!({"from": null, "to": null});
    let update = json!({"op": "u", "before": row, "after": row, "source": {"connector": "oracle", "scn": "5"}});
    assert!(refusal(&mut Cluster::new(), r#"{"id":1}"#, &update).contains("supplemental"));
}
