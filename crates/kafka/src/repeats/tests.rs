use serde_json::{Value, json};

use super::seen::{OTHER_PLACE, SAME_PLACE, SHARED_KEY};
use super::{Events, NO_KEY, OTHER_ROW, Premises, SECOND_SNAPSHOT, Seen, TOO_OLD, UNPLACED};
use crate::encoding::tests::event_of;
use crate::encoding::{DOUBTFUL_OLD_ROW, Event};
use crate::overrides::Place;
use crate::record::Found;

const KEY: &str = r#"{"id":1}"#;
const NEW: &str = "new";
const REPEAT: &str = "repeat";

#[derive(Default)]
struct Topic {
    events: Events,
    seen: Seen,
    records: Vec<(Found, Event)>,
    never_repeats: bool,
    sets_keys: bool,
    reused_keys: bool,
    no_failover_before: Vec<Place>,
}

impl Topic {
    /// What becomes of an event that has a round to itself.
    fn take(&mut self, key: &str, event: &Value) -> &'static str {
        let found = Found { partition: 0, offset: self.records.len() as i64, time: 0 };
        let round = [(found, event_of(key, event))];
        self.records.extend(round);
        let premises = Premises {
            sums: !self.sets_keys,
            never_repeats: self.never_repeats,
            reused_keys: self.reused_keys,
            no_failover_before: &self.no_failover_before,
        };
        let findings = self.events.follow(&self.seen, &round, vec![found.offset + 1], premises);
        self.seen.extend(findings.new);
        let plain = if findings.repeats.is_empty() { NEW } else { REPEAT };
        findings.doubts.first().map_or(plain, |it| it.1.0)
    }

    fn restart_connector(&mut self) {
        self.events = serde_json::from_value(json!(self.events)).unwrap();
        self.seen = Seen::default();
        self.events.recall(&self.records, &mut self.seen);
    }

    fn forget_all(&mut self) {
        (self.events.marks[0].reach, self.seen) = (self.events.latest.reach, Seen::default());
    }
}

fn postgres(committed_at: u64, lsn: u64) -> Value {
    json!({"connector": "postgresql", "ts_ms": committed_at, "lsn": lsn})
}

fn mysql(transaction: u64, pos: u64) -> Value {
    let gtid = format!("86f9869f:{transaction}");
    json!({"connector": "mysql", "ts_ms": transaction, "gtid": gtid, "file": "log.1", "pos": pos})
}

/// A row's `to` goes from one value to another, where 0 stands for no row.
fn change(source: Value, values: [u64; 2], read_at: u64) -> Value {
    let op = match values {
        [0, _] => "c",
        [_, 0] => "d",
        _ => "u",
    };
    let [before, after] = values.map(|to| (to > 0).then(|| json!({"from": 7, "to": to})));
    json!({"op": op, "before": before, "after": after, "source": source, "ts_ms": read_at})
}

fn insert(committed_at: u64, lsn: u64, note: Option<&str>, read_at: u64) -> Value {
    let mut event = change(postgres(committed_at, lsn), [0, 9], read_at);
    event["after"]["note"] = note.into();
    event
}

fn snapshot(part: &str, to: u64, read_at: u64) -> Value {
    let source = json!({"connector": "postgresql", "lsn": 100, "snapshot": part});
    json!({"op": "r", "after": {"from": 7, "to": to}, "source": source, "ts_ms": read_at})
}

#[test]
fn each_change_to_a_keyed_table_counts_once_through_any_retries_and_restarts() {
    for seed in 0..200_u64 {
        let mut state = seed;
        let mut below = |end: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % end
        };
        let source = [postgres, mysql][seed as usize % 2];
        let (mut table, mut transaction, mut log) = ([0; 2], 1, Vec::new());
        for place in 0..40 {
            let (key, to) = (below(2), below(3) as u64);
            transaction += u64::from(below(6) == 0);
            let values = [std::mem::replace(&mut table[key], to), to];
            log.extend((values != [0, 0]).then(|| (key, source(transaction, place), values)));
        }
        let (mut topic, mut next, mut written, mut now) = (Topic::default(), 0, 0, 0);
        let mut is_in_doubt = false;
        while let Some((key, source, values)) = log.get(next) {
            let (key, event) = (key.to_string(), change(source.clone(), *values, now));
            // After a restart, events may look like a failover's repeats until a new one has changed a row.
            if is_in_doubt && next == written {
                is_in_doubt = values[0] == values[1];
                let offset = topic.records.len() as i64 + 1;
                topic.no_failover_before.push(Place { partition: 0, offset });
            }
            assert_eq!(
                topic.take(&key, &event),
                if next < written { REPEAT } else { NEW },
                "{seed}"
            );
            (next, written, now) = (next + 1, written.max(next + 1), now + 1);
            match below(12) {
                0 => {
                    (next, now) = (next.saturating_sub(below(12)), now + 5000);
                    is_in_doubt |= next == written;
                }
                1 => assert_eq!(topic.take(&key, &event), REPEAT, "{seed}"),
                2 | 3 => topic.restart_connector(),
                _ => {}
            }
        }
    }
}

#[test]
fn a_repeat_counts_once_though_an_unread_column_or_the_keys_schema_has_changed() {
    let key = |kind| json!({"schema": {"type": kind}, "payload": {"id": 1}}).to_string();
    let mut topic = Topic::default();
    assert_eq!(topic.take(&key("int32"), &insert(1, 100, None, 10)), NEW);
    assert_eq!(topic.take(&key("int64"), &insert(1, 100, Some("x"), 5000)), REPEAT);
}

#[test]
fn a_table_without_a_key_is_refused_at_its_first_event() {
    for key in ["", r#"{"schema":null,"payload":null}"#, "\0"] {
        for event in [insert(1, 100, None, 10), snapshot("first", 9, 10)] {
            assert_eq!(Topic::default().take(key, &event), NO_KEY.0);
        }
    }
}

#[test]
fn the_rows_of_one_statement_all_count_if_events_are_said_never_to_repeat() {
    for key in [KEY, ""] {
        let mut topic = Topic { never_repeats: true, ..Topic::default() };
        for (note, read_at) in [("a", 10), ("a", 10), ("b", 11), ("b", 5000), ("c", 9000)] {
            assert_eq!(topic.take(key, &insert(1, 100, Some(note), read_at)), NEW);
        }
        assert_eq!(topic.take(key, &snapshot("first", 9, 9000)), SECOND_SNAPSHOT.0);
    }
}

#[test]
fn a_second_row_with_one_key_is_refused() {
    for (first, second, why) in [
        (snapshot("true", 9, 10), snapshot("true", 9, 5000), SHARED_KEY),
        (snapshot("true", 9, 10), snapshot("true", 8, 10), OTHER_ROW),
        (insert(1, 100, None, 10), insert(1, 100, None, 11), SHARED_KEY),
        (insert(1, 100, Some("a"), 10), insert(1, 100, Some("b"), 10), SHARED_KEY),
        (insert(1, 100, None, 10), insert(2, 200, None, 5000), OTHER_ROW),
    ] {
        let mut topic = Topic::default();
        assert_eq!([first, second].map(|it| topic.take(KEY, &it)), [NEW, why.0]);
    }
}

#[test]
fn repeats_from_another_mysql_servers_log_count_once_unless_they_are_forgotten() {
    let mut topic = Topic::default();
    for (shift, read_at, outcome) in [(0, 10, NEW), (32, 5000, REPEAT)] {
        for (it, values) in [(1, [0, 9]), (2, [9, 0]), (3, [0, 8])] {
            let event = change(mysql(it, it * 100 + shift), values, read_at);
            assert_eq!(topic.take(KEY, &event), outcome);
        }
    }
    topic.forget_all();
    assert_eq!(topic.take(KEY, &change(mysql(1, 900), [0, 9], 9000)), TOO_OLD.0);
    assert_eq!(topic.take(KEY, &change(mysql(4, 50), [8, 0], 9000)), NEW);
}

#[test]
fn a_crash_after_a_failover_within_a_transaction_brings_back_no_deleted_row() {
    for restarts in [false, true] {
        let mut topic = Topic::default();
        for (pos, values, read_at, outcome) in [
            (100, [0, 9], 10, NEW),
            (132, [0, 9], 5000, REPEAT),
            (232, [9, 0], 5000, NEW),
            (132, [0, 9], 9000, REPEAT),
            (232, [9, 0], 9000, REPEAT),
        ] {
            assert_eq!(topic.take(KEY, &change(mysql(1, pos), values, read_at)), outcome);
            if restarts {
                topic.restart_connector();
            }
        }
    }
}

#[test]
fn a_snapshots_row_sets_its_key_each_time_it_is_read_but_not_each_time_it_is_sent() {
    for part in ["incremental", "true"] {
        let mut topic = Topic { sets_keys: true, ..Topic::default() };
        let batch = [snapshot(part, 8, 10), change(postgres(1, 200), [8, 9], 20)];
        for outcome in [NEW, REPEAT, REPEAT] {
            assert_eq!(batch.each_ref().map(|it| topic.take(KEY, it)), [outcome; 2]);
            topic.restart_connector();
        }
        assert_eq!(topic.take(KEY, &snapshot(part, 8, 30)), NEW);
    }
}

#[test]
fn a_change_that_a_compressed_transaction_may_have_made_twice_is_refused() {
    let mut topic = Topic::default();
    let outcomes =
        [[1, 2], [2, 1], [1, 2]].map(|it| topic.take(KEY, &change(mysql(1, 885), it, 10)));
    assert_eq!(outcomes, [NEW, NEW, SAME_PLACE.0]);
}

#[test]
fn an_update_that_the_snapshot_already_had_is_refused() {
    let mut topic = Topic::default();
    topic.take(KEY, &snapshot("first", 9, 10));
    assert_eq!(topic.take(KEY, &change(postgres(1, 200), [8, 9], 20)), OTHER_ROW.0);
}

#[test]
fn a_delete_without_a_schema_counts_only_if_its_old_row_is_remembered() {
    let mut topic = Topic::default();
    topic.take(KEY, &insert(1, 100, None, 10));
    for (key, to, outcome) in
        [("2", 9, DOUBTFUL_OLD_ROW.0), (KEY, 5, DOUBTFUL_OLD_ROW.0), (KEY, 9, NEW)]
    {
        assert_eq!(topic.take(key, &change(postgres(2, 200), [to, 0], 20)), outcome);
    }
}

/// One transaction has inserted a row, and deleted it.
fn made_and_undone() -> Topic {
    let mut topic = Topic::default();
    topic.take(KEY, &change(mysql(1, 100), [0, 9], 10));
    topic.take(KEY, &change(mysql(1, 200), [9, 0], 10));
    topic.restart_connector();
    topic
}

#[test]
fn a_change_that_the_last_transaction_undid_is_refused_if_a_failover_may_have_repeated_it() {
    for (file, pos, read_at, outcome) in [
        ("log.1", 300, 11, NEW),
        ("log.1", 300, 5000, OTHER_PLACE.0),
        ("log.1", 132, 11, OTHER_PLACE.0),
        ("log.2", 300, 11, OTHER_PLACE.0),
    ] {
        let mut event = change(mysql(1, pos), [0, 9], read_at);
        event["source"]["file"] = file.into();
        assert_eq!(made_and_undone().take(KEY, &event), outcome);
    }
}

#[test]
fn a_change_that_is_made_again_needs_no_word_once_a_crash_has_been_made_up_for() {
    let mut topic = made_and_undone();
    for (pos, values, outcome) in [(100, [0, 9], REPEAT), (200, [9, 0], REPEAT), (300, [0, 9], NEW)]
    {
        assert_eq!(topic.take(KEY, &change(mysql(1, pos), values, 5000)), outcome);
    }
}

#[test]
fn a_word_that_there_was_no_failover_holds_only_up_to_its_offset() {
    let mut topic = Topic { no_failover_before: vec!["0:3".parse().unwrap()], ..made_and_undone() };
    for (pos, values, read_at, outcome) in
        [(300, [0, 9], 5000, NEW), (400, [9, 0], 5001, NEW), (500, [0, 9], 9000, OTHER_PLACE.0)]
    {
        assert_eq!(topic.take(KEY, &change(mysql(1, pos), values, read_at)), outcome);
    }
}

#[test]
fn a_failover_and_a_failback_within_one_transaction_bring_back_no_deleted_row() {
    let mut topic = made_and_undone();
    for (pos, values, read_at, outcome) in [
        (132, [0, 9], 5000, OTHER_PLACE.0),
        (100, [0, 9], 9000, REPEAT),
        (200, [9, 0], 9000, REPEAT),
    ] {
        assert_eq!(topic.take(KEY, &change(mysql(1, pos), values, read_at)), outcome);
    }
}

#[test]
fn a_repeat_that_changes_no_row_does_not_make_the_next_one_pass_for_new() {
    let mut topic = Topic::default();
    for (pos, values) in [(100, [1, 1]), (200, [1, 2]), (300, [2, 1])] {
        topic.take(KEY, &change(mysql(1, pos), values, 10));
    }
    topic.take(KEY, &change(mysql(1, 1100), [1, 1], 5000));
    assert_eq!(topic.take(KEY, &change(mysql(1, 1200), [1, 2], 5000)), OTHER_PLACE.0);
}

#[test]
fn each_change_counts_once_under_a_deferrable_key_and_in_an_outbox_if_keys_are_said_to_be_reused() {
    let deferred = [[0, 9], [0, 8], [9, 0], [8, 7]];
    let outbox = [[0, 9], [0, 9], [0, 8], [0, 9]];
    let with_whole_rows: fn(_, _) -> _ = |_, lsn| json!({"lsn": lsn});
    for (source, log) in [(with_whole_rows, deferred), (postgres, outbox), (mysql, outbox)] {
        let mut topic = Topic { reused_keys: true, ..Topic::default() };
        for (read_at, outcome) in [(10, NEW), (10, REPEAT), (5000, REPEAT)] {
            for (place, values) in (100..).zip(log) {
                assert_eq!(topic.take(KEY, &change(source(1, place), values, read_at)), outcome);
            }
            topic.restart_connector();
        }
    }
}

#[test]
fn a_row_of_an_outbox_that_a_failover_may_have_repeated_is_refused() {
    let mut topic = Topic { reused_keys: true, ..Topic::default() };
    topic.take(KEY, &change(mysql(1, 100), [0, 9], 10));
    assert_eq!(topic.take(KEY, &change(mysql(1, 200), [0, 9], 5000)), OTHER_PLACE.0);
}

#[test]
fn a_repeat_after_a_restart_within_a_second_counts_once() {
    let mut topic = Topic::default();
    topic.take(KEY, &insert(1, 100, None, 10));
    assert_eq!(topic.take(KEY, &insert(1, 100, None, 500)), REPEAT);
}

#[test]
fn a_transaction_goes_on_after_its_start_is_forgotten_though_an_earlier_commit_lies_beyond_it() {
    let mut topic = Topic::default();
    topic.take("1", &insert(1, 900, None, 10));
    topic.take("2", &insert(2, 100, None, 11));
    topic.forget_all();
    assert_eq!(topic.take("3", &insert(2, 101, None, 12)), NEW);
    assert_eq!(topic.take("2", &insert(2, 100, None, 5000)), TOO_OLD.0);
    assert_eq!(topic.take("1", &insert(1, 900, None, 5000)), TOO_OLD.0);
}

#[test]
fn a_snapshots_first_row_may_come_late_but_only_once() {
    let mut topic = Topic::default();
    for (to, part, outcome) in
        [(1, "true", NEW), (2, "first", NEW), (3, "first", SECOND_SNAPSHOT.0)]
    {
        assert_eq!(topic.take(&to.to_string(), &snapshot(part, to, 10)), outcome);
    }
}

#[test]
fn an_event_from_a_database_whose_places_are_unknown_is_refused() {
    let source = json!({"connector": "mongodb", "ts_ms": 1000, "ord": 1});
    let event = json!({"op": "c", "after": r#"{"from": 7, "to": 9}"#, "source": source});
    assert_eq!(Topic::default().take(KEY, &event), UNPLACED.0);
}

#[test]
#[should_panic = "assertion `left == right` failed"]
fn known_bug_an_update_that_a_parallel_snapshot_had_counts_again_if_its_row_is_forgotten() {
    let mut topic = Topic::default();
    topic.take(KEY, &snapshot("first", 9, 10));
    topic.forget_all();
    assert_eq!(topic.take(KEY, &change(postgres(1, 200), [8, 9], 20)), OTHER_ROW.0);
}

#[test]
#[should_panic = "assertion `left != right` failed"]
fn known_bug_an_equal_row_with_the_same_key_passes_for_a_repeat_if_debezium_stalls_before_it() {
    let mut topic = Topic::default();
    topic.take(KEY, &insert(1, 100, None, 10));
    assert_ne!(topic.take(KEY, &insert(1, 100, None, 5000)), REPEAT);
}
