//! Debezium's change events. The input mirrors the table: the row `before` is taken back, and the
//! row `after` is added. A row without a `delta` counts once.
//!
//! An input without that column cannot take a row back. It is given the new row of an update.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value};

use super::object::Object;
use super::old_row::Columns;
use super::row::{Dialect, RowReader};
use super::unreadable::Unreadable;
use crate::input::Fields;

const NO_OLD_ROW: Unreadable =
    Unreadable("a Debezium update or delete without the old row (set REPLICA IDENTITY FULL)");
pub const DOUBTFUL_OLD_ROW: Unreadable = Unreadable(
    "a Debezium update or delete whose old row may have only its key (set REPLICA IDENTITY FULL, or give --whole-old-rows if that was set before this event)",
);
const MAY_BE_BASE64: Unreadable = Unreadable(
    "a Debezium event with no types, whose text may be a decimal or bytes in Base64 (set decimal.handling.mode=string, and give --no-base64 if this text is the column's own)",
);
pub const FLATTENED: Unreadable =
    Unreadable("a flattened Debezium event (remove ExtractNewRecordState)");

pub const MAY_BE_FLATTENED: Unreadable = Unreadable(
    "a row with Debezium's header or a key like a table's, and may be a flattened update or delete (remove ExtractNewRecordState, or give --plain-rows if every record is a new change)",
);

/// Whether a record's `key` is a struct of some of its `row`'s fields, as Debezium writes a primary key.
pub fn is_keyed_like_a_table(key: &[u8], row: &Object) -> bool {
    let is_part = |key: Map<String, Value>| !key.is_empty() && key.keys().all(|it| row.has(it));
    key.starts_with(b"Struct{")
        || key.starts_with(b"{") && serde_json::from_slice(key).is_ok_and(is_part)
}

pub fn is_event(object: &Object) -> bool {
    object.has("op") && ["before", "after", "source"].into_iter().any(|it| object.has(it))
}

/// Adds the rows of an `event` that Debezium's `connector` wrote.
pub fn read(event: &Object, connector: Option<&str>, reader: &mut RowReader) -> Result<()> {
    let Columns { names, delta, types, .. } = reader.columns;
    let Dialect { is_strict, whole_old_rows, no_base64, .. } = reader.dialect;
    let (before, after) = (event.text("before")?, event.text("after")?);
    let [before, after] =
        [&before, &after].map(|it| it.as_deref().map(serde_json::from_str::<Object>));
    let (before, after) = (before.transpose()?, after.transpose()?);
    if is_strict && connector.is_some() && !types.is_known && !no_base64 {
        let has_base64 =
            |row: &Object| names.iter().filter_map(|it| row.json(it).ok()?).any(may_be_base64);
        ensure!(!before.iter().chain(&after).any(has_base64), MAY_BE_BASE64);
    }
    let new = after.as_ref().context("it has no `after`").and_then(|it| reader.fields(it, true));
    match (&*event.field("op")?, delta) {
        ("c" | "r", _) => reader.rows.push(&new?),
        ("u", None) => {
            let (new, before) =
                (new?, before.filter(|it| whole_old_rows || !reader.columns.is_filler_in(it, 0)));
            let old = before.and_then(|it| it.field(&names[0]).ok());
            ensure!(
                !(is_strict && reader.rows.has_keys() && old.is_some_and(|it| it != new[0])),
                Unreadable(
                    "a Debezium update that moves a value to another key, for an input that has no `delta`"
                )
            );
            reader.rows.push(&new)
        }
        (op @ ("u" | "d"), Some(place)) => {
            let may_lack_delta =
                !is_strict || after.as_ref().is_none_or(|it| !it.has(&names[place]));
            let has_all = |row: &Object| {
                names.iter().all(|it| row.has(it) || *it == names[place] && may_lack_delta)
            };
            let before = before.filter(has_all).ok_or(NO_OLD_ROW)?;
            ensure!(
                !is_strict
                    || whole_old_rows
                    || !reader.columns.may_be_filled_in(&before, connector),
                DOUBTFUL_OLD_ROW
            );
            // Each half stands alone, since an old row that is malformed was never added.
            let old =
                reader.fields(&before, true).and_then(|it| reader.rows.push(&negated(it, place)?));
            let new = if op == "u" { new.and_then(|it| reader.rows.push(&it)) } else { Ok(()) };
            new.context("its new row is left out").and(old.context("its old row is left out"))
        }
        ("d", None) => bail!(Unreadable("a Debezium delete for an input that has no `delta`")),
        ("t", _) => bail!(Unreadable("a Debezium truncation")),
        (other, _) => bail!("it is a Debezium event whose `op`, {other:?}, changes no row"),
    }
}

/// Digits alone are taken for a number. In Base64, no decimal that is not negative begins with one.
fn may_be_base64(json: &str) -> bool {
    let Some(text) = json.strip_prefix('"').and_then(|it| it.strip_suffix('"')) else {
        return false;
    };
    text.len().is_multiple_of(4)
        && !text.bytes().all(|it| it.is_ascii_digit())
        && text
            .trim_end_matches('=')
            .bytes()
            .all(|it| it.is_ascii_alphanumeric() || b"+/".contains(&it))
}

fn negated(mut fields: Fields, delta: usize) -> Result<Fields> {
    let opposite = fields[delta].trim().parse().ok().and_then(i64::checked_neg);
    fields[delta] = opposite.context("`delta` must be a whole number")?.to_string().into();
    Ok(fields)
}

/// A flattened update or delete looks like an insert, and would add its row again.
pub fn refuse_flattened(object: &Object, delta: Option<&str>) -> Result<()> {
    let marks = [object.text("__op")?, object.text("__deleted")?];
    let is_insert = |mark: &str| match delta {
        Some(delta) => matches!(mark, "c" | "r" | "false") && object.has(delta),
        None => matches!(mark, "c" | "r" | "u" | "false"),
    };
    ensure!(marks.iter().flatten().all(|it| is_insert(it)), FLATTENED);
    Ok(())
}
