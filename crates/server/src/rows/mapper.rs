//! Applies a [`Mapping`] to one event after another.
//!
//! The result depends only on the event, and never on the clock or on the events beside it.

use std::io::Write;
use std::ops::Range;

use tidewater_ledger::Timestamp;

use super::counts::{EventCounts, Presence, Remarks};
use super::edition::Edition;
use super::json::JsonRow;
use super::malformed::Malformed;
use super::mapping::{Id, Mapping, SIGHTING};
use super::meaning::{Vouched, is_databases_null, is_missing};
use super::quoting::shell_word;
use super::sql::{Cells, Condition, Mismatch};
use super::value::Value;

/// The state of one run of events.
pub struct Mapper<'a> {
    mapping: &'a Mapping,
    vouched: &'a Vouched,
    on_doubt: OnDoubt,
    /// That of the cells, if they are of CSV, where a text may be a null.
    separator: Option<u8>,
    cells: Cells,
    /// The present event's ids, end to end, and where each lies unless it is missing or bad.
    text: Vec<u8>,
    spans: Vec<Option<Range<usize>>>,
    counts: EventCounts,
    remarks: Remarks,
    /// By the place of the id.
    missing: Vec<u64>,
    bad: Vec<u64>,
}

/// What becomes of an event that has a bad id.
#[derive(Clone, Copy, PartialEq)]
enum OnDoubt {
    Refuse,
    /// An id in doubt is noted, and taken.
    Note,
    /// The id's links are left out.
    Skip,
    /// The same, and no value in a field that is not read refuses the event.
    Feed,
}

impl<'a> Mapper<'a> {
    /// It refuses what is in doubt, unless the user has `vouched` for it.
    pub fn new(mapping: &'a Mapping, vouched: &'a Vouched) -> Self {
        let (text, spans, counts) = Default::default();
        let presence = vec![Presence::Untold; mapping.fields().len()];
        Self {
            mapping,
            vouched,
            on_doubt: if mapping.skips_bad_ids() { OnDoubt::Skip } else { OnDoubt::Refuse },
            separator: None,
            // Even a typed table gives its decimals as text.
            cells: if mapping.edition == Edition::First {
                Cells::OfFirstEdition
            } else {
                Cells::Untyped
            },
            text,
            spans,
            counts,
            remarks: Remarks { presence, ..Remarks::default() },
            missing: vec![0; mapping.ids.len()],
            bad: vec![0; mapping.ids.len()],
        }
    }

    /// For a feed that runs unattended, which no payer may stop. Its [remarks](Self::remarks) say what it let pass.
    #[must_use]
    pub fn in_feed(self) -> Self {
        match self.mapping.edition {
            Edition::First => self,
            Edition::Current => Self { on_doubt: OnDoubt::Feed, ..self },
        }
    }

    /// For a dry run, which lists the ids in doubt among its [remarks](Self::remarks).
    #[must_use]
    pub fn in_dry_run(self) -> Self {
        match self.on_doubt {
            OnDoubt::Refuse => Self { on_doubt: OnDoubt::Note, ..self },
            _ => self,
        }
    }

    /// The events are rows of CSV with this `separator`.
    pub fn expect_csv(&mut self, separator: u8) {
        self.separator = Some(separator);
    }

    /// Shows `each` sighting of an `event`, as a row of [`SIGHTING`]. The event is a function from a place among
    /// the mapping's fields to a value. If it meets the condition, its other fields are put to the `judge`.
    #[inline]
    pub fn map<'v>(
        &mut self,
        event: impl Fn(usize) -> Value<'v>,
        judge: impl FnOnce() -> Result<(), Malformed>,
        each: impl FnMut(&[Value; 3]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.apply(event, |_| None, judge, each).map(drop)
    }

    /// The same for the JSON that this `row` has read. `given` has any field whose value comes from elsewhere.
    pub fn map_json<'v>(
        &mut self,
        row: &'v JsonRow,
        given: impl Fn(usize) -> Option<Value<'v>>,
        judge: impl FnOnce() -> Result<(), Malformed>,
        each: impl FnMut(&[Value; 3]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        if self.on_doubt == OnDoubt::Feed && self.remarks.mark.is_none() {
            self.remarks.mark = row.mark(self.vouched).map(str::to_owned);
        }
        if self.cells == Cells::Untyped {
            self.cells = Cells::WithNumbers;
        }
        let (mapping, has_numbers) = (self.mapping, self.cells == Cells::WithNumbers);
        let event = |field: usize| match given(field) {
            Some(value) => value,
            None if has_numbers && mapping.uses[field].is_tested => row.typed_value(field),
            None => row.value(field),
        };
        let taken = self.apply(event, |field| row.flaw(field), judge, each);
        for (field, known) in self.remarks.presence.iter_mut().enumerate() {
            let is_needed = matches!(taken, Ok(true)) || self.mapping.uses[field].is_tested;
            *known = (*known).max(match given(field) {
                Some(_) => Presence::Shown,
                None if row.has(field) => Presence::Shown,
                None if is_needed && !row.is_in_null(field) => Presence::Lacked,
                None => Presence::Untold,
            });
        }
        taken.map(drop)
    }

    /// Says whether the event meets the condition. A field's `flaw` is why it has no value.
    #[inline]
    fn apply<'v>(
        &mut self,
        event: impl Fn(usize) -> Value<'v>,
        flaw: impl Fn(usize) -> Option<&'static str>,
        judge: impl FnOnce() -> Result<(), Malformed>,
        mut each: impl FnMut(&[Value; 3]) -> Result<(), Malformed>,
    ) -> Result<bool, Malformed> {
        let mapping = self.mapping;
        let sound = |field| flaw(field).map_or(Ok(()), |why| Err(mapping.fault(field, why)));
        self.counts.events += 1;
        if let Some(condition) = &mapping.condition {
            mapping.tested().try_for_each(sound)?;
            if !self.meets(condition, &event)? {
                self.counts.filtered_out += 1;
                return Ok(false);
            }
        }
        if let Err(doubt) = judge() {
            self.let_pass(doubt, self.on_doubt == OnDoubt::Feed)?;
            self.remarks.marked += 1;
        }
        let until = match &mapping.lapse {
            Some(lapse) => {
                sound(lapse.field)?;
                let time = mapping.or_null(event(lapse.field), "");
                lapse.until(time).map_err(|it| mapping.fault(lapse.field, it))?
            }
            None => Timestamp::LAST_WRITABLE,
        };
        self.text.clear();
        self.spans.clear();
        for (place, id) in mapping.ids.iter().enumerate() {
            let value = mapping.or_null(event(id.field), &id.prefix);
            match sound(id.field).and_then(|()| self.write(id, value)) {
                Ok(span) => {
                    self.missing[place] += u64::from(span.is_none());
                    self.spans.push(span);
                }
                Err(why) => {
                    self.spans.push(None);
                    self.skip(place, why)?;
                }
            }
        }
        for pair in &mapping.pairs {
            if let [Some(from), Some(to)] = pair.map(|it| self.spans[it].clone()) {
                let [from, to] = [from, to].map(|it| Value::Text(&self.text[it]));
                match each(&[from, to, Value::Time(until.into())]) {
                    Ok(()) => self.counts.sightings += 1,
                    // Only the job knows what its ids may be.
                    Err(why) => match SIGHTING[..2].iter().position(|it| Some(*it) == why.column) {
                        Some(end) => self.skip(pair[end], why)?,
                        None => return Err(why),
                    },
                }
            }
        }
        Ok(true)
    }

    #[cold]
    fn skip(&mut self, place: usize, mut why: Malformed) -> Result<(), Malformed> {
        let may_skip = matches!(self.on_doubt, OnDoubt::Skip | OnDoubt::Feed);
        if !may_skip && !why.is_doubt() && self.mapping.edition != Edition::First {
            why.why += "; to go on without such ids, give `--skip-bad-ids` (`skip_bad_ids` over HTTP and in Python)";
        }
        self.let_pass(why, may_skip)?;
        self.spans[place] = None;
        self.bad[place] += 1;
        Ok(())
    }

    #[cold]
    fn let_pass(&mut self, why: Malformed, may_pass: bool) -> Result<(), Malformed> {
        if !may_pass {
            return Err(why);
        }
        self.remarks.first_doubt.get_or_insert_with(|| why.to_string());
        Ok(())
    }

    /// A word for no id is an ordinary value in another field, as 0 is in `is_test`.
    #[inline]
    fn meets<'v>(
        &self,
        condition: &Condition,
        event: &impl Fn(usize) -> Value<'v>,
    ) -> Result<bool, Malformed> {
        let mapping = self.mapping;
        let cell = |field: usize| match Mapping::unless_blank(event(field)) {
            value if mapping.has_null_words() && self.is_null(condition, field, value) => {
                Value::Null
            }
            value => value,
        };
        let verdict = self.test(condition, &cell);
        let may_be_null = |field: usize| {
            matches!(cell(field), value @ Value::Text(text)
                if is_databases_null(text) && !self.vouched.has_id(text) && !condition.names(field, value))
        };
        if self.separator.is_some()
            && let Some(field) = mapping.tested().find(|&it| may_be_null(it))
            && let Value::Text(text) = cell(field)
        {
            let as_null =
                self.test(condition, &|it| if may_be_null(it) { Value::Null } else { cell(it) })?;
            if verdict.as_ref().ok() != Some(&as_null) {
                let word = shell_word(text);
                let why = format!(
                    "is `{}`, and `--where` depends on whether that is a null; if so give `--null {word}`, and if \
                     not `--allow-id {word}`",
                    cell(field)
                );
                return Err(Malformed { is_doubt: true, ..mapping.fault(field, why) });
            }
        }
        // Semicolons are the separator of countries whose point groups thousands.
        if self.separator == Some(b';')
            && let Some(field) = mapping.tested().find(|&it| as_thousands(cell(it)).is_some())
            && let Ok(as_thousands) =
                self.test(condition, &|it| as_thousands(cell(it)).unwrap_or(cell(it)))
            && verdict.as_ref().is_ok_and(|it| *it != as_thousands)
        {
            let why = "and `--where` depends on whether that point groups thousands; write numbers without groups, \
                       in CSV with commas";
            return Err(mapping.fault(field, format!("is `{}`, {why}", cell(field))));
        }
        verdict
    }

    /// Whether a `--null` word makes this `value` missing for the `condition`.
    fn is_null(&self, condition: &Condition, field: usize, value: Value) -> bool {
        let mapping = self.mapping;
        if mapping.edition == Edition::First {
            return mapping.is_null_word(value, "");
        }
        let is_no_id = |id: &Id| id.field == field && mapping.is_null_word(value, &id.prefix);
        let holds_nothing_else = mapping.lapse.as_ref().is_some_and(|it| it.field == field)
            || matches!(value, Value::Text(text) if is_missing(text) && text != b"none");
        (mapping.ids.iter().any(is_no_id) || holds_nothing_else && mapping.is_null_word(value, ""))
            && !condition.names(field, value)
    }

    #[inline]
    fn test<'v>(
        &self,
        condition: &Condition,
        cell: &impl Fn(usize) -> Value<'v>,
    ) -> Result<bool, Malformed> {
        let (mapping, mut nulls) = (self.mapping, Vec::new());
        loop {
            let row = |field| if nulls.contains(&field) { Value::Null } else { cell(field) };
            let Mismatch { column, wanted, advice } = match condition.test(&row, self.cells) {
                Ok(verdict) => return Ok(verdict == Some(true)),
                Err(mismatch) => mismatch,
            };
            // Where it cannot be a value, a `--null` word can mean only one thing.
            if !mapping.is_null_word(row(column), "") {
                let why =
                    format!("must be {wanted} for `--where`, not `{}`; {advice}", row(column));
                return Err(mapping.fault(column, why));
            }
            nulls.push(column);
        }
    }

    #[inline]
    fn write(&mut self, id: &Id, value: Value) -> Result<Option<Range<usize>>, Malformed> {
        let (mapping, start) = (self.mapping, self.text.len());
        self.text.extend_from_slice(id.prefix.as_bytes());
        match value {
            Value::Null => return Ok(None),
            Value::Integer(number) => {
                write!(self.text, "{number}")?;
                return Ok(Some(start..self.text.len()));
            }
            Value::Text(text) => self.text.extend_from_slice(text),
            Value::Float(_) | Value::Time(_) => {
                let why = format!(
                    "must be text or a whole number, not `{value}`, which may have been rounded"
                );
                return Err(mapping.fault(id.field, why));
            }
        }
        let whole = str::from_utf8(&self.text[start..]);
        let whole = whole.map_err(|_| mapping.fault(id.field, "must be UTF-8"))?;
        let bare = &whole[id.prefix.len()..];
        let doubt = match self.vouched.doubt_about(whole) {
            Some(why) => Some(format!(
                "may have no id, and if so give `--null {}`: {why}",
                shell_word(bare.as_bytes())
            )),
            None => self.vouched.doubt_about_kind(&id.prefix, bare, mapping.kinds()),
        };
        match doubt {
            Some(_) if self.on_doubt == OnDoubt::Note => self.remarks.doubt(whole, 1),
            Some(why) => return Err(Malformed { is_doubt: true, ..mapping.fault(id.field, why) }),
            None => {}
        }
        Ok(Some(start..self.text.len()))
    }

    /// What has become of the events so far.
    pub fn counts(&self) -> EventCounts {
        let by_field = |counts: &[u64]| {
            let names = self.mapping.ids.iter().map(|it| self.mapping.fields()[it.field].clone());
            names.zip(counts.to_vec())
        };
        EventCounts {
            missing_ids: by_field(&self.missing).collect(),
            bad_ids: by_field(&self.bad).filter(|it| it.1 > 0).collect(),
            ..self.counts.clone()
        }
    }

    /// What it has noticed in them.
    pub fn remarks(self) -> Remarks {
        self.remarks
    }
}

/// The whole number that a `cell` such as `1.250` is, if its point groups thousands.
fn as_thousands(cell: Value<'_>) -> Option<Value<'_>> {
    let Value::Text(text) = cell else { return None };
    let (first, group) = str::from_utf8(text.trim_ascii()).ok()?.split_once('.')?;
    let is_grouped = group.len() == 3
        && matches!(first.trim_start_matches('-').as_bytes(), [b'1'..=b'9', rest @ ..] if rest.len() < 3);
    is_grouped.then(|| format!("{first}{group}").parse().ok().map(Value::Integer))?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::EventRules;

    /// How many sightings a feed makes of this JSON, unless it is refused.
    fn sightings(edition: Edition, condition: Option<&str>, event: &str) -> Option<u64> {
        let (links, nulls) = (vec!["c:c=d:d.id".into()], vec!["0".into(), "d:none".into()]);
        let rules = EventRules {
            links,
            nulls,
            condition: condition.map(Into::into),
            ..EventRules::default()
        };
        let mapping = Mapping::of_edition(&rules, edition).ok()?;
        let vouched = Vouched::default().with_free_text(edition);
        let (mut mapper, mut row) =
            (Mapper::new(&mapping, &vouched).in_feed(), JsonRow::new(mapping.fields(), edition));
        row.read(format!(r#"{{"c": 1, {event}}}"#).as_bytes()).ok()?;
        mapper.map_json(&row, |_| None, || row.judge(&vouched), |_| Ok(())).ok()?;
        Some(mapper.counts().sightings)
    }

    #[test]
    fn a_round_that_the_last_release_began_gives_the_rows_that_it_gave_then() {
        for (condition, event, first, current) in [
            (None, r#""d.id": "a", "memo": "Deleted""#, None, Some(1)),
            (None, r#""d.id": "a", "memo": "\ud83d""#, None, Some(1)),
            (None, r#""d.id": "undefined""#, None, Some(0)),
            (None, r#""d.id": "7.00""#, Some(1), Some(0)),
            (None, r#""d.id": "d:7""#, Some(1), Some(0)),
            (None, r#""d.id": "none""#, None, Some(0)),
            (None, r#""d": "a""#, Some(0), Some(0)),
            (Some("n = 0"), r#""d.id": "a", "n": 0"#, Some(0), Some(1)),
            (Some("n >= '500'"), r#""d.id": "a", "n": 99"#, Some(1), None),
            (Some("zip <> '00000'"), r#""d.id": "a", "zip": "00""#, Some(1), Some(1)),
            (Some("zip = '007'"), r#""d.id": "a", "zip": 7"#, Some(0), Some(1)),
            (Some("coupon <> '10OFF'"), r#""d.id": "a", "coupon": "2026-03-01""#, Some(1), Some(1)),
            (Some("n = '5'"), r#""d.id": "a", "n": 5.0"#, None, Some(1)),
            (
                Some("t < '2026-03-01 12:00'"),
                r#""d.id": "a", "t": "2026-03-01T09:30:00Z""#,
                Some(0),
                Some(1),
            ),
            (
                Some("t < '2026-03-01'"),
                r#""d.id": "a", "t": "2026-02-28T23:59:59.9996Z""#,
                Some(0),
                Some(1),
            ),
        ] {
            let found =
                [Edition::First, Edition::Current].map(|it| sightings(it, condition, event));
            assert_eq!(found, [first, current], "{event}");
        }
    }
}
