//! One row of CSV. The `csv` crate cannot refuse a stray quote: it reads `"1"2` as account 12.

use std::borrow::Cow;

use anyhow::{Context, Result};

use crate::input::Fields;

/// Those that occur outside quotes, the likeliest first.
pub fn separators(row: &str) -> impl Iterator<Item = char> {
    [',', ';', '\t', '|']
        .into_iter()
        .filter(|&it| row.split('"').step_by(2).any(|unquoted| unquoted.contains(it)))
}

pub fn fields(row: &str) -> Result<Fields<'_>> {
    split(row, separators(row).next())
}

/// Whether `text` begins with a GUID in braces or an IPv6 address in brackets, and so is not JSON.
pub fn begins_with_bracketed_id(text: &str) -> bool {
    let Some(rest) = text.strip_prefix(['{', '[']) else { return false };
    let after =
        rest.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || "-:.%_".contains(it));
    after.len() < rest.len() && after.starts_with(['}', ']'])
}

pub fn split(row: &str, separator: Option<char>) -> Result<Fields<'_>> {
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
