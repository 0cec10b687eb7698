//! Short runs of events, each for one rule.

use serde_json::{Value, json};

use super::cluster::{Cluster, event, postgres};
use crate::encoding::tests::change_of;
use crate::encoding::{Does, Origin, TableName};
use crate::mirror::stream::HORIZON_EVERY;
use crate::mirror::{Doubt, EmptyTable, Mirror};
use crate::record::Found;

fn last_of(events: &[(&str, u64, u64, Value)]) -> Vec<u64> {
    Cluster::new().story(events).pop().unwrap()
}

#[test]
fn a_delete_whose_snapshot_has_expired_takes_nothing_back() {
    assert_eq!(last_of(&[("d", 1, 7, postgres(2, 2, "")), ("c", 2, 7, postgres(3, 3, ""))]), [7]);
}

#[test]
fn an_update_that_a_parallel_snapshot_already_had_counts_once() {
    let story = [
        ("r", 1, 8, postgres(5, 5, "last")),
        ("u", 1, 8, postgres(6, 6, "")),
        ("d", 1, 8, postgres(7, 7, "")),
    ];
    assert_eq!(Cluster::new().story(&story), [vec![8], vec![8], vec![]]);
}

#[test]
fn a_snapshot_that_was_cut_short_leaves_no_row_that_the_next_lacks() {
    let story = [
        ("r", 1, 1, postgres(5, 5, "first")),
        ("r", 2, 2, postgres(5, 5, "true")),
        ("r", 2, 2, postgres(9, 9, "first")),
        ("r", 3, 3, postgres(9, 9, "last_in_data_collection")),
    ];
    assert_eq!(Cluster::new().story(&story), [vec![1], vec![1, 2], vec![1, 2], vec![2, 3]]);
}

#[test]
fn the_threads_of_one_snapshot_may_give_it_several_places_and_a_producer_may_repeat_its_end() {
    let mut story = vec![
        ("r", 100, 100, postgres(1, 1000, "first")),
        ("r", 101, 101, postgres(2, 1000, "true")),
    ];
    let parts = [(9, "true"), (8, "first"), (8, "true"), (9, "last")];
    story.extend(
        (1..).zip(parts).map(|(key, (lsn, part))| ("r", key, key, postgres(lsn, 9000, part))),
    );
    story.push(story[5].clone());
    assert_eq!(last_of(&story), [1, 2, 3, 4]);

    let part = |key| if key == 99 { "last" } else { "true" };
    let story = Vec::from_iter((1..100).map(|key| ("r", key, key, postgres(key, 5, part(key)))));
    assert_eq!(last_of(&story), Vec::from_iter(1..100));
}

#[test]
fn a_change_wins_though_the_databases_clock_or_its_log_has_gone_back() {
    let first = ("c", 1, 1, postgres(50, 50, ""));
    assert_eq!(last_of(&[first.clone(), ("u", 1, 2, postgres(60, 10, ""))]), [2]);
    assert_eq!(last_of(&[first.clone(), ("u", 1, 2, postgres(10, 60, ""))]), [2]);
    // If both have, only a snapshot shows it.
    assert_eq!(
        last_of(&[first, ("r", 1, 2, postgres(5, 5, "last")), ("u", 1, 3, postgres(6, 6, ""))]),
        [3]
    );
}

#[test]
fn a_truncation_takes_the_rows_before_it_whichever_partition_is_first() {
    let event = |op, to, lsn| json!({"op": op, "after": {"from": 0, "to": to}, "source": postgres(lsn, 5, "")});
    let events = [event("c", 1, 1), event("t", 0, 2), event("c", 3, 3)];
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0], [2, 0, 1]] {
        let mut cluster = Cluster::new();
        order.into_iter().for_each(|it| cluster.take(it, it as u64, &events[it]));
        assert_eq!(cluster.accounts(), [3]);
    }
}

#[test]
fn a_snapshot_does_not_remove_a_later_row_that_has_passed_it_in_another_partition() {
    let event = |op, to, source, read_at| event(op, to, &source, read_at);
    let mut cluster = Cluster::new();
    cluster.take(1, 2, &event("c", 2, postgres(6, 6, ""), 6));
    cluster.take(0, 1, &event("r", 1, postgres(5, 5, "last"), 5));
    assert_eq!((cluster.accounts(), !cluster.doubts.is_empty()), (vec![1, 2], false));
}

#[test]
fn each_table_of_a_topic_has_its_own_keys_snapshots_and_truncations() {
    let of = |table: &str, lsn, part: &str| json!({"table": table, "lsn": lsn, "ts_ms": lsn, "snapshot": part});
    let story = [
        ("r", 1, 1, of("a", 1, "last_in_data_collection")),
        ("r", 1, 2, of("b", 1, "last")),
        ("t", 0, 0, of("a", 2, "")),
    ];
    let mut cluster = Cluster::new();
    cluster.hints.other_table.push("b".into());
    assert_eq!(cluster.story(&story), [vec![1], vec![1, 2], vec![2]]);
}

#[test]
fn a_producer_may_send_an_incremental_snapshots_row_again_with_the_changes_after_it() {
    let event = |op, to, source, read_at| event(op, to, &source, read_at);
    let sent = [
        (1, event("r", 1, json!({"snapshot": "incremental"}), 1)),
        (1, event("u", 2, postgres(5, 5, ""), 2)),
        (2, event("c", 3, postgres(6, 6, ""), 3)),
    ];
    let mut cluster = Cluster::new();
    sent.iter().chain(&sent).for_each(|(key, event)| cluster.take(0, *key, event));
    assert_eq!(cluster.accounts(), [2, 3]);
}

#[test]
fn flattened_events_follow_the_topics_order_and_a_tombstone_deletes_only_among_them() {
    let mut cluster = Cluster::new();
    let row = |id, to| json!({"id": id, "from": 0, "to": to});
    let whole = json!({"op": "c", "after": row(1, 1), "source": postgres(5, 5, "")});
    for (key, record, accounts) in [
        (1, whole, &[1][..]),
        (1, Value::Null, &[1]),
        (1, row(1, 2), &[2]),
        (2, row(2, 3), &[2, 3]),
        (1, Value::Null, &[3]),
        (2, json!({"id": 2, "from": null, "to": null, "__deleted": "true"}), &[]),
    ] {
        cluster.take(0, key, &record);
        assert_eq!(cluster.accounts(), accounts);
    }
}

#[test]
fn the_horizon_passes_no_row_of_a_transaction_however_large_or_long_open() {
    let gtid = json!({"gtid": "uuid:7", "file": "bin.01", "pos": 9, "ts_ms": 5});
    let open = json!({"lsn": 5, "sequence": "[\"900\",\"5\"]", "txId": 3, "ts_ms": 5});
    for source in [gtid, open] {
        let mut cluster = Cluster::new();
        let value = event("c", 1, &source, 1).to_string();
        let found = Found { partition: 0, offset: 0, time: 0 };
        let mut changes =
            Vec::from_iter((0..1000).map(|_| (found, change_of("1", &value).0.unwrap())));
        let mut mirror = cluster.mirror.clone();
        for round in 0..2 * HORIZON_EVERY / 1000 + 1 {
            for (place, (_, change)) in (round * 1000..).zip(&mut changes) {
                (change.identity.place, change.identity.contents) = (place, place);
                change.does = Does::Delete([0; 16]);
                assert!(matches!(change.origin, Origin::Log(_)));
            }
            let setting = crate::mirror::Setting {
                hints: &cluster.hints,
                partitions: 1,
                is_quiet: false,
                empty_tables: &[],
            };
            mirror.follow(&changes, setting).unwrap();
        }
        cluster.mirror = mirror;
        (1..3).for_each(|key| cluster.take(0, key, &event("c", key, &source, 1)));
        assert!(cluster.sent.contains("horizon"));
        assert_eq!(cluster.accounts(), [1, 2]);
    }
}

/// The accounts after each of these changes to one key. Each is its account, GTID, offset and when it was read.
fn under_gtids(changes: &[(Option<u64>, u64, u64, i64)]) -> Vec<Option<u64>> {
    let mut cluster = Cluster::new();
    let step = |&(to, gtid, pos, read_at): &(Option<u64>, u64, u64, i64)| {
        let source =
            json!({"gtid": format!("uuid:{gtid}"), "file": "bin.01", "pos": pos, "ts_ms": 5});
        let op = to.map_or("d", |_| "u");
        cluster.take(
            0,
            1,
            &json!({"op": op, "after": {"from": 0, "to": to}, "source": source, "ts_ms": read_at}),
        );
        cluster.accounts().pop()
    };
    changes.iter().map(step).collect()
}

#[test]
fn a_repeat_under_one_gtid_shows_no_part_of_its_transaction_again() {
    let crash = [
        (Some(1), 7, 1, 0),
        (None, 7, 2, 0),
        (Some(1), 7, 1, 9000),
        (None, 7, 2, 9000),
        (Some(2), 7, 3, 9000),
    ];
    assert_eq!(under_gtids(&crash), [Some(1), None, None, None, Some(2)]);

    // Another server repeats a transaction that is over.
    let mut cluster = Cluster::new();
    for (key, op, gtid, pos) in [(1, "c", 7, 1), (1, "d", 7, 2), (2, "d", 8, 3), (1, "c", 7, 50)] {
        let source = json!({"gtid": format!("uuid:{gtid}"), "file": "bin.01", "pos": pos});
        cluster.take(0, key, &json!({"op": op, "after": {"from": 0, "to": 1}, "source": source}));
    }
    assert_eq!(cluster.accounts(), [0; 0]);
}

#[test]
fn a_transaction_ends_at_its_last_change_however_crashes_and_failovers_cut_it() {
    for seed in 0..3000 {
        let (mut dice, mut changes) = (fastrand::Rng::with_seed(seed), Vec::new());
        // Each server has its own offsets, and a compressed transaction has only one.
        let (starts, step) = ([(); 2].map(|()| dice.u64(..8)), dice.u64(..3));
        let (attempts, mut written) = (dice.i64(1..6), 0);
        for attempt in 1..=attempts {
            let (start, first) = (starts[dice.usize(..2)], dice.u64(..=written));
            let end = if attempt == attempts { 5 } else { dice.u64(first..=5) };
            // Only a server's own offsets let it begin within a transaction.
            let first = if starts[0] == starts[1] { first.min(4) } else { 0 };
            changes.extend((first..end).map(|it| (Some(it), 7, start + it * step, attempt * 9000)));
            written = written.max(end);
        }
        assert_eq!(under_gtids(&changes).pop(), Some(Some(4)), "seed {seed}: {changes:?}");
    }
}

#[test]
fn only_a_whole_event_of_a_known_log_may_be_repeated() {
    let whole = |source| json!({"op": "c", "after": {"from": 0, "to": 1}, "source": source});
    for (record, is_unplaced) in [
        (json!({"id": 1, "from": 0, "to": 1, "__op": "c", "__lsn": 1}).to_string(), true),
        (whole(json!({"connector": "mongodb", "ord": 1})).to_string(), true),
        (whole(postgres(1, 1, "")).to_string(), false),
        (String::new(), false),
    ] {
        assert_eq!(change_of(r#"{"id":1}"#, &record).0.unwrap().is_unplaced(), is_unplaced);
    }
}

#[test]
fn a_snapshot_that_a_later_change_has_passed_stops_the_connector_if_it_had_rows_to_remove() {
    let event = |op, to, lsn, part| json!({"op": op, "after": {"from": 0, "to": to}, "source": postgres(lsn, lsn as i64, part), "ts_ms": lsn});
    let mut cluster = Cluster::new();
    cluster.take(0, 3, &event("c", 3, 1, ""));
    cluster.take(1, 2, &event("c", 2, 6, ""));
    cluster.take(0, 1, &event("r", 1, 5, "last"));
    assert_eq!((cluster.accounts(), !cluster.doubts.is_empty()), (vec![1, 2, 3], true));
}

/// A change of MySQL's transaction 7.
fn at(file: u64, pos: u64) -> Value {
    json!({"gtid": "uuid:7", "file": format!("bin.{file}"), "pos": pos, "ts_ms": 5})
}

#[test]
fn a_transaction_that_another_server_repeats_shows_no_old_row() {
    for (file, first) in [(1, 10), (1, 101), (2, 100)] {
        let mut cluster = Cluster::new();
        let changes = [("c", 1), ("u", 2), ("d", 0), ("c", 3)];
        for (step, (op, to)) in (0..3).zip(changes) {
            cluster.take(0, 1, &event(op, to, &at(1, 100 + step), 1));
        }
        let step = |(step, (op, to)): (u64, _)| {
            cluster.take(0, 1, &event(op, to, &at(file, first + step), 20_000));
            cluster.accounts()
        };
        assert_eq!(Vec::from_iter((0..).zip(changes).map(step)), [vec![], vec![], vec![], vec![3]]);
        assert_eq!(cluster.doubts, []);
    }
}

#[test]
fn a_transaction_that_another_server_takes_up_in_its_middle_is_in_doubt() {
    let mut cluster = Cluster::new();
    (1..4).for_each(|to| cluster.take(0, 1, &event("u", to, &at(1, 100 + to), 1)));
    cluster.take(0, 1, &event("u", 2, &at(2, 7), 20_000));
    assert_eq!(cluster.doubts, [Doubt::SplitTransaction]);
}

#[test]
fn a_replica_may_log_its_gtids_out_of_order() {
    let mut cluster = Cluster::new();
    for read_at in [1, 20_000] {
        for (pos, gtid) in (1..).zip([7, 9, 8]) {
            let source =
                json!({"gtid": format!("uuid:{gtid}"), "file": "bin.1", "pos": pos, "ts_ms": gtid});
            cluster.take(0, gtid, &event("c", gtid, &source, read_at));
        }
    }
    assert_eq!((cluster.accounts(), cluster.doubts), (vec![7, 8, 9], vec![]));
}

#[test]
fn changes_that_were_left_out_are_in_doubt_unless_the_last_one_comes_again() {
    let mut cluster = Cluster::new();
    for (key, place) in [(1, 50), (2, 10), (3, 60)] {
        cluster.take(0, key, &event("c", key, &postgres(place, place.cast_signed(), ""), 1));
    }
    assert_eq!(cluster.doubts, [Doubt::UnprovenRepeat]);
}

#[test]
fn repeats_lose_though_a_blocking_snapshot_is_repeated_among_them() {
    let (insert, delete) = (postgres(20, 20, ""), postgres(30, 30, ""));
    let story = [
        ("c", 1, 1, insert.clone()),
        ("d", 1, 0, delete.clone()),
        ("r", 2, 2, postgres(10, 9000, "last")),
        ("c", 1, 1, insert),
        ("d", 1, 0, delete),
    ];
    let mut cluster = Cluster::new();
    let step = |(read_at, (op, key, to, source)): (i64, &(&str, u64, u64, Value))| {
        cluster.take(0, *key, &event(op, *to, source, read_at));
        cluster.accounts()
    };
    assert_eq!(Vec::from_iter((1..).zip(&story).map(step))[2..], [[2]; 3]);
}

#[test]
fn repeats_lose_after_a_blocking_snapshot_of_mysql_though_it_has_the_place_of_its_pause() {
    for has_gtids in [true, false] {
        let at = |pos: u64, time: u64, snapshot: &str| {
            let gtid = has_gtids.then(|| format!("uuid:{}", pos / 100));
            json!({"server_id": 1, "gtid": gtid, "file": "bin.1", "pos": pos, "ts_ms": time, "snapshot": snapshot})
        };
        let changes =
            [("t", 0, at(100, 1, "")), ("c", 1, at(300, 3, "")), ("u", 2, at(400, 4, ""))];
        let (mut cluster, mut read_at) = (Cluster::new(), (1..).map(|it| it * 9000));
        let mut take = |(op, to, source): &(&str, u64, Value)| {
            cluster.take(0, 1, &event(op, *to, source, read_at.next().unwrap()));
            (cluster.accounts(), cluster.doubts.len())
        };
        changes.iter().for_each(|it| _ = take(it));
        take(&("r", 2, at(200, 50, "last")));
        assert_eq!(changes.each_ref().map(take), [(); 3].map(|()| (vec![2], 0)));
    }
}

#[test]
fn repeats_lose_though_another_database_shares_their_topic() {
    let mut cluster = Cluster::new();
    cluster.hints.other_table.push("b*".into());
    let mut take = |name: &str, op, to, place: u64| {
        let source = json!({"name": name, "lsn": place, "ts_ms": place});
        cluster.take(0, 1, &event(op, to, &source, 1));
        cluster.accounts()
    };
    for place in 1..100 {
        take("a", ["d", "c"][place as usize % 2], place, place);
        take("b1", "u", 1000, place);
    }
    assert!((1..100).all(|it| take("a", ["d", "c"][it as usize % 2], it, it) == [99, 1000]));
}

#[test]
fn a_repeated_truncation_removes_nothing_whichever_partition_it_goes_to() {
    let mut cluster = Cluster::new();
    let truncation = postgres(10, 10, "");
    cluster.take(0, 0, &event("t", 0, &truncation, 1));
    cluster.take(1, 1, &event("r", 1, &postgres(20, 20, "last"), 2));
    cluster.take(2, 0, &event("t", 0, &truncation, 9000));
    assert_eq!(cluster.accounts(), [1]);
}

#[test]
fn a_snapshots_floor_waits_for_every_partition() {
    let mut cluster = Cluster::new();
    (0..3)
        .for_each(|it| cluster.take(it, it as u64, &event("c", it as u64, &postgres(1, 1, ""), 1)));
    cluster.take(0, 0, &event("r", 0, &postgres(5, 5, "last"), 6));
    cluster.take(1, 1, &event("r", 1, &postgres(5, 5, "first"), 5));
    cluster.take(1, 4, &event("c", 4, &postgres(7, 7, ""), 7));
    assert_eq!(cluster.accounts(), [0, 1, 2, 4]);
    cluster.take(2, 5, &event("c", 5, &postgres(8, 8, ""), 8));
    assert_eq!(cluster.accounts(), [0, 1, 4, 5]);
}

#[test]
fn a_snapshots_lone_first_row_is_in_doubt_only_if_there_were_rows_to_remove() {
    for (had_rows, has_more) in [(true, false), (true, true), (false, false)] {
        let mut cluster = Cluster::new();
        if had_rows {
            cluster.take(0, 9, &event("c", 9, &postgres(1, 1, ""), 1));
        }
        // A producer may send it twice.
        (0..2).for_each(|_| cluster.take(0, 1, &event("r", 1, &postgres(5, 5, "first"), 5)));
        if has_more {
            cluster.take(1, 2, &event("r", 2, &postgres(5, 5, "true"), 5));
        }
        cluster.wait();
        let doubts = Vec::from_iter((had_rows && !has_more).then_some(Doubt::LoneRow));
        assert_eq!(cluster.doubts, doubts);
    }
}

/// Inserts the row of this `key` into `shop.public.links`. Debezium reads it at that time.
fn insert_at(cluster: &mut Cluster, key: u64) {
    let source =
        json!({"name": "shop", "schema": "public", "table": "links", "lsn": key, "ts_ms": key});
    cluster.take(0, key, &event("c", key, &source, key.cast_signed()));
}

fn empty_at(table: &str, at: i64, is_due: bool) -> EmptyTable {
    EmptyTable { names: TableName::hashes_of(&format!("shop.public.{table}")), at, is_due }
}

#[test]
fn the_snapshot_of_an_empty_table_removes_only_its_earlier_rows_and_only_once() {
    let mut cluster = Cluster::new();
    cluster.empty_tables =
        vec![empty_at("links", 5, true), empty_at("other", 15, true), empty_at("links", 25, false)];
    [10, 20].into_iter().for_each(|it| insert_at(&mut cluster, it));
    assert_eq!(cluster.accounts(), [10, 20]);
    [30, 40].into_iter().for_each(|it| insert_at(&mut cluster, it));
    assert_eq!(cluster.accounts(), [30, 40]);
    cluster.empty_tables.push(empty_at("links", 45, true));
    cluster.wait();
    assert_eq!((cluster.accounts(), &cluster.doubts), (vec![], &vec![]));

    insert_at(&mut cluster, 60);
    cluster.empty_tables.push(empty_at("links", 50, true));
    cluster.wait();
    assert_eq!((cluster.accounts(), cluster.doubts), (vec![60], vec![Doubt::PassedEmptySnapshot]));
}

#[test]
fn an_empty_snapshot_removes_no_later_row_though_debeziums_clock_has_stepped_back() {
    let mut cluster = Cluster::new();
    insert_at(&mut cluster, 10);
    let source =
        json!({"name": "shop", "schema": "public", "table": "links", "lsn": 20, "ts_ms": 9000});
    cluster.take(0, 20, &event("c", 20, &source, 20));
    cluster.empty_tables.push(empty_at("links", 5000, true));
    cluster.wait();
    assert_eq!(
        (cluster.accounts(), cluster.doubts),
        (vec![10, 20], vec![Doubt::PassedEmptySnapshot])
    );
}

#[test]
fn an_empty_snapshot_from_before_an_upgrade_counts_only_if_it_followed_the_rows_of_format_6() {
    for time in [Some(10), None] {
        for (at, accounts) in [(5, vec![10]), (15, vec![])] {
            let mut cluster = Cluster::of_format_6();
            insert_at(&mut cluster, 10);
            cluster.mirror = cluster.mirror.clone().renewed(time);
            cluster.empty_tables.push(empty_at("links", at, true));
            cluster.wait();
            assert_eq!(cluster.accounts(), accounts);
        }
    }
}

#[test]
fn a_snapshot_that_format_6_began_has_no_count() {
    let mut cluster = Cluster::of_format_6();
    cluster.take(0, 9, &event("c", 9, &postgres(1, 1, ""), 1));
    cluster.take(0, 1, &event("r", 1, &postgres(5, 5, "first"), 5));
    let stored = serde_json::to_string(&cluster.mirror).unwrap().replace(r#","rows":1"#, "");
    cluster.mirror = serde_json::from_str::<Mirror>(&stored).unwrap().renewed(None);
    cluster.take(0, 2, &event("r", 2, &postgres(5, 5, "last"), 5));
    let mut counts = Vec::new();
    cluster.mirror.ask_whole(|it| {
        counts.push(it.rows);
        false
    });
    assert_eq!(counts, [None]);
}

#[test]
fn two_blocking_snapshots_at_one_place_each_remove_what_they_lack() {
    let mut cluster = Cluster::new();
    for (read_at, keys) in [(1, &[1, 2, 3][..]), (9000, &[2, 3])] {
        for &key in keys {
            let part = if key == 3 { "last" } else { "true" };
            cluster.take(0, key, &event("r", key, &postgres(5, read_at, part), read_at));
        }
    }
    cluster.wait();
    assert_eq!(cluster.accounts(), [2, 3]);
}

#[test]
fn repeats_of_what_format_6_applied_lose() {
    let mut cluster = Cluster::of_format_6();
    let changes = [("c", 1, 1), ("t", 0, 2), ("c", 2, 3), ("d", 2, 4), ("c", 3, 5)];
    for is_repeat in [false, true] {
        for (op, key, place) in changes {
            cluster.take(0, key, &event(op, key, &postgres(place, place.cast_signed(), ""), 1));
            assert!(!is_repeat || cluster.accounts() == [3]);
        }
        cluster.mirror = cluster.mirror.clone().renewed(None);
    }
    cluster.take(0, 3, &event("u", 4, &postgres(6, 6, ""), 1));
    assert_eq!((cluster.accounts(), cluster.doubts), (vec![4], vec![]));
}

#[test]
fn the_instances_of_an_oracle_cluster_may_commit_out_of_order() {
    let mut cluster = Cluster::new();
    for (thread, scn) in [(1, 50), (2, 40), (1, 60)] {
        let source = json!({"scn": scn - 1, "commit_scn": scn, "redo_thread": thread, "ts_ms": 5});
        cluster.take(0, scn, &event("c", scn, &source, 1));
    }
    assert_eq!((cluster.accounts(), cluster.doubts), (vec![40, 50, 60], vec![]));
}

#[test]
fn the_repeats_after_a_snapshot_of_a_replica_that_is_behind_win_or_are_in_doubt() {
    let lagging = vec![Doubt::LaggingSnapshot];
    for (began, pos, to, doubts) in
        [(3, 100, 2, vec![]), (500, 100, 1, vec![]), (500, 7, 2, lagging)]
    {
        let mut cluster = Cluster::new();
        let snapshot = json!({"file": "bin.1", "pos": began, "ts_ms": 9000, "snapshot": "last"});
        cluster.take(0, 1, &event("u", 2, &at(1, 100), 1));
        cluster.take(0, 1, &event("r", 1, &snapshot, 9000));
        cluster.take(0, 1, &event("u", 2, &at(1, pos), 9001));
        assert_eq!((cluster.accounts(), cluster.doubts), (vec![to], doubts));
    }
}

#[test]
fn a_truncation_takes_the_rows_of_a_snapshot_that_it_has_passed() {
    let mut cluster = Cluster::new();
    cluster.take(0, 0, &event("r", 1, &postgres(5, 5, "first"), 5));
    cluster.take(0, 0, &event("t", 0, &postgres(9, 9, ""), 9));
    cluster.take(1, 1, &event("r", 2, &postgres(5, 5, "last"), 6));
    cluster.take(1, 4, &event("c", 3, &postgres(10, 10, ""), 10));
    assert_eq!(cluster.accounts(), [3]);
}

#[test]
fn a_transaction_may_make_its_first_change_again_after_a_pause() {
    let changes = [(Some(1), 7, 1, 1), (Some(2), 7, 2, 1), (Some(1), 7, 3, 9000)];
    assert_eq!(under_gtids(&changes), [Some(1), Some(2), Some(1)]);
}

#[test]
fn a_change_from_before_the_truncation_of_format_6_stays_out() {
    let mut cluster = Cluster::of_format_6();
    cluster.take(0, 0, &event("t", 0, &postgres(5, 5, ""), 5));
    cluster.mirror = cluster.mirror.clone().renewed(None);
    cluster.take(1, 1, &event("c", 1, &postgres(4, 4, ""), 9000));
    cluster.take(1, 4, &event("c", 2, &postgres(6, 6, ""), 9001));
    assert_eq!(cluster.accounts(), [2]);
}
