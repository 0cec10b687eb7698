//! The job's input that a topic feeds, and how its rows become a batch.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidewater::Job;
use tidewater::rows::{Input, Value};
use tidewater_client::Batch;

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
}

/// Rows that the job has checked, as lines of CSV.
pub struct Rows<'a> {
    input: &'a Input,
    pub lines: Vec<u8>,
}

/// That of the formats whose rounds name none.
impl Default for Mapping {
    fn default() -> Self {
        let fields = ["from", "to", "delta"].map(String::from).into();
        Self { input: USUAL_INPUT.into(), fields, registry: false }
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
        Ok(Self { input: input.into(), fields, registry })
    }
}

impl<'a> Rows<'a> {
    pub fn new(input: &'a Input) -> Self {
        Self { input, lines: Vec::new() }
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
        let values =
            SmallVec::<[_; 4]>::from_iter(fields.iter().map(|it| Value::Text(it.as_bytes())));
        self.input.check(&values)?;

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

/// The batch that has these `parts` of [lines](Rows::lines), in their order.
pub fn batch(input: &Input, parts: &[Vec<u8>]) -> Batch {
    let mut text = (input.columns().join(",") + "\n").into_bytes();
    text.reserve(parts.iter().map(Vec::len).sum());
    parts.iter().for_each(|it| text.extend_from_slice(it));
    Batch::csv(text)
}
