//! What tells one Debezium event from another, and stays the same when Debezium writes it again.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher13};

use super::object::Object;
use super::old_row::Columns;

/// The fields of `source` that place an event in a database's log. `sequence` is not among them, since
/// it depends on where Debezium was last started.
const PLACE: &str = "connector db schema table txId lsn file pos row scn rs_id ssn commit_lsn change_lsn event_serial_no";
/// Those of them that rise within a transaction.
const RISING: [&str; 5] = ["lsn", "pos", "scn", "change_lsn", "commit_lsn"];

#[derive(Clone, Copy)]
pub struct Event {
    /// A hash of its place in the database's log, its key and the columns that are read.
    pub id: (u64, u64),
    pub reach: Reach,
    pub kind: Kind,
    pub writing: Writing,
    /// A table without one may have equal rows.
    pub has_key: bool,
}

/// What may change when an event is written again.
#[derive(Clone, Copy)]
pub struct Writing {
    /// A hash of its whole rows. Debezium replaces a null by the default that its column has by then.
    pub rows: u64,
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

    pub fn no_later_than(self, time: i64) -> Self {
        if time < self.0 { Self(time, self.1, self.1) } else { self }
    }

    pub fn with(self, other: Self) -> Self {
        let (time, then) = (self.0, self.2).max((other.0, other.2));
        Self(time, self.1.max(other.1), then)
    }
}

impl Event {
    /// `None` if its `source` neither gives a place in a log nor names one of Debezium's connectors.
    pub(super) fn of(event: &Object, source: &Object, columns: &Columns) -> Option<Self> {
        let key = columns.key;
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
        let reach = Reach(time(source).unwrap_or(0), place, place);

        let mut hasher = SipHasher13::new();
        add(&mut hasher, source, PLACE);
        let kind = match (&*event.field("op").ok()?, text("snapshot").unwrap_or_default()) {
            _ if !is_placed => Kind::Unplaced,
            ("r", _) if is_incremental => Kind::IncrementalSnapshot,
            ("r", part) => {
                Kind::Snapshot { id: hasher.finish(), is_first: part.starts_with("first") }
            }
            _ => {
                add(&mut hasher, source, "ts_ms");
                Kind::Change
            }
        };
        let mut rows = SipHasher13::new();
        add(&mut rows, event, "before after");
        add(&mut hasher, event, "op");
        for side in ["before", "after"] {
            let text = event.text(side).ok().flatten().unwrap_or_default();
            match serde_json::from_str::<Object>(&text) {
                Ok(row) if kind == Kind::Change => {
                    columns.names.iter().for_each(|name| add_one(&mut hasher, &row, name));
                }
                _ => add_one(&mut hasher, event, side),
            }
        }
        // The rows may lack the table's key. A schema's id can change from one writing to the next.
        hasher.write(key.strip_prefix(&[0]).and_then(|it| it.get(4..)).unwrap_or(key));
        let writing = Writing { rows: rows.finish(), read_at: time(event) };
        Some(Self {
            id: hasher.finish128().as_u64(),
            reach,
            kind,
            writing,
            has_key: !key.is_empty(),
        })
    }
}

fn add(hasher: &mut SipHasher13, object: &Object, names: &str) {
    names.split(' ').for_each(|name| add_one(hasher, object, name));
}

fn add_one(hasher: &mut SipHasher13, object: &Object, name: &str) {
    hasher.write(object.text(name).ok().flatten().unwrap_or_default().as_bytes());
    // No UTF-8 has this byte.
    hasher.write_u8(0xff);
}
