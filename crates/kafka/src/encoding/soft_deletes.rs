//! Whether a table's row is marked as deleted, in the field that `--soft-deletes` names.

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use tidewater::rows::{OtherColumn, Value, Vouched};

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
    if value.is_some() {
        let is_equal = row.text(name)?.as_deref() == value
            || dialect.is_typed()
                && is_same_time(time.as_deref().unwrap_or(json.trim_matches('"')), value)
            || dialect.is_typed() && Some(json) == value;
        return Ok(is_equal != unless.is_some());
    }
    // A name such as `is_active` says which way round its values are.
    let vouched = Vouched::default().with_free_text(edition(dialect.format));
    let column = |name| OtherColumn::new(name, &vouched);
    let column = column(name).filter(OtherColumn::has_telling_name).or_else(|| column("deleted"));
    let value = time.as_ref().map_or(value_of(json), |it| Value::Text(it.as_bytes()));
    let is_deleted = column.is_some_and(|it| it.judge(value).is_err());
    let text = time.as_deref().unwrap_or(json.trim_matches('"'));
    ensure!(
        !(is_deleted && dialect.is_typed() && may_mean_never(text, read_at)),
        "its `{name}` is `{text}`, which may be a time of deletion, or may stand for none (give --soft-deletes '{name}!=VALUE', with the value that live rows have, which may be `null`)"
    );
    Ok(is_deleted)
}

/// MySQL's snapshot and its log spell a time differently.
fn is_same_time(text: &str, other: Option<&str>) -> bool {
    let time = |it| DateTime::parse_from_rfc3339(it).ok();
    Some(text) == other || time(text).is_some_and(|it| other.and_then(time) == Some(it))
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
