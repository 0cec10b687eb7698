//! The job's input that a topic feeds, and how its rows become a batch.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow_array::types::{Int8Type, Int64Type, UInt64Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidewater::rows::{Input, Value};
use tidewater::{Job, Timestamp};
use tidewater_client::Batch;

use crate::keys::KeyColumn;
use crate::pairs::Pair;

/// The input that is fed if none is named, in a job that has several.
const USUAL_INPUT: &str = "links";
/// A record gives at most two rows, which must fit in a batch even if every byte is a quote.
const LONGEST_ROW: usize = 256 << 10;

/// One row, as the text of each of the input's columns.
pub type Fields<'a> = SmallVec<[Cow<'a, str>; 4]>;

/// How records are read. Each round holds this, so that it gives the same rows whatever the flags are later.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    pub input: String,
    /// What the records call each of the input's columns.
    pub fields: Vec<String>,
    /// Whether a schema registry is asked.
    pub registry: bool,
    /// Whether an operator has said that the database logs whole old rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole_old_rows: bool,
    /// Whether an operator has said that no record is a flattened Debezium event.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plain_rows: bool,
    /// Whether an operator has said that Debezium writes none of the `fields` in Base64.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_base64: bool,
}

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
    /// Those of the last rows, if they are wanted.
    pub pairs: Option<Vec<Pair>>,
    /// The pairs whose rows are refused.
    pub cleared: Vec<Pair>,
    /// Whether to refuse a time such as `…+0100`, as the job did when an old round was written.
    pub needs_colon_in_zone: bool,
}

/// That of the formats whose rounds name none.
impl Default for Mapping {
    fn default() -> Self {
        let fields = ["from", "to", "delta"].map(String::from).into();
        Self {
            input: USUAL_INPUT.into(),
            fields,
            registry: false,
            whole_old_rows: false,
            plain_rows: false,
            no_base64: false,
        }
    }
}

impl Mapping {
    /// `renames` are written `COLUMN=FIELD`.
    pub fn new(job: &Job, input: Option<&str>, renames: &[String], registry: bool) -> Result<Self> {
        let names = Vec::from_iter(job.inputs().keys().map(String::as_str));
        let input = input.unwrap_or(if let [only] = names[..] { only } else { USUAL_INPUT });
        let Some(columns) = job.inputs().get(input).map(Input::columns) else {
            bail!(
                "this job has no input `{input}`; give `--input` one of `{}`",
                names.join("`, `")
            );
        };
        let mut fields = Vec::from_iter(columns.iter().map(|&it| it.to_owned()));
        for rename in renames {
            let (column, field) =
                rename.split_once('=').context("write `--columns` as COLUMN=FIELD,…")?;
            let place = columns.iter().position(|&it| it == column.trim()).with_context(|| {
                format!("`{input}` has no column `{column}`, only `{}`", columns.join(","))
            })?;
            fields[place] = field.trim().into();
        }
        for (place, field) in fields.iter().enumerate() {
            ensure!(!fields[..place].contains(field), "`--columns` would read `{field}` twice");
        }
        Ok(Self { input: input.into(), fields, registry, ..Self::default() })
    }
}

impl<'a> Rows<'a> {
    pub fn new(input: &'a Input) -> Self {
        Self {
            input,
            lines: Vec::new(),
            numbers: Some(Vec::new()),
            key_column: None,
            key: None,
            pairs: None,
            cleared: Vec::new(),
            needs_colon_in_zone: false,
        }
    }

    pub fn with_keys(self, key_column: Option<KeyColumn>) -> Self {
        Self { key_column, ..self }
    }

    pub fn has_keys(&self) -> bool {
        self.key_column.is_some()
    }

    /// Whether these `fields` are a valid row in which the job reads the one at `place` as text.
    pub fn takes_as_text(&self, fields: &[Cow<str>], place: usize) -> bool {
        let mut values = Vec::from_iter(fields.iter().map(|it| Value::Text(it.as_bytes())));
        let is_valid = self.input.check(&values).is_ok();
        let truth = Value::Integer((fields[place] == "true").into());
        values[place] = fields[place].parse().map_or(truth, Value::Float);
        is_valid && self.input.check(&values).is_err()
    }

    /// Whether the job reads any of these valid `fields` as a time whose zone has no colon.
    fn has_zone_without_colon(&self, fields: &[Cow<str>]) -> bool {
        fields.iter().enumerate().any(|(place, field)| {
            let takes = |value| {
                let mut values = Vec::from_iter(fields.iter().map(|it| Value::Text(it.as_bytes())));
                values[place] = value;
                self.input.check(&values).is_ok()
            };
            let zone = field.trim().rsplit(['+', '-', '−']).next().unwrap_or_default();
            zone.len() == 4
                && Timestamp::not_before(field.trim()).is_some_and(|it| takes(Value::Time(it)))
                && !takes(Value::Text(b"no time"))
        })
    }

    /// The place of the column `delta`, if rows of this input can be taken back.
    pub fn delta(&self) -> Option<usize> {
        self.input.columns().iter().position(|&it| it == "delta")
    }

    /// Adds a row, or says why a node would refuse it, and with it the whole batch.
    pub fn push(&mut self, fields: &[Cow<str>]) -> Result<()> {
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
        self.input.check(&values)?;
        ensure!(
            !(self.needs_colon_in_zone && self.has_zone_without_colon(fields)),
            "its time's zone has no colon"
        );
        self.key = self.key_column.map(|it| it.key(fields));
        if self.pairs.is_some() || !self.cleared.is_empty() {
            let mut with_number = values.clone();
            with_number[0] = Value::Integer(1);
            let pair = Pair::of(fields, self.input.check(&with_number).is_ok());
            ensure!(
                !self.cleared.contains(&pair),
                "a later link or unlink of its pair has overtaken it"
            );
            self.pairs.iter_mut().for_each(|it| it.push(pair));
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
        for (place, field) in fields.iter().enumerate() {
            let is_special = |byte| matches!(byte, b',' | b'"' | b'\r' | b'\n');
            if field.bytes().fold(field.is_empty(), |any, byte| any | is_special(byte)) {
                self.lines.extend(format!("\"{}\"", field.replace('"', "\"\"")).bytes());
            } else {
                self.lines.extend_from_slice(field.as_bytes());
            }
            self.lines.push(if place + 1 < fields.len() { b',' } else { b'\n' });
        }
        Ok(())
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
