//! How a record's value becomes rows.
//!
//! A round that is sent again must give the same rows. So any change to what these modules accept
//! needs a new [`FORMAT`](crate::round::FORMAT), and the old rules kept for the old rounds.

mod binary;
mod csv;
mod debezium;
pub mod first_format;
mod object;
mod row;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use self::object::Object;
pub use self::row::Unreadable;
use crate::input::Rows;

const SEVERAL_ROWS: Unreadable = Unreadable("a list of rows in one record");

/// Adds the rows of one record. If the error is [`Unreadable`], the record probably holds a change.
/// Any other error means that it is malformed.
pub fn read(value: &[u8], columns: &[&str], rows: &mut dyn Rows) -> Result<()> {
    let text = str::from_utf8(binary::unwrap(value)?).context("it is not UTF-8 text")?;
    read_text(text.trim_start_matches('\u{feff}'), columns, rows, false)
}

fn read_text(text: &str, columns: &[&str], rows: &mut dyn Rows, is_payload: bool) -> Result<()> {
    let text = text.trim();
    ensure!(!text.is_empty(), "it is empty, or a tombstone");
    ensure!(!text.starts_with("Struct{"), Unreadable("a struct from Connect's StringConverter"));
    if text.starts_with("\"{")
        && let Ok(inner) = serde_json::from_str::<String>(text)
    {
        return read_text(&inner, columns, rows, is_payload);
    }
    if text.starts_with('[') {
        ensure!(!text.contains('{'), SEVERAL_ROWS);
        bail!("it is a JSON array, and a record holds one object");
    }
    if !text.starts_with('{') {
        let is_row = |line: &&str| csv::fields(line).is_ok_and(|it| it.len() == columns.len() + 1);
        ensure!(!text.contains('\n') || text.lines().filter(is_row).count() < 2, SEVERAL_ROWS);
        return row::push(&csv::fields(text)?, columns, rows);
    }
    let objects = serde_json::Deserializer::from_str(text).into_iter::<Object>().take(2);
    let objects = objects.collect::<Result<Vec<_>, _>>().context("it is not valid JSON")?;
    let Ok([object]) = <[Object; 1]>::try_from(objects) else { bail!(SEVERAL_ROWS) };
    let is_row = object.has_all(columns);
    debezium::refuse_flattened(&object)?;
    if !is_row && debezium::is_event(&object) {
        debezium::read(&object, columns, rows)
    } else if !is_row && !is_payload && object.has_all(&["payload"]) {
        refuse_decimals(&object, columns)?;
        read_text(&object.text("payload")?.unwrap_or_default(), columns, rows, true)
    } else {
        rows.push(&object.fields(columns)?, row::delta(&object.field("delta")?)?)
    }
}

/// Connect writes a decimal in Base64 by default, and some of those look like other numbers.
fn refuse_decimals(envelope: &Object, columns: &[&str]) -> Result<()> {
    fn has_decimal(schema: &Value, columns: &[&str]) -> bool {
        let is_read =
            schema["field"].as_str().is_some_and(|it| it == "delta" || columns.contains(&it));
        let mut inner = schema["fields"].as_array().into_iter().flatten();
        is_read && schema["name"].as_str().is_some_and(|it| it.ends_with("Decimal"))
            || inner.any(|it| has_decimal(it, columns))
    }
    if let Some(schema) = envelope.text("schema")?.filter(|it| it.contains("Decimal"))
        && has_decimal(&serde_json::from_str(&schema)?, columns)
    {
        bail!(Unreadable("JSON with Connect's Decimal type (set decimal.handling.mode=string)"));
    }
    Ok(())
}
