//! Turns the body of a batch into records. One bad row refuses the whole batch, and is named.
//!
//! Whatever a body holds, the time and memory that it takes are at most proportional to its size.
//! Commands that read files use the same readers, so a file means what the same bytes would in a batch.

mod arrow;
mod counts;
mod csv;
mod csv_record;
mod edition;
mod header;
mod ids;
mod json;
mod made_up;
mod malformed;
mod mapper;
mod mapping;
mod meaning;
mod members;
mod moment;
mod quoting;
mod records;
mod row;
mod signature;
mod sink;
pub mod sql;
#[cfg(test)]
mod tests;
mod value;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use tidewater_ledger::Timestamp;

pub use self::counts::{EventCounts, Remarks};
pub use self::csv::{CsvReader, CsvRow, END, text_of};
pub use self::csv_record::MAX_ROW_BYTES;
pub use self::edition::Edition;
pub use self::header::{Header, Wanted, WantedColumn};
pub use self::ids::Ids;
pub use self::json::JsonRow;
pub(crate) use self::made_up::MadeUp;
pub use self::malformed::Malformed;
pub use self::mapper::Mapper;
pub use self::mapping::{EventRules, Mapping, SIGHTING};
pub use self::meaning::{OtherColumn, Vouched, is_missing};
pub use self::members::members;
pub use self::moment::Moment;
pub use self::quoting::{printable, shell_name, shell_word};
pub(crate) use self::records::Records;
use self::records::{Context, Encode, Reading};
pub use self::row::{Fields, Invalid, Row};
pub use self::signature::Signature;
use self::sink::{Mapped, Plain, Sink};
pub use self::value::Value;

/// The encodings of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Csv,
    Arrow,
}

/// The encodings of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BodyFormat {
    Csv,
    Arrow,
    JsonLines,
}

type Parse = fn(BodyFormat, &[u8], Reading) -> Result<Records, Malformed>;

/// One of a job's inputs, whatever the type of its rows.
#[derive(Clone)]
pub struct Input {
    pub(crate) columns: &'static [&'static str],
    pub(crate) kinds: Arc<[String]>,
    pub(crate) make_up: fn(&mut MadeUp) -> Option<Vec<u8>>,
    is_setting: bool,
    parse: Parse,
    encode: Encode,
}

impl Input {
    pub(crate) fn of<T: Row>() -> Self {
        let encode = |context: Context, row: &[Value], record: Option<&mut Vec<u8>>| {
            let row = records::read_row::<T>(context, |column| row[column])?;
            match record {
                Some(record) => records::encode(&row, record),
                None => records::encode(&row, &mut io::sink()),
            }
        };
        Self {
            columns: T::COLUMNS,
            kinds: Arc::default(),
            make_up: MadeUp::row::<T>,
            is_setting: T::IS_SETTING,
            parse: parse::<T>,
            encode,
        }
    }

    /// The names of its columns.
    pub fn columns(&self) -> &'static [&'static str] {
        self.columns
    }

    /// Whether its rows are [settings](Row::IS_SETTING).
    pub fn is_setting(&self) -> bool {
        self.is_setting
    }

    /// Whether this `row`, which has a value for each column, is valid. Its meaning is not [judged](Self::judge).
    pub fn check(&self, row: &[Value]) -> Result<(), Malformed> {
        (self.encode)(Context { kinds: &self.kinds, vouched: None }, row, None)
    }

    /// Checks the `row`, and adds it to `record` as the job gets it, however its values were written.
    pub fn encode(&self, row: &[Value], record: &mut Vec<u8>) -> Result<(), Malformed> {
        (self.encode)(Context { kinds: &self.kinds, vouched: None }, row, Some(record))
    }

    /// The same, as a node reads a batch: a whole number may be a text id, and an id in doubt is refused.
    pub fn read(
        &self,
        row: &[Value],
        vouched: &Vouched,
        record: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        (self.encode)(Context { kinds: &self.kinds, vouched: Some(vouched) }, row, Some(record))
    }

    /// Whether a node would take this `row`, if it came with these `others`, which the input does not read.
    pub fn judge<'a>(
        &self,
        row: &[Value],
        others: impl IntoIterator<Item = (&'a str, Value<'a>)>,
        vouched: &Vouched,
    ) -> Result<(), Malformed> {
        (self.encode)(Context { kinds: &self.kinds, vouched: Some(vouched) }, row, None)?;
        let mut others = others.into_iter();
        let verdict = others.try_for_each(|(name, it)| meaning::judge_field(name, it, vouched));
        verdict.or_else(|doubt| {
            meaning::excuse(doubt, self.columns, |column| row[column], vouched.edition)
        })
    }

    /// Lets a row pass that another column marks as deleted, if it takes something back itself.
    pub fn excuse<'a>(
        &self,
        doubt: Malformed,
        value: impl Fn(usize) -> Value<'a>,
    ) -> Result<(), Malformed> {
        meaning::excuse(doubt, self.columns, value, Edition::Current)
    }

    /// Fails unless this input takes the sightings that the `mapping` makes.
    pub fn check_mapping(&self, mapping: &Mapping) -> Result<(), Malformed> {
        if self.columns != SIGHTING {
            return Err(Malformed::new("events give `from,to,until`, so they go to `sightings`"));
        }
        mapping.kinds().try_for_each(|kind| {
            let id = format!("{kind}:1");
            let (id, time) =
                (Value::Text(id.as_bytes()), Value::Time(Timestamp::LAST_WRITABLE.into()));
            self.check(&[id, id, time]).map_err(|it| {
                Malformed::new(format!(
                    "`--link` gives the kind `{kind}`, but in this cluster an id {}",
                    it.why
                ))
            })
        })
    }

    /// Checks and encodes every row of `body`, or the sightings that a `mapping` makes of those. It gives up at the next row once `cancelled` is set.
    pub(crate) fn parse(
        &self,
        format: BodyFormat,
        body: &[u8],
        vouched: &Vouched,
        mapping: Option<&Mapping>,
        cancelled: &AtomicBool,
    ) -> Result<(Records, Remarks), Malformed> {
        let reading = Reading { kinds: &self.kinds, vouched, cancelled };
        let Some(mapping) = mapping else {
            return Ok(((self.parse)(format, body, reading)?, Remarks::default()));
        };
        self.check_mapping(mapping)?;
        let mut sink = Mapped::new(self.encode, mapping, reading);
        read(format, body, &mut sink).map(|()| sink.finish())
    }
}

fn parse<T: Row>(format: BodyFormat, body: &[u8], reading: Reading) -> Result<Records, Malformed> {
    let room = if format == BodyFormat::Arrow { body.len() } else { body.len() / 2 };
    let mut sink = Plain::<T>::new(reading, room);
    read(format, body, &mut sink).map(|()| sink.records)
}

fn read(format: BodyFormat, body: &[u8], sink: &mut impl Sink) -> Result<(), Malformed> {
    match format {
        BodyFormat::Csv => csv::read(body, sink),
        BodyFormat::Arrow => arrow::read(body, sink),
        BodyFormat::JsonLines => sink::read_json(body, sink),
    }
}
