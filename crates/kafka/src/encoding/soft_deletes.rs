//! Whether a table's row is marked as deleted, in the field that `--soft-deletes` names.

use anyhow::{Context, Result, ensure};
use apache_avro::BigDecimal;
use chrono::DateTime;
use tidewater::rows::{Moment, OtherColumn, Value, Vouched};

use super::object::Object;
use super::row::{RowReader, value_of};
use crate::formats::edition;

/// In milliseconds. No two clocks or zones differ by more.
const DAY: i64 = 86_400_000;
/// Stands for when Debezium read a row, if its event does not say. It is in 2037.
const SOME_DAY: i64 = 24_800 * DAY;
const YEAR_2000: i64 = 10_957 * DAY;

/// Debezium read the `row` at this time, or at 0 if that is unknown.
pub fn is_deleted(row: &Object, read_at: i64, reader: &RowReader) -> Result<bool> {
    let RowReader { columns, dialect, .. } = reader;
    let Some(mark) = dialect.hints.soft_deletes.as_deref() else { return Ok(false) };
    let (name, value) = mark.split_once('=').map_or((mark, None), |it| (it.0, Some(it.1)));
    let unless = name.strip_suffix('!').filter(|_| dialect.is_typed() && value.is_some());
    let name = unless.unwrap_or(name);
    let json = row.json(name)?.with_context(|| format!("it has no `{name}` for --soft-deletes"))?;
    let time = columns.types.time_named(name, json).filter(|_| dialect.is_typed());
    let may_be_base64 = json.starts_with('"')
        && (columns.types.is_binary(name)
            || !(columns.types.is_known || dialect.hints.no_base64) && json.ends_with("=\""));
    ensure!(
        !(may_be_base64 && dialect.is_typed()) || value.is_some_and(|it| it.ends_with('=')),
        "its `{name}` is {json}, which may be a decimal or bytes in Base64 (give --soft-deletes a value in that spelling, or set decimal.handling.mode=string, or give --no-base64 if the text is the column's own)"
    );
    let cell = time.as_ref().map_or(value_of(json), |it| Value::Text(it.as_bytes()));
    if let Some(value) = value {
        let text = row.text(name)?;
        if !dialect.is_typed() {
            return Ok(text.as_deref() == Some(value));
        }
        let is_equal = is_equal(json, text.as_deref(), time.as_deref(), value).with_context(|| {
            format!("its `{name}` is {json}, and whether that is `{value}` is in doubt (give --soft-deletes the value as the topic spells it)")
        })?;
        if !is_equal && unless.is_none() && !may_be_base64 {
            // The value may be misspelt.
            let vouched = dialect.hints.vouched(edition(dialect.format));
            let judged = OtherColumn::new(name, &vouched).map(|it| it.judge(cell));
            ensure!(
                judged.is_none_or(|it| it.is_ok()),
                "its `{name}` is {json}, which is not `{value}`, but may mark it as deleted too (correct --soft-deletes, or give --ignore {name} if such a row is live)"
            );
        }
        return Ok(is_equal != unless.is_some());
    }
    // A name such as `is_active` says which way round its values are.
    let vouched = Vouched::default().with_free_text(edition(dialect.format));
    let column = |name| OtherColumn::new(name, &vouched);
    let column = column(name).filter(OtherColumn::has_telling_name).or_else(|| column("deleted"));
    let is_deleted = column.is_some_and(|it| it.judge(cell).is_err());
    let text = time.as_deref().unwrap_or(json.trim_matches('"'));
    ensure!(
        !(is_deleted && dialect.is_typed() && may_mean_never(text, read_at)),
        "its `{name}` is `{text}`, which may be a time of deletion, or may stand for none (give --soft-deletes '{name}!=VALUE', with the value that live rows have, which may be `null`)"
    );
    Ok(is_deleted)
}

/// Whether a cell is the `value`, by the cell's type. It has this `json` and `text`, and by its schema perhaps this
/// `time`. `None` if the value has another type, or differs only in case, which some databases disregard.
fn is_equal(json: &str, text: Option<&str>, time: Option<&str>, value: &str) -> Option<bool> {
    let Some(text) = text else { return Some(value.eq_ignore_ascii_case("null")) };
    // A column of fixed width is padded.
    if text.trim_end() == value.trim_end() || json == value {
        return Some(true);
    }
    let moment =
        |it: &str| Moment::of(it).or_else(|| Some(Value::Text(it.as_bytes()).time()?.into()));
    let number = |it: &str| match Value::Text(it.as_bytes()).truth() {
        Some(truth) => Some(BigDecimal::from(u8::from(truth))),
        None => it.trim().parse().ok(),
    };
    let is_text = json.starts_with('"');
    match (moment(time.unwrap_or(text)), moment(value)) {
        (Some(cell), Some(value)) => Some(cell == value),
        _ if !is_text && value.eq_ignore_ascii_case("null") => Some(false),
        _ if !is_text => Some(number(text)? == number(value)?),
        (Some(_), None) => value.eq_ignore_ascii_case("null").then_some(false),
        _ => {
            let is_alike = text.trim().to_lowercase() == value.trim().to_lowercase()
                || number(text).is_some_and(|it| number(value) == Some(it));
            (!is_alike).then_some(false)
        }
    }
}

/// Tables write "never" as any time that is far off. In no unit is the number for such a time that of a recent one.
fn may_mean_never(text: &str, read_at: i64) -> bool {
    let now = (if read_at > 0 { read_at } else { SOME_DAY }).saturating_add(DAY);
    match (DateTime::parse_from_rfc3339(text), text.parse::<f64>()) {
        (Ok(time), _) => !(365 * DAY..now).contains(&time.timestamp_millis()),
        (_, Ok(number)) => {
            let is_recent = |unit: &f64| (YEAR_2000..now).contains(&((number * unit) as i64));
            number != 0.0
                && number != 1.0
                && ![DAY as f64, 1e3, 1.0, 1e-3, 1e-6].iter().any(is_recent)
        }
        _ => text.starts_with(['+', '-']),
    }
}
