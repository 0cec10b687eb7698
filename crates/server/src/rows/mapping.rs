//! The one mapping from a team's events to sightings, for `load`, HTTP, Python and the connector.
//!
//! An *event* is a row of any shape, such as a payment. It gives a sighting between the first id of each link
//! and each of that link's others. The result depends only on the event, and never on the clock or on the
//! format that it came in.

use std::io::Write;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_ledger::Timestamp;

use super::edition::Edition;
use super::header::{Wanted, WantedColumn};
use super::malformed::Malformed;
use super::meaning::Vouched;
use super::sql::{self, Condition, Mismatch};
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
    /// `--null`: how a missing value is written, besides as an empty cell.
    pub nulls: Vec<String>,
}

/// Those rules, checked.
#[derive(Clone, Debug)]
pub struct Mapping {
    fields: Vec<String>,
    ids: Vec<Id>,
    /// Places among the `ids`.
    pairs: Vec<[usize; 2]>,
    lapse: Option<Lapse>,
    condition: Option<Condition>,
    nulls: Vec<String>,
    pub(super) edition: Edition,
}

#[derive(Clone, Debug, PartialEq)]
struct Id {
    /// `KIND:`, or nothing.
    prefix: String,
    field: usize,
}

#[derive(Clone, Debug)]
struct Lapse {
    field: usize,
    /// In one unit of a time that is a number.
    nanoseconds: Option<i128>,
    after_ms: i64,
}

/// What became of some events.
#[derive(Clone, Debug, Default, PartialEq, Serialize, utoipa::ToSchema)]
pub struct EventCounts {
    /// All that were read.
    pub events: u64,
    /// Those that did not meet the condition.
    pub filtered_out: u64,
    /// The sightings that the others gave.
    pub sightings: u64,
    /// For each field that holds an id, how many of those others had none there.
    pub missing_ids: std::collections::BTreeMap<String, u64>,
}

/// Applies a mapping to one event after another.
pub struct Mapper<'a> {
    mapping: &'a Mapping,
    vouched: &'a Vouched,
    /// The present event's ids, end to end, and where each lies unless it is missing.
    text: Vec<u8>,
    spans: Vec<Option<Range<usize>>>,
    counts: EventCounts,
    /// By the place of the id.
    missing: Vec<u64>,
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
        let condition = rules.condition.as_deref().map(|it| sql::parse(it, &mut field)).transpose();
        let condition =
            condition.map_err(|it| Malformed::new(format!("`--where` is not valid: {it}")))?;
        Ok(Self { fields, ids, pairs, lapse, condition, nulls: rules.nulls.clone(), edition })
    }

    /// The fields that it reads. A dot leads into a nested one.
    pub fn fields(&self) -> &[String] {
        &self.fields
    }

    /// The places among those of the first id of each link.
    pub fn first_ids(&self) -> impl Iterator<Item = usize> {
        self.pairs.iter().map(|[first, _]| self.ids[*first].field)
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

    /// Something to apply it with.
    pub fn mapper<'a>(&'a self, vouched: &'a Vouched) -> Mapper<'a> {
        let (text, spans, counts) = Default::default();
        Mapper { mapping: self, vouched, text, spans, counts, missing: vec![0; self.ids.len()] }
    }

    /// Formats differ in whether they can tell a null from an empty text, so none does here.
    #[inline]
    fn or_null<'v>(&self, value: Value<'v>) -> Value<'v> {
        let is_null = |text: &[u8]| self.nulls.iter().any(|it| it.as_bytes() == text);
        match value {
            Value::Text(text) if text.trim_ascii().is_empty() || is_null(text) => Value::Null,
            Value::Float(number) if number.is_nan() => Value::Null,
            Value::Integer(number)
                if !self.nulls.is_empty() && is_null(number.to_string().as_bytes()) =>
            {
                Value::Null
            }
            other => other,
        }
    }

    #[cold]
    fn fault(&self, field: usize, why: impl std::fmt::Display) -> String {
        format!("`{}` {why}", self.fields[field])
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
    fn until(&self, time: Value) -> Result<Timestamp, String> {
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

impl Mapper<'_> {
    /// Shows `each` sighting of an `event`, as a row of [`SIGHTING`]. The event is a function from a place among
    /// the mapping's fields to a value. If it meets the condition, its other fields are put to the `judge`.
    pub fn map<'v>(
        &mut self,
        event: impl Fn(usize) -> Value<'v>,
        judge: impl FnOnce() -> Result<(), Malformed>,
        mut each: impl FnMut(&[Value; 3]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let mapping = self.mapping;
        let event = |field| mapping.or_null(event(field));
        self.counts.events += 1;
        let test = mapping.condition.as_ref().map_or(Ok(Some(true)), |it| it.test(&event));
        let test = test.map_err(|Mismatch { column, wanted }| {
            let why = format!(
                "must be {wanted} for `--where`, not `{}`; if that means none, give it to `--null`",
                event(column)
            );
            Malformed::new(mapping.fault(column, why))
        });
        if test? != Some(true) {
            self.counts.filtered_out += 1;
            return Ok(());
        }
        judge()?;
        let until = match &mapping.lapse {
            Some(lapse) => lapse
                .until(event(lapse.field))
                .map_err(|it| Malformed::new(mapping.fault(lapse.field, it)))?,
            None => Timestamp::LAST_WRITABLE,
        };
        self.text.clear();
        self.spans.clear();
        for (place, id) in mapping.ids.iter().enumerate() {
            let span = self.write(id, event(id.field))?;
            self.missing[place] += u64::from(span.is_none());
            self.spans.push(span);
        }
        for pair in &mapping.pairs {
            if let [Some(from), Some(to)] = pair.map(|it| self.spans[it].clone()) {
                each(&[
                    Value::Text(&self.text[from]),
                    Value::Text(&self.text[to]),
                    Value::Time(until.into()),
                ])?;
                self.counts.sightings += 1;
            }
        }
        Ok(())
    }

    #[inline]
    fn write(&mut self, id: &Id, value: Value) -> Result<Option<Range<usize>>, Malformed> {
        let start = self.text.len();
        self.text.extend_from_slice(id.prefix.as_bytes());
        match value {
            Value::Null => return Ok(None),
            Value::Integer(number) => write!(self.text, "{number}")?,
            Value::Text(text) => self.text.extend_from_slice(text),
            Value::Float(_) | Value::Time(_) => {
                let why = format!(
                    "must be text or a whole number, not `{value}`, which may have been rounded"
                );
                return Err(Malformed::new(self.mapping.fault(id.field, why)));
            }
        }
        let whole = str::from_utf8(&self.text[start..]);
        let whole =
            whole.map_err(|_| Malformed::new(self.mapping.fault(id.field, "must be UTF-8")))?;
        match self.vouched.doubt_about(whole) {
            None => Ok(Some(start..self.text.len())),
            Some(why) => {
                let why = format!("may have no id, and if so give `--null '{value}'`: {why}");
                Err(Malformed::doubt(self.mapping.fault(id.field, why)))
            }
        }
    }

    /// What has become of the events so far.
    pub fn counts(&self) -> EventCounts {
        let names = self.mapping.ids.iter().map(|it| self.mapping.fields[it.field].clone());
        EventCounts {
            missing_ids: names.zip(self.missing.clone()).collect(),
            ..self.counts.clone()
        }
    }
}

impl EventCounts {
    /// Counts those events too.
    pub fn add(&mut self, other: &Self) {
        self.events += other.events;
        self.filtered_out += other.filtered_out;
        self.sightings += other.sightings;
        for (field, count) in &other.missing_ids {
            *self.missing_ids.entry(field.clone()).or_default() += count;
        }
    }
}
