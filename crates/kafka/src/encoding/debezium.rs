//! Debezium's change events. The input mirrors the table: the row `before` is taken back, and the
//! row `after` is added. A row without a `delta` counts once.
//!
//! An input without that column cannot take a row back. It is given the new row of an update.

use anyhow::{Context, Result, bail, ensure};

use super::object::Object;
use super::unreadable::Unreadable;
use crate::input::Fields;

const NO_OLD_ROW: Unreadable =
    Unreadable("a Debezium update or delete without the old row (set REPLICA IDENTITY FULL)");

pub fn is_event(object: &Object) -> bool {
    object.has("op") && ["before", "after", "source"].into_iter().any(|it| object.has(it))
}

/// `delta` is the place of that column among the `names`.
pub fn read(
    event: &Object,
    names: &[String],
    delta: Option<usize>,
    mut push: impl FnMut(Fields) -> Result<()>,
) -> Result<()> {
    let (before, after) = (event.text("before")?, event.text("after")?);
    let [before, after] =
        [&before, &after].map(|it| it.as_deref().map(serde_json::from_str::<Object>));
    let (before, after) = (before.transpose()?, after.transpose()?.context("it has no `after`"));
    let new = after.and_then(|it| fields(&it, names, delta));
    match (&*event.field("op")?, delta) {
        ("c" | "r", _) | ("u", None) => push(new?),
        ("d", Some(place)) => {
            // A database that logs only the key leaves the other columns null.
            let old = before.and_then(|it| fields(&it, names, delta).ok()).ok_or(NO_OLD_ROW)?;
            push(negated(old, place)?)
        }
        ("u", Some(place)) => {
            let is_whole = |row: &Object| names.iter().all(|it| *it == names[place] || row.has(it));
            let old = fields(&before.filter(is_whole).ok_or(NO_OLD_ROW)?, names, delta);
            // Each half stands alone, since an old row that is malformed was never added.
            let old = old.and_then(|it| push(negated(it, place)?));
            let new = new.and_then(push);
            new.context("its new row is left out").and(old.context("its old row is left out"))
        }
        ("d", None) => bail!(Unreadable("a Debezium delete for an input that has no `delta`")),
        ("t", _) => bail!(Unreadable("a Debezium truncation")),
        (other, _) => bail!("it is a Debezium event whose `op`, {other:?}, changes no row"),
    }
}

fn fields<'a>(row: &Object<'a>, names: &[String], delta: Option<usize>) -> Result<Fields<'a>> {
    let field = |(place, name): (usize, &String)| match Some(place) == delta && !row.has(name) {
        true => Ok("1".into()),
        false => row.field(name),
    };
    names.iter().enumerate().map(field).collect()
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
    ensure!(
        marks.iter().flatten().all(|it| is_insert(it)),
        Unreadable("a flattened Debezium event (remove ExtractNewRecordState)")
    );
    Ok(())
}
