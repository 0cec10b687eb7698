//! How the records of a round in format 1 are read. Such a round may have been applied already, and
//! the cluster would refuse other rows under its id. That format had only the rings job's links.

use std::borrow::Cow;

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::Value;

use crate::input::Rows;

#[derive(Deserialize)]
struct Link {
    from: Value,
    to: Value,
    delta: i64,
}

pub fn read(value: &[u8], rows: &mut Rows) -> Result<()> {
    let pushed = fields(value).and_then(|fields| {
        let [from, to, delta] = &fields[..] else { bail!("it is not one row of `from,to,delta`") };
        let id = |text: &str| text.trim().parse::<u64>().map(|it| it.to_string().into());
        rows.push(&[id(from)?, id(to)?, delta.trim().parse::<i64>()?.to_string().into()], [])
    });
    pushed.context("an earlier release fetched it, and could not read it")
}

fn fields(value: &[u8]) -> Result<Vec<Cow<'_, str>>> {
    let text = str::from_utf8(value)?.trim();
    if !text.starts_with('{') {
        return Ok(text.split(',').map(Cow::from).collect());
    }
    let Link { from, to, delta } = serde_json::from_str(text)?;
    let text = |it: Value| it.as_str().map_or_else(|| it.to_string(), str::to_owned).into();
    Ok([from, to, delta.into()].map(text).into())
}
