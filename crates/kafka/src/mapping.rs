//! How records are read. Each round holds this, so that it gives the same rows whatever the flags are later.

use std::ops::Not;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater::Job;
use tidewater::rows::{self, Edition, EventRules, Input, Vouched};

/// The job's input of keyed rows.
pub const KEYED_LINKS: &str = "keyed_links";
/// The input that is fed if none is named, in a job that has several.
const USUAL_INPUT: &str = "links";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    pub input: String,
    /// What the records call each of the input's columns.
    pub fields: Vec<String>,
    /// Whether a schema registry is asked.
    pub registry: bool,
    /// Whether the records are a table's changes, whose rows go to the input of keyed rows in place of this one.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub is_keyed: bool,
    /// What makes sightings of the records, if they are events. The `fields` then say nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub events: Option<EventRules>,
    #[serde(flatten)]
    pub hints: Hints,
}

// What only an operator can say of what the records mean.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Hints {
    /// Fields that seem to mark a row as deleted, but mean nothing here
    #[arg(long, value_name = "FIELD,…", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignore: Vec<String>,
    /// A real id that looks like a missing value or a rounded number, such as NULL
    #[arg(long, value_name = "WORD")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allow_id: Vec<String>,
    /// A table's row links nothing while this field is set, as `deleted_at` may be, or has this value, or has not
    #[arg(long, value_name = "FIELD[=VALUE|!=VALUE]")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub soft_deletes: Option<String>,
    /// Your word that a table's key now has these fields or types, and that you take a snapshot if its values have changed
    #[arg(long, value_name = "FIELD,…")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_key: Option<String>,
    /// Your word that the topic's only table now has this name. The connector says what to give when it needs this
    #[arg(long, value_name = "TABLE")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub renamed_table: Vec<String>,
    /// Your word that this table has rows of its own, as a shard or a partition does. It may end in `*`
    #[arg(long, value_name = "TABLE")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub other_table: Vec<String>,
    /// Remove the links of this table, and leave out its events
    #[arg(long, value_name = "TABLE")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gone_table: Vec<String>,
    /// Your word that a negative id from MySQL is a real one, and no BIGINT UNSIGNED
    #[arg(long, conflicts_with = "unsigned_ids")]
    #[serde(skip_serializing_if = "Not::not")]
    pub signed_ids: bool,
    /// Read a negative id as one of 2^63 or more, which is how Debezium writes MySQL's BIGINT UNSIGNED
    #[arg(long)]
    #[serde(skip_serializing_if = "Not::not")]
    pub unsigned_ids: bool,
    /// Your word that the converter writes a null as one, and never its column's default in its place
    #[arg(long)]
    #[serde(skip_serializing_if = "Not::not")]
    pub nulls_kept: bool,
    /// Your word that the database logs whole old rows for Debezium, and always has
    #[arg(long)]
    #[serde(skip_serializing_if = "Not::not")]
    pub whole_old_rows: bool,
    /// Your word that rows with Debezium's header, or keys like a table's, are new changes, and no flattened events
    #[arg(long)]
    #[serde(skip_serializing_if = "Not::not")]
    pub plain_rows: bool,
    /// Your word that no column that is read is a decimal or bytes in Base64. Debezium's events need this
    /// if they have no schema, and text that looks like that
    #[arg(long)]
    #[serde(skip_serializing_if = "Not::not")]
    pub no_base64: bool,
}

impl Hints {
    pub fn vouched(&self, edition: Edition) -> Vouched {
        Vouched::new(self.ignore.clone(), self.allow_id.clone()).with_free_text(edition)
    }
}

/// That of the formats whose rounds name none.
impl Default for Mapping {
    fn default() -> Self {
        let fields = ["from", "to", "delta"].map(String::from).into();
        Self {
            input: USUAL_INPUT.into(),
            fields,
            registry: false,
            is_keyed: false,
            events: None,
            hints: Hints::default(),
        }
    }
}

impl Mapping {
    /// The input that the batches go to.
    pub fn target(&self) -> &str {
        if self.is_keyed { KEYED_LINKS } else { &self.input }
    }

    /// The rules for events, checked.
    pub fn of_events(&self) -> Result<Option<rows::Mapping>> {
        self.of_events_in(Edition::Current)
    }

    /// The same, for a round of any `edition`.
    pub fn of_events_in(&self, edition: Edition) -> Result<Option<rows::Mapping>> {
        Ok(self.events.as_ref().map(|it| rows::Mapping::of_edition(it, edition)).transpose()?)
    }

    /// Whether keyed rows of the `job` can say all that these do.
    pub fn may_be_keyed(&self, job: &Job) -> bool {
        job.inputs().contains_key(KEYED_LINKS)
            && (self.input == "sightings" || self.input == "links" && self.fields[2] == "delta")
    }

    /// `renames` are written `COLUMN=FIELD`.
    pub fn new(job: &Job, input: Option<&str>, renames: &[String]) -> Result<Self> {
        let names = Vec::from_iter(job.inputs().keys().map(String::as_str));
        let input = input.unwrap_or(if let [only] = names[..] { only } else { USUAL_INPUT });
        let Some(columns) = job.inputs().get(input).map(Input::columns) else {
            bail!(
                "this job has no input `{input}`; give `--input` one of `{}`",
                names.join("`, `")
            );
        };
        let mut renamed = vec![None; columns.len()];
        for rename in renames {
            let (column, field) =
                rename.split_once('=').context("write `--columns` as COLUMN=FIELD,…")?;
            let place = columns.iter().position(|&it| it == column.trim()).with_context(|| {
                format!("`{input}` has no column `{column}`, only `{}`", columns.join(","))
            })?;
            if let Some(other) = renamed[place].replace(field.trim()) {
                bail!(
                    "`--columns` gives `{column}` both `{other}` and `{field}`, but a record is one row"
                );
            }
        }
        let fields =
            renamed.iter().zip(columns).map(|(it, column)| it.unwrap_or(column).to_owned());
        let fields = Vec::from_iter(fields);
        for (place, field) in fields.iter().enumerate() {
            ensure!(!fields[..place].contains(field), "`--columns` would read `{field}` twice");
        }
        Ok(Self { input: input.into(), fields, ..Self::default() })
    }
}
