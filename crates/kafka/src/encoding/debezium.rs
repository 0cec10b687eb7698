//! Debezium's events, for an input that has no keys: the row `before` is taken back, and the row `after` is added.
//! A row without a `delta` counts once.
//!
//! An input without that column cannot take a row back. It is given the new row of an update.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value};
use tidewater::rows::SIGHTING;

use super::object::Object;
use super::old_row::Columns;
use super::row::RowReader;
use crate::faults::{LeftOut, Unreadable};
use crate::input::Fields;

const NO_OLD_ROW: Unreadable =
    Unreadable("a Debezium update or delete without the old row (set REPLICA IDENTITY FULL)");
pub const DOUBTFUL_OLD_ROW: Unreadable = Unreadable(
    "a Debezium update or delete whose old row may have only its key (set REPLICA IDENTITY FULL, or give --whole-old-rows if that was set before this event)",
);
const OMITTED_ID: Unreadable = Unreadable(
    "an update whose old row lacks an id, as SQL Server's does for an unchanged varchar(max) (give --move-to-keys, or --whole-old-rows if no id has that type)",
);
const UNLOGGED_ID: Unreadable = Unreadable(
    "an update whose id is null before and after, as Oracle's is if it logs only changed columns (add supplemental log data for all columns, and give --whole-old-rows if that was set before this event)",
);
const MAY_HAVE_MOVED: Unreadable = Unreadable(
    "a Debezium update that may have moved a sighting, since its old pair is not shown (give --move-to-keys, or set REPLICA IDENTITY FULL, and give --whole-old-rows if no earlier update has moved one)",
);
const MAY_BE_BASE64: Unreadable = Unreadable(
    "a Debezium event with no types, whose text may be a decimal or bytes in Base64 (set decimal.handling.mode=string, and give --no-base64 if this text is the column's own)",
);
pub const FLATTENED: Unreadable = Unreadable(
    "a flattened Debezium event (remove ExtractNewRecordState, or give --debezium-set-up to a new connector of links or sightings)",
);

pub const MAY_BE_FLATTENED: Unreadable = Unreadable(
    "a row with Debezium's header or a key like a table's, and may be a flattened update or delete (give --plain-rows if every record is a new change, and otherwise remove ExtractNewRecordState, or give --debezium-set-up to a new connector of links or sightings)",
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
    let Columns { names, delta, .. } = reader.columns;
    let (before, after) = (event.text("before")?, event.text("after")?);
    let [before, after] = [&before, &after].map(|it| it.as_deref().map(Object::of));
    let (before, after) = (before.transpose()?, after.transpose()?);
    if connector.is_some() {
        before.iter().chain(&after).try_for_each(|it| refuse_base64(it, reader))?;
        after.iter().try_for_each(|it| reader.refuse_wrapped(it, connector))?;
    }
    let add = |reader: &mut RowReader| match after.as_ref().context("it has no `after`")? {
        row if reader.has_null_id(row) => Ok(()),
        row => reader.push(row, &reader.fields(row, true)?),
    };
    let needs_proof = reader.dialect.judges() && !reader.dialect.hints.whole_old_rows;
    match (&*event.field("op")?, delta) {
        ("c" | "r", _) => add(reader),
        ("u", None) => {
            let is_shown = |place| {
                reader.columns.is_in_key(place)
                    || before.as_ref().is_some_and(|it| !reader.columns.is_filler_in(it, place))
            };
            let is_sighting = reader.rows.columns() == SIGHTING && connector.is_some();
            ensure!(!(is_sighting && needs_proof) || (0..2).all(is_shown), MAY_HAVE_MOVED);
            if let Some((before, after)) = before.as_ref().zip(after.as_ref()) {
                refuse_move(before, after, reader)?;
            }
            add(reader)
        }
        (op @ ("u" | "d"), Some(place)) => {
            let is_strict = reader.dialect.is_strict();
            let may_lack_delta =
                !is_strict || after.as_ref().is_none_or(|it| !it.has(&names[place]));
            let has_all = |row: &Object| {
                names.iter().all(|it| row.has(it) || *it == names[place] && may_lack_delta)
            };
            let before = before.filter(has_all).ok_or(NO_OLD_ROW)?;
            ensure!(
                !is_strict
                    || reader.dialect.hints.whole_old_rows
                    || !reader.columns.may_be_filled_in(&before, connector),
                DOUBTFUL_OLD_ROW
            );
            let may_omit = needs_proof && op == "u" && connector == Some("sqlserver");
            ensure!(!(may_omit && reader.has_null_id(&before)), OMITTED_ID);
            // Each half stands alone, since an old row that cannot be read was never added.
            let old = match reader.has_null_id(&before) {
                true => Ok(()),
                false => (reader.fields(&before, true))
                    .and_then(|it| reader.push(&before, &negated(it, place)?)),
            };
            let new = if op == "u" { add(reader) } else { Ok(()) };
            let (old, new) = (old.context("in its old row"), new.context("in its new row"));
            if new.as_ref().is_err_and(|it| it.is::<LeftOut>()) {
                old.and(new)
            } else {
                new.and(old)
            }
        }
        ("d", None) => bail!(Unreadable("a Debezium delete for an input that has no `delta`")),
        ("t", _) => bail!(Unreadable("a Debezium truncation")),
        (other, _) => bail!("it is a Debezium event whose `op`, {other:?}, is unknown"),
    }
}

/// An input without `delta` would keep what the row said of its old key, or its old pair.
fn refuse_move<'a>(before: &Object<'a>, after: &Object<'a>, reader: &RowReader) -> Result<()> {
    let RowReader { rows, columns, dialect } = reader;
    let naming = match rows.columns() {
        ["from", "to", "until"] if dialect.judges() => 2,
        _ => usize::from(rows.has_keys() && dialect.is_strict()),
    };
    let has_moved = |place: usize| {
        let [old, new] = [before, after].map(|it| it.field(&columns.names[place]).ok());
        (dialect.hints.whole_old_rows || !columns.is_filler_in(before, place))
            && old.is_some_and(|it| Some(it) != new)
    };
    ensure!(
        !(0..naming).any(has_moved),
        Unreadable(
            "a Debezium update that moves a row to another key or pair, for an input that cannot take a row back"
        )
    );
    Ok(())
}

/// Oracle can log only the columns that an update has changed, and Debezium then gives null for the rest.
pub fn refuse_unlogged_id(
    update: &Object,
    after: &Object,
    connector: Option<&str>,
    reader: &RowReader,
) -> Result<()> {
    let needs_proof = reader.dialect.is_typed() && !reader.dialect.hints.whole_old_rows;
    if needs_proof && connector == Some("oracle") && reader.has_null_id(after) {
        let before = update.text("before")?;
        let before = before.as_deref().map(Object::of).transpose()?;
        ensure!(before.is_some_and(|it| !reader.has_null_id(&it)), UNLOGGED_ID);
    }
    Ok(())
}

/// Without a schema, nothing shows that a column is a decimal or bytes.
pub fn refuse_base64(row: &Object, RowReader { columns, dialect, .. }: &RowReader) -> Result<()> {
    let is_known = !dialect.is_strict() || columns.types.is_known || dialect.hints.no_base64;
    let texts = columns.names.iter().filter_map(|it| row.json(it).ok()?);
    let mut texts = texts.filter(|&it| it != r#""infinity""# || !dialect.judges());
    ensure!(is_known || !texts.any(may_be_base64), MAY_BE_BASE64);
    Ok(())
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
