//! What tells one Debezium event from another, and stays the same when Debezium writes it again.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher13};

use super::object::{Object, bare_key};
use super::row::RowReader;

/// The fields of `source` that place an event in a database's log. `sequence` is not among them, since
/// it depends on where Debezium was last started.
const PLACE: [&str; 15] = [
    "connector",
    "db",
    "schema",
    "table",
    "txId",
    "lsn",
    "file",
    "pos",
    "row",
    "scn",
    "rs_id",
    "ssn",
    "commit_lsn",
    "change_lsn",
    "event_serial_no",
];
/// Those of them that rise within a transaction.
const RISING: [&str; 5] = ["lsn", "pos", "scn", "change_lsn", "commit_lsn"];

pub type EventId = (u64, u64);
/// Covers the columns that are read. In a repeat, another may have a new default in place of a null.
pub type RowHash = u64;
/// Stands for the row before an insert, and after a delete.
const NO_ROW: RowHash = 0;

#[derive(Clone, Copy)]
pub struct Event {
    /// A hash of its `place`, its key and its rows.
    pub id: EventId,
    /// The same, with its `transaction` for its place. Each MySQL server has a log of its own.
    pub id_on_any_server: EventId,
    /// A hash of its place in the database's log, which other events may share.
    pub place: u64,
    /// A hash of its GTID. Without one, each `place` counts as a transaction.
    pub transaction: u64,
    pub key: Option<EventId>,
    /// Absent if the input takes no row back, or the event cannot be read.
    pub before: Option<RowHash>,
    pub after: RowHash,
    /// Whether its old row may have been filled with defaults that no schema shows.
    pub may_have_defaults: bool,
    pub reach: Reach,
    pub kind: Kind,
    pub writing: Writing,
}

/// What stays the same if a producer sends an event again, but not if Debezium reads it again.
#[derive(Clone, Copy)]
pub struct Writing {
    /// Of its whole rows, and the exact time at which it was read.
    pub hash: u64,
    /// When Debezium read it, in milliseconds.
    pub read_at: Option<i64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Change,
    Snapshot {
        id: u64,
        is_first: bool,
    },
    IncrementalSnapshot,
    /// Its database's places are unknown, so it can be told neither from a repeat nor from a second snapshot.
    Unplaced,
}

/// The latest time of a commit, the furthest place in the database's log, and the furthest with that time,
/// among some events. A long transaction can lie wholly before one that committed sooner.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Reach(i64, (u64, u64), (u64, u64));

impl Reach {
    pub fn time(self) -> i64 {
        self.0
    }

    /// Whether one event lies in the same file of a log as an `earlier` one, and no sooner.
    pub fn goes_on_from(self, earlier: Self) -> bool {
        self.2.0 == earlier.2.0 && self.2.1 >= earlier.2.1
    }

    pub fn no_later_than(self, time: i64) -> Self {
        if time < self.0 { Self(time, self.1, (u64::MAX, u64::MAX)) } else { self }
    }

    pub fn with(self, other: Self) -> Self {
        let (time, then) = (self.0, self.2).max((other.0, other.2));
        Self(time, self.1.max(other.1), then)
    }
}

impl Event {
    /// `None` if it is of no row, or its `source` names neither a place in a log nor one of Debezium's connectors.
    pub(super) fn of(event: &Object, source: &Object, reader: &RowReader) -> Option<Self> {
        let columns = &reader.columns;
        let op = event.field("op").ok().filter(|it| matches!(&**it, "c" | "r" | "u" | "d"))?;
        let text = |name| source.text(name).ok().flatten();
        let time = |it: &Object| it.text("ts_ms").ok()??.parse::<i64>().ok();
        let is_incremental = text("snapshot").is_some_and(|it| it == "incremental");
        let rising = RISING.into_iter().find_map(text).or(is_incremental.then(Default::default));
        let is_placed = rising.is_some();
        let rising = rising.or(text("connector").map(|_| Default::default()))?;
        // Decimal numbers keep their order when they are read as hexadecimal.
        let number = |text: &str| {
            let digits = text.chars().filter_map(|it| it.to_digit(16));
            digits.fold(0, |number, digit| number << 4 | u128::from(digit))
        };
        let place = number(&text("file").unwrap_or_default()) << 64 | number(&rising);
        let place = ((place >> 64) as u64, place as u64);
        // After a failover, an old transaction can lie further on in the new server's log.
        let gtid = text("gtid");
        let furthest = if gtid.is_some() { (0, 0) } else { place };
        let reach = Reach(time(source).unwrap_or(0), furthest, place);

        let mut hasher = SipHasher13::new();
        add(&mut hasher, source, &PLACE);
        let kind = match (&*op, text("snapshot").unwrap_or_default()) {
            _ if !is_placed => Kind::Unplaced,
            ("r", _) if is_incremental => Kind::IncrementalSnapshot,
            ("r", part) => {
                Kind::Snapshot { id: hasher.finish(), is_first: part.starts_with("first") }
            }
            _ => {
                add_one(&mut hasher, source, "ts_ms");
                Kind::Change
            }
        };
        let place = hasher.finish();
        let transaction = gtid.map_or(place, |it| hash(it).0);
        let [before, after] = ["before", "after"].map(|side| {
            let text = event.text(side).ok()??;
            let (row, mut hasher) = (Object::of(&text).ok()?, SipHasher13::new());
            columns.names.iter().for_each(|name| add_one(&mut hasher, &row, name));
            Some(hasher.finish())
        });
        let key = bare_key(columns.key).map(|it| hash((it, ["db", "schema", "table"].map(text))));
        let mut writing = SipHasher13::new();
        add(&mut writing, event, &["before", "after", "ts_ms", "ts_us", "ts_ns"]);
        Some(Self {
            id: hash((place, key, before, after)),
            id_on_any_server: hash((transaction, key, before, after)),
            place,
            transaction,
            key,
            before: columns.delta.and(if op == "c" || op == "r" { Some(NO_ROW) } else { before }),
            after: after.filter(|_| op != "d").unwrap_or(NO_ROW),
            may_have_defaults: op == "d"
                && key.is_some()
                && !reader.dialect.hints.whole_old_rows
                && text("connector").is_some_and(|it| columns.may_hide_defaults(&it)),
            reach,
            kind,
            writing: Writing { hash: writing.finish(), read_at: time(event) },
        })
    }
}

fn hash(value: impl Hash) -> EventId {
    let mut hasher = SipHasher13::new();
    value.hash(&mut hasher);
    hasher.finish128().as_u64()
}

fn add(hasher: &mut SipHasher13, object: &Object, names: &[&str]) {
    names.iter().for_each(|name| add_one(hasher, object, name));
}

fn add_one(hasher: &mut SipHasher13, object: &Object, name: &str) {
    hasher.write(object.text(name).ok().flatten().unwrap_or_default().as_bytes());
    // No UTF-8 has this byte.
    hasher.write_u8(0xff);
}
