//! What tells one Debezium event from another, and stays the same when Debezium writes it again.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher13};

use super::object::Object;

/// The fields of `source` that place an event in a database's log. `sequence` is not among them, since
/// it depends on where Debezium was last started.
const PLACE: &str = "connector db schema table txId lsn file pos row scn rs_id ssn commit_lsn change_lsn event_serial_no";
/// Those of them that rise within a transaction.
const RISING: [&str; 5] = ["lsn", "pos", "scn", "change_lsn", "commit_lsn"];

#[derive(Clone, Copy)]
pub struct Event {
    /// A hash of its place in the database's log, its rows and its key.
    pub id: (u64, u64),
    pub reach: Reach,
    pub kind: Kind,
    /// When Debezium read it, in milliseconds. It is given only if the record has no key, so that the
    /// table may have equal rows.
    pub read_at: Option<i64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Change,
    Snapshot { id: u64, is_first: bool },
    IncrementalSnapshot,
}

/// The latest time of a commit, and the furthest place in the database's log, among some events.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Reach(i64, (u64, u64));

impl Reach {
    pub fn time(self) -> i64 {
        self.0
    }

    pub fn no_later_than(self, time: i64) -> Self {
        Self(self.0.min(time), self.1)
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0.max(other.0), self.1.max(other.1))
    }
}

impl Event {
    /// `None` if its `source` gives no place in a log. An incremental snapshot needs none.
    pub(super) fn of(event: &Object, source: &Object, key: &[u8]) -> Option<Self> {
        let text = |name| source.text(name).ok().flatten();
        let time = |it: &Object| it.text("ts_ms").ok()??.parse::<i64>().ok();
        let is_incremental = text("snapshot").is_some_and(|it| it == "incremental");
        let rising = RISING.into_iter().find_map(text).or(is_incremental.then(Default::default))?;
        // Decimal numbers keep their order when they are read as hexadecimal.
        let number = |text: &str| {
            let digits = text.chars().filter_map(|it| it.to_digit(16));
            digits.fold(0, |number, digit| number << 4 | u128::from(digit))
        };
        let place = number(&text("file").unwrap_or_default()) << 64 | number(&rising);
        let reach = Reach(time(source).unwrap_or(0), ((place >> 64) as u64, place as u64));

        let mut hasher = SipHasher13::new();
        add(&mut hasher, source, PLACE);
        let kind = match (&*event.field("op").ok()?, text("snapshot").unwrap_or_default()) {
            ("r", _) if is_incremental => Kind::IncrementalSnapshot,
            ("r", part) => {
                Kind::Snapshot { id: hasher.finish(), is_first: part.starts_with("first") }
            }
            _ => {
                add(&mut hasher, source, "ts_ms");
                Kind::Change
            }
        };
        add(&mut hasher, event, "op before after");
        // The rows may lack the table's key. A schema's id can change from one writing to the next.
        hasher.write(key.strip_prefix(&[0]).and_then(|it| it.get(4..)).unwrap_or(key));
        let read_at = time(event).filter(|_| key.is_empty());
        Some(Self { id: hasher.finish128().as_u64(), reach, kind, read_at })
    }
}

fn add(hasher: &mut SipHasher13, object: &Object, names: &str) {
    for name in names.split(' ') {
        hasher.write(object.text(name).ok().flatten().unwrap_or_default().as_bytes());
        // No UTF-8 has this byte.
        hasher.write_u8(0xff);
    }
}
