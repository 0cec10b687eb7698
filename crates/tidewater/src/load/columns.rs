//! Which of a file's columns feed which of an input's.

use anyhow::{Context, Result, bail, ensure};

use crate::Job;
use crate::rows::{Input, Wanted, WantedColumn};

/// The input that is loaded if none is named, in a job that has several.
const USUAL_INPUT: &str = "links";
pub const DELTA: &str = "delta";
/// What a column holds if the file lacks it.
const DEFAULTS: [(&str, &str); 2] = [(DELTA, "1"), ("value", "true")];

/// An input, and the names that its columns have in the files.
pub struct Columns {
    pub input_name: String,
    pub(super) input: Input,
    pub(super) wanted: Wanted,
}

impl Columns {
    /// `renames` are written `COLUMN=NAME_IN_FILE`.
    pub fn new(job: &Job, chosen: Option<&str>, renames: &[String]) -> Result<Self> {
        let names = Vec::from_iter(job.inputs().keys().map(String::as_str));
        let input_name = chosen.unwrap_or(if let [only] = names[..] { only } else { USUAL_INPUT });
        let Some(input) = job.inputs().get(input_name).cloned() else {
            bail!(
                "this job has no input `{input_name}`; give `--input` one of `{}`",
                names.join("`, `")
            );
        };
        let mut wanted = Wanted::named(input.columns());
        for WantedColumn { names, is_optional } in &mut wanted.columns {
            *is_optional = default_of(&names[0]).is_some();
            names.extend((names[0] == DELTA).then(|| "sum".to_owned()));
        }
        for rename in renames {
            let (column, name) =
                rename.split_once('=').context("write `--columns` as COLUMN=NAME_IN_FILE,…")?;
            let place =
                input.columns().iter().position(|it| *it == column.trim()).with_context(|| {
                    format!(
                        "`{input_name}` has no column `{column}`, only `{}`",
                        input.columns().join(",")
                    )
                })?;
            wanted.columns[place] =
                WantedColumn { names: vec![name.trim().into()], is_optional: false };
        }
        for (place, column) in wanted.columns.iter().enumerate() {
            let is_shared = wanted.columns[..place]
                .iter()
                .any(|it| it.names[0].eq_ignore_ascii_case(&column.names[0]));
            ensure!(
                renames.is_empty() || !is_shared,
                "`--columns` would read `{}` twice",
                column.names[0]
            );
        }
        // Whoever names the input or the columns has looked at the file.
        if !renames.is_empty() {
            wanted.refused.clear();
        } else if chosen.is_none() {
            for (other, its) in job.inputs() {
                let why = format!("that belongs to `{other}`; say which you mean with `--input`");
                wanted.refused.extend(its.columns().iter().map(|&it| (it.into(), why.clone())));
            }
        }
        Ok(Self { input_name: input_name.into(), input, wanted })
    }
}

pub fn default_of(column: &str) -> Option<&'static str> {
    DEFAULTS.iter().find(|it| it.0 == column).map(|it| it.1)
}
