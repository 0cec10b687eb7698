//! A made-up database and Debezium, with every order of their partitions.

use std::collections::{BTreeMap, VecDeque};

use serde_json::{Value, json};
use siphasher::sip::SipHasher13;

use super::cluster::Cluster;

/// By key, the account that its row links to account 0.
type Table = BTreeMap<u64, u64>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Postgres,
    MySql,
    SqlServer,
    /// A change has the time at which its statement began.
    MariaDb,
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
    /// Format 6 gets some of these runs wrong.
    is_checked: bool,
}

impl World {
    fn new(seed: u64, cluster: Cluster) -> Self {
        println!("seed {seed}");
        let kind = [Kind::Postgres, Kind::MySql, Kind::SqlServer, Kind::MariaDb][seed as usize % 4];
        let (table, open, unsaved, lanes) = Default::default();
        Self {
            kind,
            dice: fastrand::Rng::with_seed(seed),
            table,
            accounts: 0,
            place: 1000,
            committed: 1000,
            clock: 100,
            server: 0,
            open,
            unsaved,
            read_at: 0,
            lanes,
            cluster,
            is_checked: true,
        }
    }

    fn run(&mut self, steps: usize, has_races: bool) {
        for _ in 0..steps {
            match self.dice.u8(..110) {
                0..35 => self.write(),
                35..55 => {
                    let transaction = self.dice.usize(..3);
                    self.commit(transaction);
                }
                55..87 => self.deliver(),
                87..91 => self.repeat(),
                91..93 => self.unsaved.clear(),
                93..95 => self.read_incrementally(),
                95 => self.truncate(),
                96 => self.fail_over(),
                97 => self.snapshot_after_gap(),
                100..105 if has_races => self.write_again(),
                105.. if has_races => self.insert_that_waits(),
                _ => {}
            }
        }
        self.deliver_all();
    }

    fn source(&self, place: u64, step: u64) -> Value {
        let hex = |it: u64| format!("{:08x}:{:08x}:{:04x}", 40 + (it >> 8), it >> 4 & 15, it & 15);
        let mut source = match self.kind {
            Kind::Postgres => {
                let sequence = format!(r#"["{}","{place}"]"#, self.committed);
                json!({"lsn": place, "sequence": sequence, "txId": self.place})
            }
            Kind::MySql => {
                let gtid = format!("uuid-{}:{}", self.server % 2, self.place);
                json!({"gtid": gtid, "server_id": self.server % 2, "file": "bin.01", "pos": self.place * 1000 + step})
            }
            Kind::MariaDb => {
                let gtid = format!("0-{}-{}", self.server, self.place);
                json!({"gtid": gtid, "server_id": self.server, "file": "bin.01", "pos": self.place * 1000 + step})
            }
            Kind::SqlServer => json!({"change_lsn": hex(place), "commit_lsn": hex(self.place)}),
        };
        let waited = if self.kind == Kind::MariaDb { self.place - place } else { 0 };
        source["ts_ms"] = (self.clock - waited.min(40).cast_signed()).into();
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

    /// A transaction changes one of its rows again. SQL Server can log that earlier.
    fn write_again(&mut self) {
        let transaction = &mut self.open[self.dice.usize(..3)];
        if let Some(&((key, _), place)) = self.dice.choice(&*transaction) {
            (self.accounts, self.place) = (self.accounts + 1, self.place + 1);
            let place = if self.kind == Kind::SqlServer && self.dice.bool() {
                place - 1
            } else {
                self.place
            };
            transaction.push(((key, self.dice.bool().then_some(self.accounts)), place));
        }
    }

    /// PostgreSQL logs an insert, which then waits for another transaction to delete the row with its key.
    fn insert_that_waits(&mut self) {
        let key = self.dice.u64(..9);
        if self.open.iter().flatten().all(|it| it.0.0 != Some(key)) {
            (self.accounts, self.place) = (self.accounts + 1, self.place + 2);
            self.open[1].push(((Some(key), Some(self.accounts)), self.place - 1));
            self.open[0].push(((Some(key), None), self.place));
            (0..2).for_each(|it| self.commit(it));
        }
    }

    fn commit(&mut self, transaction: usize) {
        (self.place, self.clock) = (self.place + 1, self.clock + self.dice.i64(0..3));
        for (step, ((key, to), place)) in (0..).zip(std::mem::take(&mut self.open[transaction])) {
            let op = match (key, to) {
                (Some(key), Some(to)) => self.table.insert(key, to).map_or("c", |_| "u"),
                (Some(key), None) => self.table.remove(&key).map_or("d", |_| "d"),
                (None, _) => {
                    self.table.clear();
                    "t"
                }
            };
            let event = json!({"op": op, "after": {"from": 0, "to": to}, "source": self.source(place, step)});
            self.unsaved.push((key.unwrap_or(0), event.clone()));
            self.emit(key.unwrap_or(0), event);
        }
        self.committed = self.place;
    }

    fn truncate(&mut self) {
        self.deliver_all();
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
        let mut source = self.source(self.place, 0);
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
        self.read_at += 5000;
        for (key, event) in self.unsaved.clone() {
            self.emit(key, event);
            self.deliver_all();
            assert!(
                !self.is_checked || self.cluster.accounts() == before,
                "a repeat has changed the links"
            );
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
        self.cluster.wait();
        let mut accounts = Vec::from_iter(self.table.values().copied());
        accounts.sort_unstable();
        assert!(
            !self.is_checked || self.cluster.accounts() == accounts,
            "the links differ from the table"
        );
    }
}

#[test]
fn the_links_mirror_the_table_and_no_repeat_changes_them_even_for_a_moment() {
    for seed in 0..400 {
        let mut world = World::new(seed, Cluster::new());
        world.run(330, true);
        assert_eq!(world.cluster.doubts, []);
    }
}

#[test]
fn a_connector_of_format_6_goes_on_and_a_snapshot_brings_back_what_it_lost() {
    for seed in 0..200 {
        let mut world = World { is_checked: false, ..World::new(seed, Cluster::of_format_6()) };
        world.run(150, true);
        world.cluster.mirror = world.cluster.mirror.clone().renewed(None);
        world.unsaved.clear();
        world.snapshot_after_gap();
        world.is_checked = true;
        world.run(150, true);
        assert_eq!(world.cluster.doubts, []);
    }
}

/// `seeded_debezium.py` compares that code with the release itself.
#[test]
fn a_round_of_format_6_gives_the_batch_that_it_gave_then() {
    let sent = String::from_iter((0..40).map(|seed| {
        let mut world = World { is_checked: false, ..World::new(seed, Cluster::of_format_6()) };
        world.run(330, true);
        world.cluster.sent
    }));
    assert_eq!(SipHasher13::new().hash(sent.as_bytes()), 12_566_643_069_060_580_497);
}
