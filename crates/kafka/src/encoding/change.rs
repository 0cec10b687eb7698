//! A record of a table's topic, as a change to the row under its key. No old row is read.

use std::hash::Hasher;

use anyhow::{Context, Result, bail, ensure};
use siphasher::sip::SipHasher13;

use super::key::{Key, KeyFacts, key_of};
use super::object::{Object, bare_key};
use super::row::RowReader;
use super::stamp::{Stamp, Steps, hash_of};
use super::table_name::TableName;
use super::{debezium, soft_deletes};

pub const NO_TABLE: &str = "it is neither a Debezium event nor a table's row under its key (if the topic is an outbox, or holds signed changes, give --no-keys)";
/// The fields of `source` that tell one snapshot from another.
const SNAPSHOT: [&str; 7] = ["txId", "lsn", "file", "pos", "scn", "commit_lsn", "change_lsn"];

/// The fields of `source` that tell apart the changes with one step.
const WITHIN_STEP: [&str; 6] = ["row", "lsn", "scn", "ssn", "change_lsn", "event_serial_no"];

pub struct Change {
    pub does: Does,
    pub origin: Origin,
    /// A flattened event has none.
    pub table: Option<TableName>,
    /// A hash of what names the Debezium that wrote it, and the database if that has a log of its own.
    pub writer: u64,
    pub identity: Identity,
    /// When Debezium read it, by its own clock, in milliseconds and as finely as it says.
    pub read_at: i64,
    pub read_at_ns: i64,
    /// The names in its key, if that has any.
    pub key_fields: Option<String>,
    pub key: KeyFacts,
}

/// Hashes that a change shares with its repeat.
#[derive(Clone, Copy, Default)]
pub struct Identity {
    /// Of its key, and where it lies in its step. Under a GTID, of its rows too.
    pub place: u64,
    /// Of those, and its rows.
    pub contents: u64,
}

pub enum Does {
    /// The cells `from,to,until`, as a line of CSV.
    Link(Key, Vec<u8>),
    Delete(Key),
    /// It is all that is left of a flattened delete, and only echoes a whole one.
    Tombstone(Key),
    Truncate,
}

#[derive(Clone, Copy)]
pub enum Origin {
    Log(Stamp),
    /// A reading of the whole table.
    Snapshot(Reading),
    /// A reading of some rows, between the changes.
    Incremental,
    /// Only its place in the topic is known.
    Unplaced,
}

/// What a snapshot says of one of its rows.
#[derive(Clone, Copy)]
pub struct Reading {
    pub table: u64,
    /// No other snapshot of other rows has it.
    pub id: u64,
    pub began: Stamp,
    pub is_first: bool,
    pub is_last: bool,
    /// Whether it read a PostgreSQL standby, which has no transaction id to give. A blocking snapshot does not show that.
    pub is_of_standby: bool,
    /// Whether its place is how far a MySQL server's files went. A blocking snapshot may instead have the place at which
    /// Debezium paused, and then names the server that wrote that.
    pub is_at_end_of_files: bool,
}

impl Identity {
    /// The hash of a `chain` of changes, with this one at its end.
    pub fn after(self, chain: u64) -> u64 {
        SipHasher13::new_with_keys(chain, 0).hash(&self.contents.to_le_bytes())
    }

    fn of(event: &Object, source: &Object, key: &Key, stamp: &Stamp) -> Self {
        let mut hasher = SipHasher13::new_with_keys(hash_of(source, &WITHIN_STEP, ""), 0);
        hasher.write(key);
        let json = |name| event.json(name).ok().flatten().unwrap_or_default().as_bytes();
        hasher.write(json("op"));
        let place = hasher.finish();
        for side in ["before", "after"] {
            hasher.write(json(side));
        }
        let contents = hasher.finish();
        Self { place: if stamp.steps == Steps::OfOneServer { contents } else { place }, contents }
    }
}

impl Change {
    pub(super) fn tombstone(key: &[u8]) -> Result<Self> {
        Ok(Self::unplaced(Does::Tombstone(key_of(key)?)))
    }

    /// Whether only its place in the topic gives it a version. A tombstone counts only beside other such changes.
    pub fn is_unplaced(&self) -> bool {
        matches!(self.origin, Origin::Unplaced) && !matches!(self.does, Does::Tombstone(_))
    }

    fn unplaced(does: Does) -> Self {
        let (table, key_fields, key) = Default::default();
        let (writer, identity, read_at, read_at_ns) = Default::default();
        let origin = Origin::Unplaced;
        Self { does, origin, table, writer, identity, read_at, read_at_ns, key_fields, key }
    }

    /// Comes with an error if its new row cannot be read. It then only takes back the old one.
    pub(super) fn of_event(event: &Object, reader: &mut RowReader) -> Result<(Self, Result<()>)> {
        let (op, key) = (event.field("op")?, reader.columns.key);
        let source = event.json("source")?.filter(|it| *it != "null");
        let source = source.map(Object::of).transpose()?;
        let connector = source.as_ref().and_then(|it| it.field("connector").ok());
        let number = |name| anyhow::Ok(event.text(name)?.and_then(|it| it.parse::<i64>().ok()));
        let read_at = number("ts_ms")?.unwrap_or(0);
        let (does, read) = match &*op {
            "c" | "r" | "u" => {
                let after = event.text("after")?.context("it has no `after`")?;
                let after = Object::of(&after)?;
                if op == "u" {
                    debezium::refuse_unlogged_id(event, &after, connector.as_deref(), reader)?;
                }
                set(key_of(key)?, &after, (connector.as_deref(), read_at), reader)
            }
            "d" => (Does::Delete(key_of(key)?), Ok(())),
            "t" => (Does::Truncate, Ok(())),
            other => bail!("it is a Debezium event whose `op`, {other:?}, is unknown"),
        };
        let finely = number("ts_ns").ok().flatten().filter(|it| it / 1_000_000 == read_at);
        let read_at_ns = finely.unwrap_or(read_at.saturating_mul(1_000_000));
        let mut change = Self { read_at, read_at_ns, ..Self::unplaced(does) };
        if let Some(source) = &source {
            change.note_source(source, op == "r")?;
            if let (Origin::Log(stamp), Does::Link(key, _) | Does::Delete(key)) =
                (&change.origin, &change.does)
            {
                change.identity = Identity::of(event, source, key, stamp);
            }
        }
        Ok((change, read))
    }

    /// The same, for an event that `ExtractNewRecordState` has cut down to its `row`.
    pub(super) fn of_flattened(row: &Object, reader: &mut RowReader) -> Result<(Self, Result<()>)> {
        let (key, marks) = (reader.columns.key, [row.text("__op")?, row.text("__deleted")?]);
        ensure!(
            reader.columns.types.is_flattened
                || marks.iter().any(Option::is_some)
                || debezium::is_keyed_like_a_table(bare_key(key).unwrap_or_default(), row),
            NO_TABLE
        );
        let (does, read) = match marks.iter().flatten().any(|it| it == "d" || it == "true") {
            true => (Does::Delete(key_of(key)?), Ok(())),
            false => set(key_of(key)?, row, (None, 0), reader),
        };
        Ok((Self::unplaced(does), read))
    }

    fn note_source(&mut self, source: &Object, is_reading: bool) -> Result<()> {
        let name = TableName::of(source, matches!(self.does, Does::Truncate))?;
        let table = name.hash;
        self.table = Some(name);
        let connector = source.text("connector")?.unwrap_or_default();
        let has_own_log = ["sqlserver", "oracle", "db2"].contains(&&*connector);
        self.writer = hash_of(source, if has_own_log { &["name", "db"] } else { &["name"] }, "");
        let part = source.text("snapshot")?.unwrap_or_default();
        self.origin = match Stamp::of(source) {
            _ if is_reading && part == "incremental" => Origin::Incremental,
            None => Origin::Unplaced,
            Some(began) if is_reading => {
                let [is_first, is_last] = ["first", "last"].map(|it| part.starts_with(it));
                Origin::Snapshot(Reading {
                    table,
                    id: hash_of(source, &SNAPSHOT, ""),
                    began,
                    is_first,
                    is_last,
                    is_of_standby: connector == "postgresql"
                        && matches!(source.json("txId")?, Some("null" | "0")),
                    is_at_end_of_files: began.is_of_mysql
                        && matches!(source.json("server_id")?, None | Some("null" | "0"))
                        && matches!(source.json("gtid")?, None | Some("null")),
                })
            }
            Some(stamp) => Origin::Log(stamp),
        };
        Ok(())
    }
}

/// What it does to put this `row` under a `key`. Its event may show Debezium's connector, and when that read it.
fn set(
    key: Key,
    row: &Object,
    event: (Option<&str>, i64),
    reader: &mut RowReader,
) -> (Does, Result<()>) {
    match cells_of(row, event, reader) {
        Ok(Some(cells)) => (Does::Link(key, cells), Ok(())),
        other => (Does::Delete(key), other.map(drop)),
    }
}

/// `None` if the row links nothing.
fn cells_of(
    row: &Object,
    (connector, read_at): (Option<&str>, i64),
    reader: &mut RowReader,
) -> Result<Option<Vec<u8>>> {
    let has_delta = reader.columns.delta.is_some();
    ensure!(
        !(has_delta && row.has("delta")),
        "its table has a column `delta`, and so holds signed changes (give --no-keys)"
    );
    if soft_deletes::is_deleted(row, read_at, reader)? || reader.has_null_id(row) {
        return Ok(None);
    }
    debezium::refuse_base64(row, reader)?;
    reader.refuse_wrapped(row, connector)?;
    let pushed = reader.push(row, &reader.fields(row, true)?);
    pushed.map_err(|why| match why.to_string().contains("--ignore") {
        true => why.context("give --soft-deletes if the table keeps its deleted rows"),
        false => why,
    })?;
    let mut cells = reader.rows.take_lines();
    if has_delta {
        // A link has no `until` in place of its `1`.
        cells.remove(cells.len() - 2);
    }
    Ok(Some(cells))
}
