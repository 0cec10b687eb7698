//! A made-up database and Debezium, whose events go through the real reading, into a plain model of keyed rows.

use std::collections::{BTreeMap, VecDeque};

use serde_json::{Value, json};

use crate::encoding::tests::change_of;
use crate::mirror::Mirror;
use crate::record::Found;

/// By key, the account that its row links to account 0.
type Table = BTreeMap<u64, u64>;

/// The connector, and the cluster behind it.
struct Cluster {
    mirror: Mirror,
    /// By source and key, the greatest version and its account.
    rows: BTreeMap<(String, String), (u128, Option<u64>)>,
    floors: BTreeMap<String, u128>,
    horizon: u128,
    /// Whether the connector would have stopped, for a snapshot that removes nothing.
    has_stopped: bool,
}

impl Cluster {
    fn new() -> Self {
        let (rows, floors, horizon, has_stopped) = Default::default();
        Self { mirror: Mirror::new("t"), rows, floors, horizon, has_stopped }
    }

    /// Each record is a round, after which the connector restarts.
    fn take(&mut self, partition: usize, key: u64, event: &Value) {
        let found = Found { partition, offset: 0, time: 0 };
        let value = if event.is_null() { String::new() } else { event.to_string() };
        let change = change_of(&format!(r#"{{"id":{key}}}"#), &value).0.unwrap();
        let keyed = self.mirror.follow(&[(found, change)], None).unwrap();
        let csv = String::from_utf8(keyed.csv).unwrap();
        self.has_stopped |= keyed.vain_snapshot.is_some();
        self.mirror = serde_json::from_str(&serde_json::to_string(&self.mirror).unwrap()).unwrap();
        for line in csv.lines().skip(1) {
            let [source, key, version, op, _, to, ""] = Vec::from_iter(line.split(','))[..] else {
                panic!("{line}");
            };
            let (version, floor) =
                (version.parse::<u128>().unwrap(), self.floors.entry(source.into()).or_default());
            match op {
                "floor" => *floor = version.max(*floor),
                "horizon" => self.horizon = version,
                _ if version < self.horizon => {}
                _ => {
                    let row = self.rows.entry((source.into(), key.into())).or_default();
                    *row = (version, to.parse().ok()).max(*row);
                }
            }
        }
        self.rows.retain(|_, it| it.1.is_some() || it.0 >= self.horizon);
    }

    fn accounts(&self) -> Vec<u64> {
        let rows = self.rows.iter().filter(|(key, row)| row.0 >= self.floors[&key.0]);
        let mut accounts = Vec::from_iter(rows.filter_map(|it| it.1.1));
        accounts.sort_unstable();
        accounts
    }

    /// The accounts after each of these events, in one partition. Each is its `op`, key, account and `source`.
    fn story(events: &[(&str, u64, u64, Value)]) -> Vec<Vec<u64>> {
        let mut cluster = Self::new();
        let step = |(op, key, to, source): &(&str, u64, u64, Value)| {
            cluster.take(
                0,
                *key,
                &json!({"op": op, "after": {"from": 0, "to": to}, "source": source}),
            );
            cluster.accounts()
        };
        events.iter().map(step).collect()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Postgres,
    MySql,
    SqlServer,
}

/// A key, and its new account. A truncation has no key.
type Write = (Option<u64>, Option<u64>);

struct World {
    kind: Kind,
    dice: fastrand::Rng,
    table: Table,
    /// Every account is used once, so a row that comes back is noticed.
    accounts: u64,
    place: u64,
    /// The place of the last commit.
    committed: u64,
    clock: i64,
    server: u64,
    /// The transactions that are open, each with its writes and their places.
    open: [Vec<(Write, u64)>; 3],
    /// The keys and events that Debezium would write again after a crash.
    unsaved: Vec<(u64, Value)>,
    read_at: i64,
    /// The records that have yet to reach the connector, by partition.
    lanes: [VecDeque<(u64, Value)>; 3],
    cluster: Cluster,
}

impl World {
    fn source(&self, place: u64) -> Value {
        let hex = |it: u64| format!("{:08x}:{:08x}:{:04x}", 40 + (it >> 8), it >> 4 & 15, it & 15);
        let mut source = match self.kind {
            Kind::Postgres => {
                let sequence = format!(r#"["{}","{place}"]"#, self.committed);
                json!({"lsn": place, "sequence": sequence})
            }
            Kind::MySql => {
                let gtid = format!("uuid-{}:{}", self.server % 2, self.place);
                json!({"gtid": gtid, "server_id": self.server % 2, "file": "bin.01", "pos": place})
            }
            Kind::SqlServer => json!({"change_lsn": hex(place), "commit_lsn": hex(self.place)}),
        };
        source["ts_ms"] = self.clock.into();
        source
    }

    fn emit(&mut self, key: u64, mut event: Value) {
        self.read_at += 1;
        event["ts_ms"] = self.read_at.into();
        self.lanes[key as usize % 3].push_back((key, event));
    }

    /// A transaction writes to a row that none has locked.
    fn write(&mut self) {
        let key = self.dice.u64(..9);
        if self.open.iter().flatten().all(|it| it.0.0 != Some(key)) {
            (self.accounts, self.place) = (self.accounts + 1, self.place + 1);
            let account = self.dice.bool().then_some(self.accounts);
            self.open[self.dice.usize(..3)].push(((Some(key), account), self.place));
        }
    }

    fn commit(&mut self, transaction: usize) {
        (self.place, self.clock) = (self.place + 1, self.clock + self.dice.i64(0..3));
        for ((key, to), place) in std::mem::take(&mut self.open[transaction]) {
            let op = match (key, to) {
                (Some(key), Some(to)) => self.table.insert(key, to).map_or("c", |_| "u"),
                (Some(key), None) => self.table.remove(&key).map_or("d", |_| "d"),
                (None, _) => {
                    self.table.clear();
                    "t"
                }
            };
            let event =
                json!({"op": op, "after": {"from": 0, "to": to}, "source": self.source(place)});
            self.unsaved.push((key.unwrap_or(0), event.clone()));
            self.emit(key.unwrap_or(0), event);
        }
        self.committed = self.place;
    }

    fn truncate(&mut self) {
        (0..3).for_each(|it| self.commit(it));
        self.place += 1;
        self.open[0].push(((None, None), self.place));
        self.commit(0);
    }

    /// Changes are lost to Debezium, which then reads the table again. Only its first row is sure to come in time.
    fn snapshot_after_gap(&mut self) {
        self.deliver_all();
        (self.accounts, self.place) = (self.accounts + 1, self.place + 1);
        let is_locked = |key: &u64| self.open.iter().flatten().any(|it| it.0.0 == Some(*key));
        self.table.retain(|key, _| is_locked(key) || self.dice.bool());
        self.table.insert(9, self.accounts);
        let mut source = self.source(self.place);
        (source["gtid"], source["txId"]) = (Value::Null, self.accounts.into());
        for (key, to) in self.table.clone() {
            source["snapshot"] = if key == 9 { "last" } else { "true" }.into();
            self.emit(key, json!({"op": "r", "after": {"from": 0, "to": to}, "source": source}));
        }
        let records = |it: &Self| it.lanes.iter().map(VecDeque::len).sum::<usize>();
        while records(self) == self.table.len() {
            self.deliver();
        }
    }

    fn read_incrementally(&mut self) {
        for (key, to) in self.table.clone() {
            let source = json!({"snapshot": "incremental"});
            self.emit(key, json!({"op": "r", "after": {"from": 0, "to": to}, "source": source}));
        }
    }

    /// The next server has a log of its own, unless MySQL's GTIDs carry over.
    fn fail_over(&mut self) {
        self.deliver_all();
        (self.open, self.server, self.clock) =
            (Default::default(), self.server + 1, self.clock + 50);
        if self.kind != Kind::MySql {
            (self.place, self.committed) = (self.place / 2, self.place / 2);
            self.unsaved.clear();
        }
    }

    /// Debezium crashes, and writes again what it has not saved. That must change nothing, even for a moment.
    fn repeat(&mut self) {
        self.deliver_all();
        let before = self.cluster.accounts();
        for (key, event) in self.unsaved.clone() {
            self.emit(key, event);
            self.deliver_all();
            assert_eq!(self.cluster.accounts(), before, "a repeat has changed the links");
        }
    }

    /// Partitions can be far apart.
    fn deliver(&mut self) {
        let lane = self.dice.usize(..3);
        if let Some((key, event)) = self.lanes[lane].pop_front() {
            self.cluster.take(lane, key, &event);
        }
    }

    fn deliver_all(&mut self) {
        while self.lanes.iter().any(|it| !it.is_empty()) {
            self.deliver();
        }
        let mut accounts = Vec::from_iter(self.table.values().copied());
        accounts.sort_unstable();
        assert_eq!(self.cluster.accounts(), accounts, "the links differ from the table");
    }
}

#[test]
fn the_links_mirror_the_table_and_no_repeat_changes_them_even_for_a_moment() {
    for seed in 0..300 {
        let kind = [Kind::Postgres, Kind::MySql, Kind::SqlServer][seed as usize % 3];
        let (table, open, unsaved, lanes) = Default::default();
        let (dice, cluster) = (fastrand::Rng::with_seed(seed), Cluster::new());
        let mut world = World {
            kind,
            dice,
            table,
            accounts: 0,
            place: 1000,
            committed: 1000,
            clock: 0,
            server: 0,
            open,
            unsaved,
            read_at: 0,
            lanes,
            cluster,
        };
        println!("seed {seed}");
        for _ in 0..300 {
            match world.dice.u8(..100) {
                0..35 => world.write(),
                35..55 => {
                    let transaction = world.dice.usize(..3);
                    world.commit(transaction);
                }
                55..87 => world.deliver(),
                87..91 => world.repeat(),
                91..93 => world.unsaved.clear(),
                93..95 => world.read_incrementally(),
                95 => {
                    world.deliver_all();
                    world.truncate();
                }
                96 => world.fail_over(),
                97 => world.snapshot_after_gap(),
                _ => {}
            }
        }
        world.deliver_all();
        assert!(!world.cluster.has_stopped);
    }
}

fn postgres(lsn: u64, time: i64, snapshot: &str) -> Value {
    json!({"connector": "postgresql", "lsn": lsn, "ts_ms": time, "snapshot": snapshot})
}

fn last_of(events: &[(&str, u64, u64, Value)]) -> Vec<u64> {
    Cluster::story(events).pop().unwrap()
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
    assert_eq!(Cluster::story(&story), [vec![8], vec![8], vec![]]);
}

#[test]
fn a_snapshot_that_was_cut_short_leaves_no_row_that_the_next_lacks() {
    let story = [
        ("r", 1, 1, postgres(5, 5, "first")),
        ("r", 2, 2, postgres(5, 5, "true")),
        ("r", 2, 2, postgres(9, 9, "first")),
        ("r", 3, 3, postgres(9, 9, "last_in_data_collection")),
    ];
    assert_eq!(Cluster::story(&story), [vec![1], vec![1, 2], vec![1, 2], vec![2, 3]]);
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
    let event = |op, to, source, read_at| json!({"op": op, "after": {"from": 0, "to": to}, "source": source, "ts_ms": read_at});
    let mut cluster = Cluster::new();
    cluster.take(1, 2, &event("c", 2, postgres(6, 6, ""), 6));
    cluster.take(0, 1, &event("r", 1, postgres(5, 5, "last"), 5));
    assert_eq!((cluster.accounts(), cluster.has_stopped), (vec![1, 2], false));
}

#[test]
fn each_table_of_a_topic_has_its_own_keys_snapshots_and_truncations() {
    let of = |table: &str, lsn, part: &str| json!({"table": table, "lsn": lsn, "ts_ms": lsn, "snapshot": part});
    let story = [
        ("r", 1, 1, of("a", 1, "last_in_data_collection")),
        ("r", 1, 2, of("b", 1, "last")),
        ("t", 0, 0, of("a", 2, "")),
    ];
    assert_eq!(Cluster::story(&story), [vec![1], vec![1, 2], vec![2]]);
}

#[test]
fn a_producer_may_send_an_incremental_snapshots_row_again_with_the_changes_after_it() {
    let event = |op, to, source, read_at| json!({"op": op, "after": {"from": 0, "to": to}, "source": source, "ts_ms": read_at});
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
fn the_horizon_passes_repeats_but_no_transaction_however_long_it_has_been_open() {
    use super::{HORIZON_EVERY, Origin, Stamp, Versions};
    let mut versions = Versions::default();
    let mut next = |place, reach: u64| {
        let stamp = Stamp { log: 0, place, reach: reach.into(), time: reach as i64, offset: None };
        (versions.next(0, Origin::Log(stamp), 0).unwrap(), versions.horizon())
    };
    (10..3 * HORIZON_EVERY).for_each(|it| _ = next(it.into(), it));
    let [repeat, long] = [next(10, 10), next(5, 4 * HORIZON_EVERY)];
    assert!(repeat.0 < repeat.1 && long.0 > long.1);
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
    assert_eq!((cluster.accounts(), cluster.has_stopped), (vec![1, 2, 3], true));
}
