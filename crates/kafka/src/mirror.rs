//! Turns a table's changes into keyed rows, so that the cluster's links mirror the table.
//!
//! **A change wins unless it is shown to be a repeat.** A partition has each key's changes in order, so versions rise
//! along it, whatever the database's positions and times say. Those serve only to find repeats, which are left out.
//!
//! | Module | Its job |
//! |---|---|
//! | `repeats` | Finds what Debezium has written before, and proves it. |
//! | `stream`, `ruler`, `snapshots`, `emptying` | Give versions, and the floors of truncations and snapshots. |
//! | `tables`, `table` | Keep each table's rows in one source, under one form of key. |
//! | `sixth` | Reads the rounds of format 6. |

mod emptying;
mod keyed;
mod position;
mod repeats;
mod ruler;
mod sixth;
mod snapshots;
mod stream;
mod table;
mod tables;
#[cfg(test)]
mod tests;

use anyhow::Result;
use serde::{Deserialize, Serialize};

pub use self::emptying::EmptyTable;
pub use self::keyed::{Doubt, Keyed};
pub use self::table::Ending;
pub use self::tables::Setting;
use self::tables::Tables;
use crate::encoding::{Change, TableName};
use crate::record::Found;

/// What the rows of the next changes depend on. Each round holds it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Mirror {
    Current(Tables),
    Sixth(sixth::Mirror),
}

impl Mirror {
    /// For a new connector of this `name`.
    pub fn new(name: &str) -> Self {
        Self::Current(Tables::new(name))
    }

    /// For a new round, whatever the format of the last. One of format 6 needs the `time` of the last record that it read.
    pub fn renewed(self, time: Option<i64>) -> Self {
        let Self::Sixth(old) = self else { return self };
        let mut tables = Tables::from(old);
        tables.inherit(time);
        Self::Current(tables)
    }

    /// Notes how far Debezium's notifications have been `read`, and returns how far they had been.
    pub fn note_notified(&mut self, read: Vec<i64>) -> Vec<i64> {
        match self {
            Self::Current(it) => std::mem::replace(&mut it.notified, read),
            Self::Sixth(_) => read,
        }
    }

    /// Goes on over a round's `changes`, which are sorted by partition and offset.
    pub fn follow(&mut self, changes: &[(Found, Change)], setting: Setting) -> Result<Keyed> {
        match self {
            Self::Current(it) => it.follow(changes, setting),
            Self::Sixth(it) => it.follow(changes, setting.hints.new_key.as_deref()),
        }
    }

    /// Whether it has had rows of the table that the events give this `name`.
    pub fn has_table(&self, name: &str) -> bool {
        matches!(self, Self::Current(it) if it.place_of(&TableName::hashes_of(name)).is_some())
    }

    /// No snapshot removes a row until it has been told that it `is_whole`.
    pub fn ask_whole(&mut self, is_whole: impl FnMut(Ending) -> bool) {
        if let Self::Current(it) = self {
            it.ask_whole(is_whole);
        }
    }

    /// The floors that wait for the rest of their snapshots' rows.
    pub fn waiting(&self) -> Vec<u128> {
        match self {
            Self::Current(it) => it.waiting(),
            Self::Sixth(_) => Vec::new(),
        }
    }
}
