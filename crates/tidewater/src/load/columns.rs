//! Which of a file's columns feed which of an input's.

use anyhow::{Context, Result, bail, ensure};

use super::defaults::{DELTA, SUM, has_default};
use crate::Job;
use crate::rows::{Input, Wanted, WantedColumn};

/// The input that is loaded if none is named, in a job that has several.
const USUAL_INPUT: &str = "links";

/// An input, and the names that its columns have in the files.
pub struct Columns {
    pub input_name: String,
    pub(super) input: Input,
    pub(super) wanted: Wanted,
    /// The files' columns that, by the user's word, mean nothing for this input.
    pub(super) dismissed: Vec<String>,
    /// The user's word that even a very large sum counts changes.
    pub allows_large_sums: bool,
}

impl Columns {
    /// `renames` are written `COLUMN=NAME_IN_FILE`.
    pub fn new(
        job: &Job,
        chosen: Option<&str>,
        renames: &[String],
        dismissed: &[String],
    ) -> Result<Self> {
        let names = Vec::from_iter(job.inputs().keys().map(String::as_str));
        let input_name = chosen.unwrap_or(if let [only] = names[..] { only } else { USUAL_INPUT });
        let Some(input) = job.inputs().get(input_name).cloned() else {
            bail!(
                "this job has no input `{input_name}`; give `--input` one of `{}`",
                names.join("`, `")
            );
        };
        let is_dismissed = |name: &str| dismissed.iter().any(|it| it.eq_ignore_ascii_case(name));
        // A table with names of its own is no export, and its `sum` may be one of money.
        let takes_sums = renames.is_empty() && !is_dismissed(SUM);
        let mut wanted = Wanted::named(input.columns());
        for WantedColumn { names, is_optional } in &mut wanted.columns {
            *is_optional = has_default(&names[0]);
            names.extend((names[0] == DELTA && takes_sums).then(|| SUM.to_owned()));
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
            ensure!(
                !is_dismissed(&column.names[0]),
                "`--ignore` names `{}`, which `{input_name}` reads",
                column.names[0]
            );
        }
        for (name, why) in &mut wanted.refused {
            *why += &format!(" with `--ignore {name}`");
        }
        // Whoever names the input or the columns has looked at the file.
        if renames.is_empty() && chosen.is_none() {
            for (other, its) in job.inputs() {
                let why = format!("that belongs to `{other}`; say which you mean with `--input`");
                wanted.refused.extend(its.columns().iter().map(|&it| (it.into(), why.clone())));
            }
        }
        wanted.refused.retain(|(name, _)| !is_dismissed(name));
        Ok(Self {
            input_name: input_name.into(),
            input,
            wanted,
            dismissed: dismissed.into(),
            allows_large_sums: false,
        })
    }
}
