//! What every encoding shares.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};

use crate::input::Rows;

/// Names an encoding that the connector recognizes and cannot read.
#[derive(Debug, thiserror::Error)]
#[error("it is {0}, which the connector cannot read")]
pub struct Unreadable(pub &'static str);

/// Adds a row whose `fields` should be the `columns`, and then its delta.
pub fn push(fields: &[Cow<str>], columns: &[&str], rows: &mut dyn Rows) -> Result<()> {
    match fields.split_last() {
        Some((last, fields)) if fields.len() == columns.len() => rows.push(fields, delta(last)?),
        _ => bail!("it is neither JSON nor one row of `{},delta`", columns.join(",")),
    }
}

pub fn delta(text: &str) -> Result<i8> {
    let delta: i64 = text.trim().parse().ok().context("`delta` must be 1 or -1")?;
    ensure!(delta == 1 || delta == -1, "`delta` must be 1 or -1, not {delta}");
    Ok(delta as i8)
}
