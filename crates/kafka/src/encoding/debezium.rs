//! Debezium's change events. The input mirrors the table: the row `before` is taken back, and the
//! row `after` is added. A row without a `delta` counts once.

use anyhow::{Context, Result, bail, ensure};

use super::object::Object;
use super::row::{self, Unreadable};
use crate::input::Rows;

const NO_OLD_ROW: Unreadable =
    Unreadable("a Debezium update or delete without the old row (set REPLICA IDENTITY FULL)");

pub fn is_event(object: &Object) -> bool {
    ["before", "after", "source"].into_iter().any(|it| object.has_all(&["op", it]))
}

pub fn read(event: &Object, columns: &[&str], rows: &mut dyn Rows) -> Result<()> {
    let (before, after) = (event.text("before")?, event.text("after")?);
    let [before, after] =
        [&before, &after].map(|it| it.as_deref().map(serde_json::from_str::<Object>));
    let (before, after) = (before.transpose()?, after.transpose()?.context("it has no `after`"));
    let mut push = |row: Object, sign: i8| {
        let delta = if row.has_all(&["delta"]) { row::delta(&row.field("delta")?)? } else { 1 };
        rows.push(&row.fields(columns)?, sign * delta)
    };
    match &*event.field("op")? {
        "c" | "r" => push(after?, 1),
        // A database that logs only the key leaves the other columns null.
        "d" => push(before.filter(|it| it.fields(columns).is_ok()).ok_or(NO_OLD_ROW)?, -1),
        "u" => {
            // Each half stands alone, since an old row that is malformed was never added.
            let old = push(before.filter(|it| it.has_all(columns)).ok_or(NO_OLD_ROW)?, -1);
            let new = after.and_then(|it| push(it, 1));
            new.context("its new row is left out").and(old.context("its old row is left out"))
        }
        "t" => bail!(Unreadable("a Debezium truncation")),
        other => bail!("it is a Debezium event whose `op`, {other:?}, changes no row"),
    }
}

/// A flattened update or delete looks like an insert, and would add its row again.
pub fn refuse_flattened(object: &Object) -> Result<()> {
    let marks = [object.text("__op")?, object.text("__deleted")?];
    let is_insert = |mark: &str| matches!(mark, "c" | "r" | "false") && object.has_all(&["delta"]);
    ensure!(
        marks.iter().flatten().all(|it| is_insert(it)),
        Unreadable("a flattened Debezium event (remove ExtractNewRecordState)")
    );
    Ok(())
}
