//! The options that map events to sightings, and what a command says of the result.

use bytesize::ByteSize;
use indicatif::HumanCount;
use serde_json::json;

use crate::Timestamp;
use crate::load::{Findings, Tally};
use crate::rows::{EventRules, printable, shell_word};

/// A cluster refuses input well before its memory is full, so that it can survive a failure.
const BUDGET_PER_USE: u64 = 3;

/// The options of any command that reads events.
#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Events")]
pub struct EventOptions {
    /// Read events, and link the first id to each of the others, as in customer:customer_id=device:device.id,card:card_fp. May be repeated
    #[arg(long, value_name = "[KIND:]FIELD=[KIND:]FIELD,…")]
    link: Vec<String>,
    /// The field that says when an event happened
    #[arg(long, value_name = "FIELD", requires = "link")]
    time: Option<String>,
    /// The unit of that time, if it is a number that counts from 1970
    #[arg(long, value_name = "UNIT", requires = "time", value_parser = ["s", "ms", "us", "ns"])]
    time_unit: Option<String>,
    /// How long after its time an event's links last, such as 90d [default: for ever]
    #[arg(long = "for", value_name = "DURATION", requires = "link")]
    duration: Option<String>,
    /// Take only the events that meet this condition in SQL, such as "status = 'ok' AND cents > 0"
    #[arg(long = "where", value_name = "CONDITION", requires = "link")]
    condition: Option<String>,
    /// How a missing id is written, besides as an empty cell. KIND:WORD is only for ids of that kind. May be repeated
    #[arg(long, value_name = "WORD", requires = "link", allow_hyphen_values = true)]
    null: Vec<String>,
}

impl EventOptions {
    /// `None` if the rows are no events.
    pub fn rules(&self) -> Option<EventRules> {
        let Self { link: links, time, time_unit, duration, condition, null: nulls } = self.clone();
        (!links.is_empty()).then_some(EventRules {
            links,
            time,
            time_unit,
            duration,
            condition,
            nulls,
        })
    }
}

/// A warning, if these events would link nothing at the time `now`.
pub(super) fn warning(tally: &Tally, now: Timestamp) -> Option<String> {
    match tally.latest {
        None => Some("the events give no sighting".into()),
        Some(latest) => {
            (latest <= now).then(|| format!("every sighting has lapsed, the last at {latest}"))
        }
    }
}

/// What a dry run prints, as JSON and in words. `first` has the first sightings, as lines of CSV.
pub(super) fn dry_run(
    first: &[String],
    tally: &Tally,
    found: &Findings,
) -> (serde_json::Value, String) {
    let mut json = json!(found);
    (json["first"], json["counts"]) = (json!(first), json!(tally.counts));
    let in_doubt = &tally.remarks.doubted_ids;
    json["ids_in_doubt"] = json!(in_doubt);
    let about = if found.is_exact { "" } else { "about " };
    let mut lines = vec!["The first sightings, as from,to,until:".to_owned()];
    lines.extend(first.iter().map(|it| format!("  {}", printable(it))));
    lines.push(format!("{tally}."));
    lines.push(format!(
        "{} sightings have lapsed. The others link {about}{} pairs of {about}{} ids.",
        HumanCount(found.lapsed),
        HumanCount(found.pairs),
        HumanCount(found.ids)
    ));
    if !found.likely_placeholders.is_empty() {
        lines.push("Likely placeholders, which `--null` would leave out:".into());
        let line = |(id, count): &(String, u64)| {
            format!(
                "  {} is linked to {about}{} ids",
                shell_word(id.as_bytes()),
                HumanCount(*count)
            )
        };
        lines.extend(found.likely_placeholders.iter().map(line));
    }
    if !in_doubt.is_empty() {
        lines.push(
            "Ids in doubt, such as missing values, each of which needs `--null` or `--allow-id`:"
                .into(),
        );
        let line = |(id, count): (&String, &u64)| {
            format!("  {} is in {} events", shell_word(id.as_bytes()), HumanCount(*count))
        };
        lines.extend(in_doubt.iter().map(line));
    }
    lines.push(format!(
        "With text ids, each replica would use about {} for these, and so needs a budget of {}.",
        ByteSize(found.memory_bytes),
        ByteSize(found.memory_bytes * BUDGET_PER_USE)
    ));
    (json, lines.join("\n"))
}
