//! One row of CSV. The `csv` crate cannot refuse a stray quote: it reads `"1"2` as account 12.

use std::borrow::Cow;

use anyhow::{Context, Result};

use crate::input::Fields;

pub fn fields(row: &str) -> Result<Fields<'_>> {
    let separator = [',', ';', '\t', '|']
        .into_iter()
        .find(|&it| row.split('"').step_by(2).any(|unquoted| unquoted.contains(it)));
    let mut is_quoted = false;
    let ends_field = |it| {
        is_quoted ^= it == '"';
        Some(it) == separator && !is_quoted
    };
    row.split(ends_field).map(|it| unquote(it).context("it has a stray quote")).collect()
}

fn unquote(field: &str) -> Option<Cow<'_, str>> {
    if !field.contains('"') {
        return Some(field.into());
    }
    let inner = field.trim().strip_prefix('"')?.strip_suffix('"')?;
    inner.split("\"\"").all(|it| !it.contains('"')).then(|| inner.replace("\"\"", "\"").into())
}
