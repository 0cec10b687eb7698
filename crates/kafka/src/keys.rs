//! Inputs whose rows set a value for a key, and so do not commute.
//!
//! A job sees no order within an epoch. So a batch has only each key's last row, and a batch that sets a
//! key again waits for the next epoch. The state is then the same however far behind the connector was.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

use siphasher::sip::SipHasher13;
use tidewater::rows::{Input, Value};

use crate::record::Found;

/// Hashes of the keys that a batch is about.
#[derive(Default)]
pub struct Keys {
    pub set: HashSet<u64>,
    /// Those whose earlier rows it must win over.
    pub overruled: HashSet<u64>,
}

impl Keys {
    /// Those of some settings.
    pub fn of(rows: &[(Found, String)]) -> Self {
        let set =
            HashSet::from_iter(rows.iter().map(|it| SipHasher13::new().hash(it.1.as_bytes())));
        Self { overruled: set.clone(), set }
    }
}

/// How the job reads the key, which is an input's first column.
#[derive(Clone, Copy)]
pub enum KeyColumn {
    Number,
    Text,
    TrimmedText,
}

impl KeyColumn {
    pub fn of(name: &str, input: &Input) -> Option<Self> {
        match (name, input.columns()) {
            ("flags" | "ignored", ["account", "value"]) => {
                Some(input.check(&[Value::Integer(1); 2]).map_or(Self::Text, |()| Self::Number))
            }
            ("hub_limits", ["kind", "max_degree"]) => Some(Self::TrimmedText),
            _ => None,
        }
    }

    /// The key of a valid `row`, in one spelling.
    pub fn key(self, row: &[Cow<str>]) -> String {
        match self {
            Self::Number => row[0].trim().trim_start_matches(['+', '-', '0']).into(),
            Self::Text => row[0].to_string(),
            Self::TrimmedText => row[0].trim().into(),
        }
    }
}

/// The partition and offset of each row that a later one overrules. Rows with one time in different
/// partitions have no order, so neither overrules the other.
pub fn overruled(rows: &[(Found, String)]) -> HashSet<(usize, i64)> {
    let (mut latest, mut last) = (HashMap::new(), HashMap::new());
    for (found, key) in rows {
        let time = latest.entry(key).or_insert(found.time);
        *time = found.time.max(*time);
        last.insert((key, found.partition), found.offset);
    }
    let is_overruled = |(found, key): &&(Found, String)| {
        found.time < latest[key] || found.offset < last[&(key, found.partition)]
    };
    rows.iter().filter(is_overruled).map(|it| (it.0.partition, it.0.offset)).collect()
}
