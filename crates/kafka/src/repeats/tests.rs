use serde_json::{Value, json};

use super::{Events, SECOND_SNAPSHOT, Seen, TOO_OLD, UNPLACED};
use crate::encoding::tests::event_of;
use crate::record::Found;

const KEY: &str = r#"{"id":1}"#;
const NEW: &str = "new";
const REPEAT: &str = "repeat";

#[derive(Default)]
struct Topic(Events, Seen);

impl Topic {
    /// What becomes of an event that has a round to itself.
    fn take(&mut self, key: &str, event: &Value) -> &'static str {
        let found = Found { partition: 0, offset: 0, time: 0 };
        let findings = self.0.follow(&self.1, &[(found, event_of(key, event))], vec![0], true);
        self.1.extend(findings.new);
        let plain = if findings.repeats.is_empty() { NEW } else { REPEAT };
        findings.doubts.first().map_or(plain, |it| it.1.0)
    }

    fn forget_all(&mut self) {
        (self.0.marks[0].reach, self.1) = (self.0.latest.reach, Seen::default());
    }
}

fn insert(committed_at: i64, lsn: u64, note: Option<&str>, read_at: i64) -> Value {
    let source = json!({"connector": "postgresql", "ts_ms": committed_at, "lsn": lsn});
    let row = json!({"from": 7, "to": 9, "note": note});
    json!({"op": "c", "after": row, "source": source, "ts_ms": read_at})
}

#[test]
fn a_repeat_counts_once_though_an_unread_column_has_got_a_default() {
    let mut topic = Topic::default();
    assert_eq!(topic.take(KEY, &insert(1, 100, None, 10)), NEW);
    assert_eq!(topic.take(KEY, &insert(1, 100, Some("x"), 5000)), REPEAT);
    assert_eq!(topic.take("", &insert(2, 200, None, 5010)), NEW);
    assert_eq!(topic.take("", &insert(3, 300, None, 5020)), NEW);
    assert_eq!(topic.take("", &insert(2, 200, Some("x"), 9000)), REPEAT);
}

#[test]
fn the_rows_of_one_statement_all_count_though_they_differ_only_in_an_unread_column() {
    for (key, read_at) in [(KEY, 11), ("", 11), ("", 5000)] {
        let mut topic = Topic::default();
        assert_eq!(topic.take(key, &insert(1, 100, Some("a"), 10)), NEW);
        assert_eq!(topic.take(key, &insert(1, 100, Some("b"), read_at)), NEW);
    }
}

#[test]
#[should_panic = "assertion `left == right` failed"]
fn known_bug_a_repeat_of_the_last_transaction_on_a_table_without_a_key_counts_after_a_new_default()
{
    let mut topic = Topic::default();
    topic.take("", &insert(1, 100, None, 10));
    assert_eq!(topic.take("", &insert(1, 100, Some("x"), 5000)), REPEAT);
}

#[test]
fn a_transaction_goes_on_after_its_start_is_forgotten_though_an_earlier_commit_lies_beyond_it() {
    let mut topic = Topic::default();
    topic.take("", &insert(1, 900, None, 10));
    topic.take("", &insert(2, 100, None, 11));
    topic.forget_all();
    assert_eq!(topic.take("", &insert(2, 101, None, 12)), NEW);
    assert_eq!(topic.take("", &insert(2, 100, None, 5000)), TOO_OLD.0);
    assert_eq!(topic.take("", &insert(1, 900, None, 5000)), TOO_OLD.0);
}

#[test]
fn a_snapshots_first_row_may_come_late_but_only_once() {
    let mut topic = Topic::default();
    for (to, part, outcome) in
        [(1, "true", NEW), (2, "first", NEW), (3, "first", SECOND_SNAPSHOT.0)]
    {
        let source = json!({"connector": "postgresql", "lsn": 100, "snapshot": part});
        let event = json!({"op": "r", "after": {"from": 0, "to": to}, "source": source});
        assert_eq!(topic.take("", &event), outcome);
    }
}

#[test]
fn an_event_from_a_database_whose_places_are_unknown_is_refused() {
    let source = json!({"connector": "mongodb", "ts_ms": 1000, "ord": 1});
    let event = json!({"op": "c", "after": r#"{"from": 7, "to": 9}"#, "source": source});
    assert_eq!(Topic::default().take(KEY, &event), UNPLACED.0);
}
