//! The one mapping from a team's events to sightings, for `load`, HTTP, Python and the connector.
//!
//! An *event* is a row of any shape, such as a payment. It gives a sighting between the first id of each link
//! and each of that link's others. A [`Mapper`](super::Mapper) applies it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_ledger::Timestamp;

use super::edition::Edition;
use super::header::{Wanted, WantedColumn};
use super::malformed::Malformed;
use super::meaning::Vouched;
use super::sql::{self, Condition};
use super::value::Value;

/// The columns of an input that takes events.
pub const SIGHTING: [&str; 3] = ["from", "to", "until"];
/// The most sightings that one event may give.
const MAX_PAIRS: usize = 64;
/// The years 1990 to 2199, in milliseconds. In any other unit than its own, a time of those lies outside them.
const LIKELY_TIMES: Range<i64> = 631_152_000_000..7_258_118_400_000;

/// A mapping as the user writes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventRules {
    /// `--link`: each is `[KIND:]FIELD=[KIND:]FIELD,…`.
    pub links: Vec<String>,
    /// `--time`: the field that says when the event happened.
    pub time: Option<String>,
    /// `--time-unit`: `s`, `ms`, `us` or `ns`, if that is a number.
    pub time_unit: Option<String>,
    /// `--for`: how long its sightings last, such as `90d`.
    pub duration: Option<String>,
    /// `--where`: which events count, in SQL.
    pub condition: Option<String>,
    /// `--null`: how a missing id is written, besides as an empty cell.
    pub nulls: Vec<String>,
}

/// Those rules, checked.
#[derive(Clone, Debug)]
pub struct Mapping {
    fields: Vec<String>,
    /// By the place of the field.
    pub(super) uses: Vec<Uses>,
    pub(super) ids: Vec<Id>,
    /// Places among the `ids`.
    pub(super) pairs: Vec<[usize; 2]>,
    pub(super) lapse: Option<Lapse>,
    pub(super) condition: Option<Condition>,
    nulls: Vec<String>,
    skips_bad_ids: bool,
    pub(super) edition: Edition,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Uses {
    /// Whether the condition reads it.
    pub is_tested: bool,
    pub is_optional: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Id {
    /// `KIND:`, or nothing.
    pub prefix: String,
    pub field: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Lapse {
    pub field: usize,
    /// In one unit of a time that is a number.
    nanoseconds: Option<i128>,
    after_ms: i64,
}

impl Mapping {
    /// Fails with a message that names the option at fault.
    pub fn new(rules: &EventRules) -> Result<Self, Malformed> {
        Self::of_edition(rules, Edition::Current)
    }

    /// The same, as that `edition` reads events.
    pub fn of_edition(rules: &EventRules, edition: Edition) -> Result<Self, Malformed> {
        let mut fields = Vec::<String>::new();
        let mut field = |name: &str| {
            let known = fields.iter().position(|it| it.eq_ignore_ascii_case(name));
            known.unwrap_or_else(|| {
                fields.push(name.into());
                fields.len() - 1
            })
        };
        let (mut ids, mut pairs) = (Vec::new(), Vec::new());
        for link in &rules.links {
            let bad = |why| Malformed::new(format!("`--link {link}` {why}"));
            let shape = || bad("must be written as [KIND:]FIELD=[KIND:]FIELD,…");
            let sides =
                link.split_once('=').filter(|it| !it.0.contains(',') && !it.1.contains('='));
            let (first, others) = sides.ok_or_else(shape)?;
            let mut place = |text: &str| {
                let (prefix, name) = kind_and_field(text).ok_or_else(shape)?;
                let id = Id { prefix: prefix.into(), field: field(name) };
                Ok::<_, Malformed>(ids.iter().position(|it| *it == id).unwrap_or_else(|| {
                    ids.push(id);
                    ids.len() - 1
                }))
            };
            let first = place(first)?;
            for other in others.split(',') {
                match [first, place(other)?] {
                    [first, other] if first == other => return Err(bad("links a field to itself")),
                    _ if pairs.len() == MAX_PAIRS => {
                        return Err(bad("makes over 64 links an event"));
                    }
                    pair => pairs.push(pair),
                }
            }
        }
        if pairs.is_empty() {
            return Err(Malformed::new(
                "events need a `--link`, to say which of their ids are linked",
            ));
        }
        let lapse = Lapse::new(rules, &mut field)?;
        let mut tested = Vec::new();
        let column = |name: &str| *tested.push_mut(field(name));
        let condition =
            rules.condition.as_deref().map(|it| sql::parse(it, edition, column)).transpose();
        let condition =
            condition.map_err(|it| Malformed::new(format!("`--where` is not valid: {it}")))?;
        let uses = (0..fields.len())
            .map(|it| Uses { is_tested: tested.contains(&it), is_optional: false });
        let (uses, nulls) = (uses.collect(), rules.nulls.clone());
        Ok(Self {
            fields,
            uses,
            ids,
            pairs,
            lapse,
            condition,
            nulls,
            skips_bad_ids: false,
            edition,
        })
    }

    /// The fields that it reads. A dot leads into a nested one.
    pub fn fields(&self) -> &[String] {
        &self.fields
    }

    /// The kinds that it gives ids.
    pub fn kinds(&self) -> impl Iterator<Item = &str> {
        self.ids.iter().filter_map(|it| it.prefix.strip_suffix(':'))
    }

    /// Its fields, as the columns to look for.
    pub fn wanted(&self) -> Wanted {
        let column = |name: &String| WantedColumn { names: vec![name.clone()], is_optional: false };
        Wanted {
            columns: self.fields.iter().map(column).collect(),
            refused: Vec::new(),
            escape: None,
        }
    }

    /// Lets JSON lack these `fields`, which the user has said are spelt right.
    pub fn may_lack(mut self, fields: &[String]) -> Result<Self, Malformed> {
        for name in fields {
            let place = self.fields.iter().position(|it| it.eq_ignore_ascii_case(name.trim()));
            let unread =
                || Malformed::new(format!("`--may-lack` names `{name}`, which is not read"));
            self.uses[place.ok_or_else(unread)?].is_optional = true;
        }
        Ok(self)
    }

    /// If so, an id that would refuse its event only loses its own links, and is counted.
    #[must_use]
    pub fn skipping_bad_ids(self, skips_bad_ids: bool) -> Self {
        Self { skips_bad_ids, ..self }
    }

    /// What gives the same sightings of events that have been taken, with what was `vouched` for then, and refuses none.
    pub fn again(&self, vouched: &Vouched) -> Vouched {
        let all = Vouched::everything();
        if self.skips_bad_ids { Vouched { ids: vouched.ids.clone(), ..all } } else { all }
    }

    /// Whether bad ids are skipped.
    pub fn skips_bad_ids(&self) -> bool {
        self.skips_bad_ids
    }

    /// Whether its sightings lapse some time after their events.
    pub fn has_time(&self) -> bool {
        self.lapse.is_some()
    }

    /// The places of the fields that the condition reads.
    pub(super) fn tested(&self) -> impl Iterator<Item = usize> {
        (0..self.uses.len()).filter(|&it| self.uses[it].is_tested)
    }

    /// Formats differ in whether they can tell a null from an empty text, so none does here.
    #[inline]
    pub(super) fn unless_blank(value: Value<'_>) -> Value<'_> {
        match value {
            Value::Text(text) if text.trim_ascii().is_empty() => Value::Null,
            Value::Float(number) if number.is_nan() => Value::Null,
            other => other,
        }
    }

    /// A time, or an id that gets this `prefix`, unless it is missing.
    #[inline]
    pub(super) fn or_null<'v>(&self, value: Value<'v>, prefix: &str) -> Value<'v> {
        match self.has_null_words() && self.is_null_word(value, prefix) {
            true => Value::Null,
            false => Self::unless_blank(value),
        }
    }

    #[inline]
    pub(super) fn has_null_words(&self) -> bool {
        !self.nulls.is_empty()
    }

    /// Whether `--null` names this `value`, by itself or after that `prefix`.
    #[inline]
    pub(super) fn is_null_word(&self, value: Value, prefix: &str) -> bool {
        let prefix = if self.edition == Edition::First { "" } else { prefix };
        let is_word = |text: &[u8]| {
            let is_it = |word: &str| word.as_bytes() == text;
            self.nulls.iter().any(|it| is_it(it) || it.strip_prefix(prefix).is_some_and(is_it))
        };
        match value {
            Value::Text(text) => is_word(text),
            Value::Integer(number) => is_word(number.to_string().as_bytes()),
            Value::Float(_) | Value::Time(_) | Value::Null => false,
        }
    }

    #[cold]
    pub(super) fn fault(&self, field: usize, why: impl std::fmt::Display) -> Malformed {
        Malformed::new(format!("`{}` {why}", self.fields[field]))
    }
}

/// Splits `KIND:FIELD` after the colon. A colon that follows no word is part of the field's name.
fn kind_and_field(text: &str) -> Option<(&str, &str)> {
    let is_word =
        |it: &str| !it.is_empty() && it.chars().all(|it| it.is_alphanumeric() || "_-".contains(it));
    let text = text.trim();
    let kind = text.split_once(':').map(|it| it.0).filter(|it| is_word(it));
    Some(text.split_at(kind.map_or(0, |it| it.len() + 1))).filter(|it| !it.1.is_empty())
}

impl Lapse {
    /// `None` if sightings never lapse.
    fn new(
        rules: &EventRules,
        field: &mut impl FnMut(&str) -> usize,
    ) -> Result<Option<Self>, Malformed> {
        let nanoseconds = match rules.time_unit.as_deref() {
            None => None,
            Some("s") => Some(1_000_000_000),
            Some("ms") => Some(1_000_000),
            Some("us") => Some(1000),
            Some("ns") => Some(1),
            Some(_) => return Err(Malformed::new("`--time-unit` must be `s`, `ms`, `us` or `ns`")),
        };
        match (rules.time.as_deref(), rules.duration.as_deref()) {
            (None, None) if nanoseconds.is_none() => Ok(None),
            (_, Some("infinity")) => Ok(None),
            (Some(time), Some(duration)) => {
                let after = humantime::parse_duration(duration).map_err(|it| {
                    Malformed::new(format!(
                        "`--for {duration}` is no duration like 90d or 12h: {it}"
                    ))
                })?;
                let after_ms = after.as_millis().try_into().unwrap_or(i64::MAX);
                Ok(Some(Self { field: field(time.trim()), nanoseconds, after_ms }))
            }
            _ => Err(Malformed::new(
                "give both `--time` and `--for`, or neither for links that never lapse",
            )),
        }
    }

    #[inline]
    pub fn until(&self, time: Value) -> Result<Timestamp, String> {
        let time = match (self.nanoseconds.and_then(|unit| in_nanoseconds(time, unit)), time.time())
        {
            (Some(nanoseconds), _) => Some(Timestamp::rounded_up(nanoseconds))
                .filter(|it| LIKELY_TIMES.contains(&it.0))
                .ok_or_else(|| {
                    format!(
                        "is {time}, which in this `--time-unit` is not in the years 1990 to 2199"
                    )
                })?,
            (None, Some(time)) => time,
            (None, None) if matches!(time, Value::Null) => {
                return Err(
                    "is missing; leave such events out with `--where` and IS NOT NULL".into()
                );
            }
            (None, None) => {
                return Err(format!(
                    "must be a time like 2026-03-01T12:00:00Z, or a number with `--time-unit`, not `{time}`"
                ));
            }
        };
        Ok(Timestamp(time.0.saturating_add(self.after_ms)).min(Timestamp::LAST_WRITABLE))
    }
}

/// A float has only about a microsecond's precision, so its last digits must not round a time up.
fn in_nanoseconds(number: Value, unit: i128) -> Option<i128> {
    let of_float = |it: f64| ((it * (unit as f64 / 1000.0)).round() as i128).saturating_mul(1000);
    let nanoseconds = match number {
        Value::Integer(it) => it.saturating_mul(unit),
        Value::Float(it) => of_float(it),
        Value::Text(text) => {
            let text = str::from_utf8(text.trim_ascii()).ok()?;
            let float = || text.parse().ok().filter(|it: &f64| it.is_finite()).map(of_float);
            text.parse::<i128>().ok().map(|it| it.saturating_mul(unit)).or_else(float)?
        }
        Value::Time(_) | Value::Null => return None,
    };
    Some(nanoseconds.clamp(0, i128::from(u64::MAX)))
}
