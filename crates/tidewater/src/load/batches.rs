//! Checking rows as the job would, and writing them as batches of plain CSV.
//!
//! A file's id is a hash of these batches. So **how rows are written, and where batches end, must never
//! change:** a later release would take a file that is half loaded for a new one.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use smallvec::SmallVec;

use super::columnar::EachRow;
use super::columns::Columns;
use super::defaults::{DELTA, Defaults, StandIns};
use super::events::Sampler;
use super::opening::Opening;
use super::settings::Settings;
use super::sketch::Sketch;
use crate::rows::{Header, Input, MAX_ROW_BYTES, Malformed, Value, Vouched};

/// A batch ends at this many rows or bytes. A node with the smallest budget can take it.
pub const BATCH: (u64, usize) = (64_000, 2 << 20);
/// A larger sum needs the user's word, since it would be sent as so many rows.
const MAX_REPEATS: u64 = 1_000_000;

/// How many rows are kept as they were written.
const SAMPLED: usize = 64;

/// The rows that a file had, before any sum was repeated.
#[derive(Default)]
pub struct Taken {
    pub rows: u64,
    pub first_row: Vec<u8>,
    pub opening: Opening,
    pub sketch: Sketch,
    /// The rows with the smallest hashes, by those.
    pub sample: BTreeMap<u64, Vec<u8>>,
    /// Their ignored columns, if those were asked for.
    pub others: Option<Sampler>,
    /// What they set, if they are settings.
    pub settings: Settings,
}

/// Gives each batch to `give`, with its number of rows.
pub struct Batcher<'a, F> {
    input: &'a Input,
    columns: &'a Columns,
    /// What goes unjudged.
    vouched: Vouched,
    /// Whether a folder marks every row as deleted.
    is_in_doubt: bool,
    /// What the whole file sets, if rows that say otherwise are to be left out.
    outcome: Option<&'a Settings>,
    give: F,
    defaults: &'a Defaults,
    stand_ins: StandIns,
    /// The place of the column `delta`.
    delta: Option<usize>,
    taken: Taken,
    /// The row that was taken last, and how many times it has yet to be written.
    row: Vec<u8>,
    repeats: u64,
    /// That row as the job gets it.
    record: Vec<u8>,
    batch: Vec<u8>,
    rows: u64,
}

impl<'a, F: FnMut(Vec<u8>, u64) -> Result<()>> Batcher<'a, F> {
    pub fn new(columns: &'a Columns, defaults: &'a Defaults, sketch: Sketch, give: F) -> Self {
        let input = &columns.input;
        Self {
            input,
            columns,
            vouched: columns.vouched.clone(),
            is_in_doubt: defaults.judge_folders().is_err(),
            outcome: None,
            give,
            defaults,
            stand_ins: StandIns::default(),
            delta: input.columns().iter().position(|it| *it == DELTA),
            taken: Taken { sketch, ..Taken::default() },
            row: Vec::new(),
            repeats: 0,
            record: Vec::new(),
            batch: Vec::new(),
            rows: 0,
        }
    }

    /// Has the ignored columns sampled too.
    pub fn with_other_columns(mut self, sampler: Sampler) -> Self {
        self.taken.others = Some(sampler);
        self
    }

    /// For a file that has been checked, and sets this `outcome`.
    pub fn again(mut self, outcome: &'a Settings) -> Self {
        (self.vouched, self.outcome) = (Vouched::everything(), Some(outcome));
        self
    }

    pub fn finish(mut self) -> Result<Taken> {
        self.stand_ins.refuse_any()?;
        self.end_batch().map(|()| self.taken)
    }

    /// Ends the batch, unless it is empty.
    fn end_batch(&mut self) -> Result<()> {
        match std::mem::take(&mut self.rows) {
            0 => Ok(()),
            rows => (self.give)(std::mem::take(&mut self.batch), rows),
        }
    }

    /// A column of text would take its default for a word.
    fn check_defaults(&self, header: &Header, values: &[Value]) -> Result<(), Malformed> {
        for missing in (0..values.len()).filter(|&it| header.positions[it].is_none()) {
            let mut with_text = values.to_vec();
            with_text[missing] = Value::Text(b"text");
            if self.input.check(&with_text).is_ok() {
                return Err(Malformed::new(format!(
                    "the column `{}` is missing",
                    self.input.columns()[missing]
                )));
            }
        }
        Ok(())
    }

    /// Every reply writes an id with its kind, and so do the files that people make of those.
    #[inline]
    fn refuse_second_kind(&self, values: &[Value]) -> Result<(), Malformed> {
        for (place, prefix) in self.columns.prefixes.iter().enumerate() {
            if let (Some(prefix), Value::Text(id)) = (prefix, values[place])
                && let Ok(id) = str::from_utf8(id)
                && let Some(why) = self.vouched.doubt_about_kind(
                    prefix,
                    id,
                    self.columns.kinds.iter().map(|it| &**it),
                )
            {
                return Err(Malformed::new(format!(
                    "the id for `{}` {why}",
                    self.input.columns()[place]
                )));
            }
        }
        Ok(())
    }

    /// The place of the delta and its value, if it comes from a column of another name, such as `sum`.
    fn sum(&self, header: &Header, values: &[Value]) -> Option<(usize, i128)> {
        let place = self.delta?;
        let sum = match values[place] {
            Value::Integer(sum) => sum,
            Value::Text(text) => str::from_utf8(text.trim_ascii()).ok()?.parse().ok()?,
            _ => return None,
        };
        (!header.names[header.positions[place]?].eq_ignore_ascii_case(DELTA))
            .then_some((place, sum))
    }

    /// Puts the job's form of the row in `record`, and returns how many times it counts.
    fn encode(
        &self,
        header: &Header,
        values: &mut [Value],
        record: &mut Vec<u8>,
    ) -> Result<u64, Malformed> {
        record.clear();
        let Err(refusal) = self.input.read(values, &self.vouched, record) else { return Ok(1) };
        // A job may take only deltas of 1 and -1. A sum then stands for so many of those.
        let Some((place, sum)) = self.sum(header, values) else { return Err(refusal) };
        values[place] = Value::Integer(if sum < 0 { -1 } else { 1 });
        self.input.read(values, &self.vouched, record)?;
        let repeats = i64::try_from(sum).ok().map(i64::unsigned_abs);
        repeats.filter(|&it| it <= MAX_REPEATS || self.columns.allows_large_sums).ok_or_else(|| {
            Malformed::new(format!(
                "a sum must be within {MAX_REPEATS} of zero, not {sum}; if it does count so many \
                 changes, give `--allow-large-sums`"
            ))
        })
    }

    fn write(&mut self, values: &[Value], repeats: u64) -> Result<(), Malformed> {
        self.row.clear();
        for (column, &value) in values.iter().enumerate() {
            write_field(&mut self.row, value);
            self.row.push(if column + 1 < values.len() { b',' } else { b'\n' });
        }
        if self.row.len() > MAX_ROW_BYTES {
            return Err(Malformed::new(format!("a row may have at most {MAX_ROW_BYTES} bytes")));
        }
        if self.taken.first_row.is_empty() && repeats > 0 {
            self.taken.first_row.clone_from(&self.row);
        }
        self.taken.opening.push(&self.row);
        (self.taken.rows, self.repeats) = (self.taken.rows + 1, repeats);
        Ok(())
    }
}

impl<F: FnMut(Vec<u8>, u64) -> Result<()>> EachRow for Batcher<'_, F> {
    fn begin(&mut self, header: &Header) -> Result<()> {
        self.stand_ins = self.defaults.stand_ins(header)?;
        Ok(())
    }

    fn stand_ins(&mut self) -> &mut StandIns {
        &mut self.stand_ins
    }

    fn vouched(&self) -> &Vouched {
        &self.vouched
    }

    fn excuse<'v>(
        &self,
        doubt: Malformed,
        header: &Header,
        value: &impl Fn(usize) -> Value<'v>,
    ) -> Result<(), Malformed> {
        let values = with_defaults(self.defaults, header, value);
        self.input.excuse(doubt, |column| values[column])
    }

    fn others(&mut self) -> Option<&mut Sampler> {
        self.taken.others.as_mut()
    }

    fn takes_longer<'v>(
        &self,
        header: &Header,
        value: &impl Fn(usize) -> Value<'v>,
        column: usize,
        more: &str,
    ) -> bool {
        let Value::Text(text) = value(column) else { return false };
        let longer = [text, more.as_bytes()].concat();
        let mut values = with_defaults(self.defaults, header, value);
        values[column] = Value::Text(&longer);
        let ids = with_kinds(&self.columns.prefixes, &values);
        let mut values = replaced(values, &ids);
        self.encode(header, &mut values, &mut Vec::new()).is_ok()
    }

    fn take<'v>(
        &mut self,
        header: &Header,
        value: &impl Fn(usize) -> Value<'v>,
    ) -> Result<(), Malformed> {
        if self.is_in_doubt {
            self.defaults.judge_folders().or_else(|doubt| self.excuse(doubt, header, value))?;
        }
        let values = with_defaults(self.defaults, header, value);
        self.refuse_second_kind(&values)?;
        let ids = with_kinds(&self.columns.prefixes, &values);
        let mut values = replaced(values, &ids);
        let mut record = std::mem::take(&mut self.record);
        let repeats = self.encode(header, &mut values, &mut record)?;
        if self.input.is_setting() {
            let setting = Settings::row(self.input, &values, &record)?;
            match self.outcome {
                Some(outcome) if outcome.overrules(setting) => return Ok(()),
                Some(_) => {}
                None => self.taken.settings.set(setting),
            }
        }
        if let Some(others) = &mut self.taken.others {
            others.push(&mut record);
        }
        let hash = self.taken.sketch.push(&record, repeats);
        self.record = record;
        if self.taken.rows == 0 {
            self.check_defaults(header, &values)?;
        }
        self.write(&values, repeats)?;
        if let Some(hash) = hash {
            self.taken.sample.entry(hash).or_insert_with(|| self.row.clone());
            if self.taken.sample.len() > SAMPLED {
                self.taken.sample.pop_last();
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        for _ in 0..std::mem::take(&mut self.repeats) {
            if self.rows == 0 {
                self.batch.reserve(BATCH.1 + 1024);
                writeln!(self.batch, "{}", self.input.columns().join(","))?;
            }
            self.batch.extend_from_slice(&self.row);
            self.rows += 1;
            if self.rows == BATCH.0 || self.batch.len() >= BATCH.1 {
                self.end_batch()?;
            }
        }
        Ok(())
    }
}

#[inline]
fn with_defaults<'a, 'v: 'a>(
    defaults: &'a Defaults,
    header: &Header,
    value: &impl Fn(usize) -> Value<'v>,
) -> SmallVec<[Value<'a>; 8]> {
    let of_column = |(column, at): (usize, &Option<usize>)| match at {
        Some(_) => value(column),
        None => Value::Text(defaults.of(column).as_bytes()),
    };
    header.positions.iter().enumerate().map(of_column).collect()
}

/// Each id that is given a kind, with its place. What is no id is left for the job to refuse.
#[inline]
fn with_kinds(prefixes: &[Option<String>], values: &[Value]) -> Vec<(usize, Vec<u8>)> {
    let with_kind = |(place, prefix): (usize, &Option<String>)| {
        let prefix = prefix.as_ref()?.as_bytes();
        match values[place] {
            Value::Text(text) => Some((place, [prefix, text].concat())),
            Value::Integer(it) => Some((place, [prefix, it.to_string().as_bytes()].concat())),
            _ => None,
        }
    };
    prefixes.iter().enumerate().filter_map(with_kind).collect()
}

#[inline]
fn replaced<'a, 'v: 'a>(
    values: SmallVec<[Value<'v>; 8]>,
    ids: &'a [(usize, Vec<u8>)],
) -> SmallVec<[Value<'a>; 8]> {
    let mut values = SmallVec::<[Value<'a>; 8]>::from_slice(&values);
    ids.iter().for_each(|(place, id)| values[*place] = Value::Text(id));
    values
}

/// Written here, and not by a library, whose choice of what to quote might change.
pub fn write_field(row: &mut Vec<u8>, value: Value) {
    // With no early exit, the search runs on many bytes at once.
    let needs_quotes = |text: &[u8]| {
        text.iter().fold(text.is_empty(), |any, it| any | matches!(it, b',' | b'"' | b'\r' | b'\n'))
    };
    match value {
        Value::Integer(number) => {
            row.extend_from_slice(itoa::Buffer::new().format(number).as_bytes())
        }
        Value::Float(number) => row.extend_from_slice(format!("{number:?}").as_bytes()),
        Value::Time(time) => row.extend_from_slice(time.to_string().as_bytes()),
        Value::Null => row.extend_from_slice(b"\"\""),
        Value::Text(text) if needs_quotes(text) => {
            for piece in text.split(|&byte| byte == b'"') {
                row.extend([b"\"", piece, b"\""].into_iter().flatten());
            }
        }
        Value::Text(text) => row.extend_from_slice(text),
    }
}
