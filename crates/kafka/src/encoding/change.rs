//! A record of a table's topic, as a change to the row under its key. No old row is read.

use std::hash::Hasher;

use anyhow::{Context, Result, bail, ensure};
use siphasher::sip128::{Hasher128, SipHasher13};
use tidewater::rows::{OtherColumn, Vouched};

use super::debezium;
use super::object::{Object, bare_key};
use super::row::{RowReader, value_of};
use super::stamp::{Stamp, hash_of};

pub const NO_TABLE: &str = "it is neither a Debezium event nor a table's row under its key (if the topic is an outbox, or holds signed changes, give --no-keys)";
/// The fields of `source` that tell one snapshot from another.
const SNAPSHOT: [&str; 7] = ["txId", "lsn", "file", "pos", "scn", "commit_lsn", "change_lsn"];

/// A hash of the values in a record's key.
pub type Key = [u8; 16];

pub struct Change {
    pub does: Does,
    pub origin: Origin,
    /// A hash of what Debezium names a topic after. A flattened event has none.
    pub table: Option<u64>,
    /// When Debezium read it, by its own clock.
    pub read_at: i64,
    /// The names in its key, if that has any.
    pub key_fields: Option<String>,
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
        Self { does, origin: Origin::Unplaced, table: None, read_at: 0, key_fields: None }
    }

    /// Comes with an error if its new row cannot be read. It then only takes back the old one.
    pub(super) fn of_event(event: &Object, reader: &mut RowReader) -> Result<(Self, Result<()>)> {
        let (op, key) = (event.field("op")?, reader.columns.key);
        let (does, read) = match &*op {
            "c" | "r" | "u" => {
                let after = event.text("after")?.context("it has no `after`")?;
                set(key_of(key)?, &serde_json::from_str(&after)?, reader)
            }
            "d" => (Does::Delete(key_of(key)?), Ok(())),
            "t" => (Does::Truncate, Ok(())),
            other => bail!("it is a Debezium event whose `op`, {other:?}, is unknown"),
        };
        let mut change = Self::unplaced(does);
        change.read_at = event.text("ts_ms")?.and_then(|it| it.parse().ok()).unwrap_or(0);
        if let Some(source) = event.json("source")?.filter(|it| *it != "null") {
            change.note_source(&serde_json::from_str(source)?, op == "r")?;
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
            false => set(key_of(key)?, row, reader),
        };
        Ok((Self::unplaced(does), read))
    }

    fn note_source(&mut self, source: &Object, is_reading: bool) -> Result<()> {
        let is_postgres = source.text("connector")?.is_some_and(|it| it == "postgresql");
        let database = source.text("db")?.filter(|_| !is_postgres).unwrap_or_default();
        let table = hash_of(source, &["name", "schema", "table", "collection"], &database);
        self.table = Some(table);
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
                })
            }
            Some(stamp) => Origin::Log(stamp),
        };
        Ok(())
    }
}

/// What it does to put this `row` under a `key`.
fn set(key: Key, row: &Object, reader: &mut RowReader) -> (Does, Result<()>) {
    match cells_of(row, reader) {
        Ok(Some(cells)) => (Does::Link(key, cells), Ok(())),
        other => (Does::Delete(key), other.map(drop)),
    }
}

/// `None` if the row links nothing.
fn cells_of(row: &Object, reader: &mut RowReader) -> Result<Option<Vec<u8>>> {
    let has_delta = reader.columns.delta.is_some();
    ensure!(
        !(has_delta && row.has("delta")),
        "its table has a column `delta`, and so holds signed changes (give --no-keys)"
    );
    let mark = reader.dialect.hints.soft_deletes.as_deref();
    if mark.map_or(Ok(false), |it| has_mark(row, it))? || reader.has_null_id(row) {
        return Ok(None);
    }
    debezium::refuse_base64(row, reader)?;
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

/// Whether a `row` is deleted by this `mark`, which is written `FIELD` or `FIELD=VALUE`.
fn has_mark(row: &Object, mark: &str) -> Result<bool> {
    let (name, value) = mark.split_once('=').map_or((mark, None), |it| (it.0, Some(it.1)));
    let json = row.json(name)?.with_context(|| format!("it has no `{name}` for --soft-deletes"))?;
    if value.is_some() {
        return Ok(row.text(name)?.as_deref() == value);
    }
    // A name such as `is_active` says which way round its values are.
    let column = |name| OtherColumn::new(name, &Vouched::default());
    let column = column(name).filter(OtherColumn::has_telling_name).or_else(|| column("deleted"));
    Ok(column.is_some_and(|it| it.judge(value_of(json)).is_err()))
}

/// The names of its fields are left out, so that a column can be renamed.
fn key_of(key: &[u8]) -> Result<Key> {
    let key = bare_key(key).context(
        "it has no key, or one of over 2 KiB (give the table a primary key, or give --no-keys; if its key was just renamed, set such records aside, and take a snapshot)",
    )?;
    let mut hasher = SipHasher13::new();
    let mut add = |part: &[u8]| {
        hasher.write(part);
        hasher.write_u8(0xff);
    };
    match serde_json::from_slice::<Object>(key).ok().filter(|it| it.fields().next().is_some()) {
        Some(object) => object.fields().for_each(|it| add(it.1.as_bytes())),
        None => add(key),
    }
    Ok(hasher.finish128().as_bytes())
}
