//! Which of a file's columns feed which of an input's.

use anyhow::{Context, Result, bail, ensure};

use super::defaults::{DELTA, SUM, has_default};
use super::keyed::{KEYED_LINKS, Keying, READ_AS_THEY_ARE};
use crate::Job;
use crate::rows::{Edition, Ids, Input, Mapping, Vouched, Wanted, WantedColumn};

/// The input that is loaded if none is named, in a job that has several.
const USUAL_INPUT: &str = "links";
/// The one that events are loaded into.
const INPUT_OF_EVENTS: &str = "sightings";

/// The inputs whose rows change pairs, each with its columns.
const OF_PAIRS: [(&str, &[&str]); 4] = [
    ("links", &["from", "to", "delta"]),
    ("sightings", &["from", "to", "until"]),
    (UNLINKS, &["from", "to"]),
    (LOG, &["op", "from", "to", "until"]),
];
pub(super) const UNLINKS: &str = "unlinks";
/// The one that mixes them.
pub(super) const LOG: &str = "pair_changes";

/// An input, and the names that its columns have in the files.
pub struct Columns {
    pub input_name: String,
    pub(super) input: Input,
    pub(super) wanted: Wanted,
    pub(super) vouched: Vouched,
    /// If the files hold events, and not the input's own columns.
    pub mapping: Option<Mapping>,
    /// If they have a key, and not all the columns of keyed rows.
    pub keying: Option<Keying>,
    /// For each of the input's columns, the `KIND:` that goes before its ids, if any.
    pub(super) prefixes: Vec<Option<String>>,
    /// Those kinds, and the cluster's.
    pub(super) kinds: Vec<String>,
    pub(super) has_numeric_ids: bool,
    /// The user's word that even a very large sum counts changes.
    pub allows_large_sums: bool,
}

impl Columns {
    /// `renames` are written `COLUMN=NAME_IN_FILE`.
    pub fn new(
        job: &Job,
        chosen: Option<&str>,
        renames: &[String],
        vouched: Vouched,
    ) -> Result<Self> {
        let names = Vec::from_iter(job.inputs().keys().map(String::as_str));
        let input_name = chosen.unwrap_or(if let [only] = names[..] { only } else { USUAL_INPUT });
        let Some(input) = job.inputs().get(input_name).cloned() else {
            bail!(
                "this job has no input `{input_name}`; give `--input` one of `{}`",
                names.join("`, `")
            );
        };
        let is_dismissed =
            |name: &str| vouched.columns.iter().any(|it| it.eq_ignore_ascii_case(name));
        // A table with names of its own is no export, and its `sum` may be one of money.
        let takes_sums = renames.is_empty() && !is_dismissed(SUM);
        let mut wanted = Wanted::named(input.columns());
        for WantedColumn { names, is_optional } in &mut wanted.columns {
            *is_optional = has_default(&names[0]);
            names.extend((names[0] == DELTA && takes_sums).then(|| SUM.to_owned()));
        }
        let names = by_column(input_name, &input, "--columns", "NAME_IN_FILE", renames)?;
        for (column, name) in wanted.columns.iter_mut().zip(names) {
            if let Some(name) = name {
                *column = WantedColumn { names: vec![name.into()], is_optional: false };
            }
        }
        // With a key, the files' columns are chosen afterwards, and one may serve twice.
        for (place, column) in
            wanted.columns.iter().enumerate().filter(|_| input_name != KEYED_LINKS)
        {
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
            // Many a table has a `source` or a `version`, which says nothing of the input that it is for.
            for (other, its) in job.inputs().iter().filter(|it| !it.1.columns().contains(&"op")) {
                let why = format!("that belongs to `{other}`; say which you mean with `--input`");
                wanted.refused.extend(its.columns().iter().map(|&it| (it.into(), why.clone())));
            }
        }
        Ok(Self {
            input_name: input_name.into(),
            prefixes: vec![None; input.columns().len()],
            kinds: Vec::new(),
            has_numeric_ids: false,
            input,
            wanted: wanted.allowing(&vouched),
            vouched,
            mapping: None,
            keying: None,
            allows_large_sums: false,
        })
    }

    /// For files of events.
    pub fn of_events(
        job: &Job,
        chosen: Option<&str>,
        mapping: Mapping,
        vouched: Vouched,
    ) -> Result<Self> {
        let columns = Self::new(job, chosen.or(Some(INPUT_OF_EVENTS)), &[], Vouched::default())?;
        columns.input.check_mapping(&mapping)?;
        Ok(Self {
            mapping: Some(mapping),
            vouched: vouched.with_free_text(Edition::Current),
            ..columns
        })
    }

    /// Whether a row that is applied twice does no more than once, so that files may overlap.
    pub fn are_repeats_harmless(&self) -> bool {
        self.mapping.is_some() || self.input.is_setting() || self.input_name == KEYED_LINKS
    }

    /// Whether it is one of the rings job's inputs of pairs.
    pub fn changes_pairs(&self) -> bool {
        OF_PAIRS.contains(&(&*self.input_name, self.input.columns()))
    }

    /// Whether a row that is applied twice in a row counts twice, as a delta does.
    pub fn do_repeats_count(&self) -> bool {
        let is_idempotent =
            self.changes_pairs() && [INPUT_OF_EVENTS, UNLINKS].contains(&&*self.input_name);
        !self.are_repeats_harmless() && !is_idempotent
    }

    /// Looks for a link and a `key` in the files, in place of the input's columns. Returns the key's places.
    pub fn read_as_keyed(&mut self, key: &[String]) -> Result<Vec<usize>> {
        let mut all =
            Vec::from_iter(self.input.columns().iter().zip(self.wanted.columns.drain(..)));
        for name in READ_AS_THEY_ARE {
            let place = all.iter().position(|it| *it.0 == name).context("its rows are no links")?;
            let mut column = all.remove(place).1;
            if ["op", "until"].contains(&name) && column.names == [name] {
                column.is_optional = true;
                // `*` stands only for columns that are not read.
                column.names.retain(|_| {
                    !self.vouched.columns.iter().any(|it| it.trim().eq_ignore_ascii_case(name))
                });
            }
            self.wanted.columns.push(column);
        }
        if let Some((name, _)) = all.iter().find(|(name, column)| column.names != [**name]) {
            bail!("with `--key`, give `--{name}` in place of `--columns {name}=…`");
        }
        self.refuse(SUM, "a row would be linked even if that is not above zero; leave out that column and those rows");
        Ok(key.iter().map(|it| self.want(it)).collect())
    }

    /// Has a file refused if it has a column of this `name`, which is neither read nor vouched for.
    pub fn refuse(&mut self, name: &str, why: &str) {
        if !self.vouched.has_column(name) {
            self.wanted.refused.push((name.into(), format!("{why}, or `--ignore {name}`")));
        }
    }

    /// The place among the wanted columns of the one with this name, which is added if need be.
    pub fn want(&mut self, name: &str) -> usize {
        let (name, columns) = (name.trim(), &mut self.wanted.columns);
        let known =
            columns.iter().position(|it| it.names.iter().any(|it| it.eq_ignore_ascii_case(name)));
        let place = known.unwrap_or(columns.len());
        let column = WantedColumn { names: vec![name.into()], is_optional: false };
        columns.splice(place..known.map_or(place, |it| it + 1), [column]);
        place
    }

    /// Has ids written as `KIND:VALUE`. `kinds` are written `COLUMN=KIND`.
    pub fn give_kinds(&mut self, kinds: &[String], ids: &Ids) -> Result<()> {
        ensure!(
            kinds.is_empty() || !ids.are_numbers(),
            "`--kinds` needs a cluster with `--ids text`, since a number has no kind"
        );
        let kinds = by_column(&self.input_name, &self.input, "--kinds", "KIND", kinds)?;
        self.kinds =
            kinds.iter().flatten().map(|&it| it.into()).chain(ids.kinds().to_vec()).collect();
        self.has_numeric_ids = ids.are_numbers();
        self.prefixes = kinds.into_iter().map(|kind| kind.map(|it| format!("{it}:"))).collect();
        Ok(())
    }

    /// Has `\"` read as a quote inside a quoted field of CSV.
    pub fn take_backslash_quotes(&mut self) {
        self.wanted.escape = Some(b'\\');
    }
}

/// What these `pairs`, which are written `COLUMN=VALUE`, give each of the input's columns.
fn by_column<'a>(
    input_name: &str,
    input: &Input,
    option: &str,
    value: &str,
    pairs: &'a [String],
) -> Result<Vec<Option<&'a str>>> {
    let mut values = vec![None; input.columns().len()];
    for pair in pairs {
        let (column, its) = pair
            .split_once('=')
            .with_context(|| format!("write `{option}` as COLUMN={value},…"))?;
        let place = input.columns().iter().position(|it| *it == column.trim());
        let place = place.with_context(|| {
            format!("`{input_name}` has no column `{column}`, only `{}`", input.columns().join(","))
        })?;
        ensure!(
            values[place].replace(its.trim()).is_none(),
            "`{option}` gives `{column}` twice, but a row has only one; to make several links of each, use `--link`"
        );
    }
    Ok(values)
}
