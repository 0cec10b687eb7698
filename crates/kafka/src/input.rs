//! The job's input that a topic feeds, and how its rows become a batch.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow_array::types::{Int8Type, Int64Type, UInt64Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use rayon::prelude::*;
use smallvec::SmallVec;
use tidewater::Timestamp;
use tidewater::rows::{Input, Malformed, Value, Vouched};
use tidewater_client::Batch;

use crate::faults::LeftOut;
use crate::formats::{Dialect, JUDGING_FORMAT, ZONE_FORMAT, edition};
use crate::keys::KeyColumn;
use crate::pairs::{self, Pair, PairRow};

/// A record gives at most two rows, or 64 short ones, which must fit in a batch even if every byte is a quote.
const LONGEST_ROW: usize = 256 << 10;

/// One row, as the text of each of the input's columns.
pub type Fields<'a> = SmallVec<[Cow<'a, str>; 4]>;

/// Rows that the job has checked.
pub struct Rows<'a> {
    input: &'a Input,
    /// As CSV.
    pub lines: Vec<u8>,
    /// The same fields, for as long as the job takes them all as whole numbers.
    numbers: Option<Vec<i128>>,
    key_column: Option<KeyColumn>,
    /// The key of the last row, if the input has keys.
    pub key: Option<String>,
    /// The last rows, if they are wanted here and not in `lines`.
    pub pairs: Option<Vec<PairRow>>,
    /// The pairs whose rows are refused.
    pub cleared: Vec<Pair>,
    /// That of the round.
    format: u32,
    vouched: Vouched,
}

impl<'a> Rows<'a> {
    pub fn new(input: &'a Input, Dialect { format, hints }: Dialect) -> Self {
        Self {
            input,
            lines: Vec::new(),
            numbers: Some(Vec::new()),
            key_column: None,
            key: None,
            pairs: None,
            cleared: Vec::new(),
            format,
            vouched: hints.vouched(edition(format)),
        }
    }

    pub fn with_keys(self, key_column: Option<KeyColumn>) -> Self {
        Self { key_column, ..self }
    }

    pub fn columns(&self) -> &'static [&'static str] {
        self.input.columns()
    }

    /// Removes the rows, and gives them as CSV.
    pub fn take_lines(&mut self) -> Vec<u8> {
        self.numbers = None;
        std::mem::take(&mut self.lines)
    }

    pub fn has_keys(&self) -> bool {
        self.key_column.is_some()
    }

    /// Fails unless the job takes this `row`.
    pub fn check(&self, row: &[Value]) -> Result<(), Malformed> {
        self.input.read(row, &self.vouched, &mut Vec::new())
    }

    /// Whether these `fields` are a valid row in which the job reads the one at `place` as text.
    pub fn takes_as_text(&self, fields: &[Cow<str>], place: usize) -> bool {
        let mut values = Vec::from_iter(fields.iter().map(|it| Value::Text(it.as_bytes())));
        let is_valid = self.input.check(&values).is_ok();
        let truth = Value::Integer((fields[place] == "true").into());
        values[place] = fields[place].parse().map_or(truth, Value::Float);
        is_valid && self.input.check(&values).is_err()
    }

    /// Whether the job reads any of these valid `fields` as a time that it refused when the round was written.
    fn has_newer_time(&self, fields: &[Cow<str>]) -> bool {
        fields.iter().enumerate().any(|(place, field)| {
            let takes = |value| {
                let mut values = Vec::from_iter(fields.iter().map(|it| Value::Text(it.as_bytes())));
                values[place] = value;
                self.input.check(&values).is_ok()
            };
            let zone = field.trim().rsplit(['+', '-', '−']).next().unwrap_or_default();
            let lacks_colon = zone.len() == 4 && self.format < ZONE_FORMAT;
            (lacks_colon || !field.contains(|it: char| it.is_ascii_digit()))
                && takes(Value::Time(Timestamp::LAST_WRITABLE.into()))
                && !takes(Value::Text(b"no time"))
        })
    }

    /// The place of the column `delta`, if rows of this input can be taken back.
    pub fn delta(&self) -> Option<usize> {
        self.input.columns().iter().position(|&it| it == "delta")
    }

    /// Adds a row that came with these `others`, or says why a node would refuse it, and with it the whole batch.
    pub fn push<'o>(
        &mut self,
        fields: &[Cow<str>],
        others: impl IntoIterator<Item = (&'o str, Value<'o>)>,
    ) -> Result<()> {
        let columns = self.input.columns();
        ensure!(
            fields.len() == columns.len(),
            "it is neither JSON nor one row of `{}`",
            columns.join(",")
        );
        let bytes: usize = fields.iter().map(|it| it.len()).sum();
        ensure!(bytes <= LONGEST_ROW, "its row has over {LONGEST_ROW} bytes");
        let mut values =
            SmallVec::<[_; 4]>::from_iter(fields.iter().map(|it| Value::Text(it.as_bytes())));
        if self.format >= JUDGING_FORMAT {
            self.input.judge(&values, others, &self.vouched)?;
        } else {
            self.input.check(&values)?;
            ensure!(!self.has_newer_time(fields), "an earlier release could not read its time");
        }
        self.key = self.key_column.map(|it| it.key(fields));
        if self.pairs.is_some() || !self.cleared.is_empty() {
            let mut with_number = values.clone();
            let from = usize::from(columns[0] == "op");
            with_number[from] = Value::Integer(1);
            let pair = Pair::of(&fields[from..], self.input.check(&with_number).is_ok());
            ensure!(!self.cleared.contains(&pair), LeftOut::Overtaken);
            if let Some(pairs) = &mut self.pairs {
                let (cells, mut line) = (pairs::as_pair_change(columns, fields), Vec::new());
                write_row(&mut line, &cells);
                pairs.push(PairRow { pair, is_unlink: cells[0] == "unlink", line });
                return Ok(());
            }
        }

        self.numbers = self.numbers.take().and_then(|mut numbers| {
            for (field, value) in fields.iter().zip(&mut values) {
                let number =
                    field.parse::<u64>().map(i128::from).or_else(|_| field.parse()).ok()?;
                numbers.push(number);
                *value = Value::Integer(number);
            }
            self.input.check(&values).ok().map(|()| numbers)
        });
        write_row(&mut self.lines, fields);
        Ok(())
    }
}

fn write_row(csv: &mut Vec<u8>, fields: &[impl AsRef<str>]) {
    for (place, field) in fields.iter().map(AsRef::as_ref).enumerate() {
        let is_special = |byte| matches!(byte, b',' | b'"' | b'\r' | b'\n');
        if field.bytes().fold(field.is_empty(), |any, byte| any | is_special(byte)) {
            csv.extend(format!("\"{}\"", field.replace('"', "\"\"")).bytes());
        } else {
            csv.extend_from_slice(field.as_bytes());
        }
        csv.push(if place + 1 < fields.len() { b',' } else { b'\n' });
    }
}

/// The batch that has all these rows in their order, and its size. Whole numbers go as Arrow, in which
/// twice as many fit. A node takes either form for the same batch.
pub fn batch(input: &Input, parts: &[Rows]) -> (Batch, usize) {
    as_arrow(input.columns(), parts).unwrap_or_else(|| {
        let mut text = (input.columns().join(",") + "\n").into_bytes();
        let bytes = parts.iter().map(|it| it.lines.len()).sum();
        text.reserve(bytes);
        parts.iter().for_each(|it| text.extend_from_slice(&it.lines));
        (Batch::csv(text), bytes)
    })
}

fn as_arrow(names: &[&str], parts: &[Rows]) -> Option<(Batch, usize)> {
    fn array<T: ArrowPrimitiveType<Native: TryFrom<i128>>>(
        numbers: impl Iterator<Item = i128>,
    ) -> Option<ArrayRef> {
        let values: Option<Vec<_>> = numbers.map(|it| T::Native::try_from(it).ok()).collect();
        Some(Arc::new(PrimitiveArray::<T>::new(values?.into(), None)))
    }
    let parts: Vec<_> = parts.iter().map(|it| it.numbers.as_ref()).collect::<Option<_>>()?;
    let column = |place: usize| {
        let numbers = || parts.iter().flat_map(|it| it.chunks(names.len())).map(|row| row[place]);
        (array::<Int8Type>(numbers()).or_else(|| array::<UInt64Type>(numbers())))
            .or_else(|| array::<Int64Type>(numbers()))
    };
    let columns: Vec<_> = (0..names.len()).into_par_iter().map(column).collect::<Option<_>>()?;
    let bytes =
        columns.iter().filter_map(|it| Some(it.len() * it.data_type().primitive_width()?)).sum();
    let rows = RecordBatch::try_from_iter(names.iter().zip(columns)).ok()?;
    Some((Batch::arrow(&rows).ok()?, bytes))
}
