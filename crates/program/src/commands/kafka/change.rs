//! What a Kafka record must look like to be a change.
//!
//! One bad row would get its whole batch refused, so this accepts nothing that a node would not.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tidewater_workload::Change;

/// Many JSON writers cannot hold 64 bits in a number, so an id may be a string.
#[derive(Deserialize)]
#[serde(untagged, expecting = "an account id is a whole number below 2^64, or a string of one")]
enum Id {
    Number(u64),
    Text(String),
}

#[derive(Deserialize)]
struct Object {
    from: Id,
    to: Id,
    delta: i64,
}

/// Reads `{"from": "7", "to": 9, "delta": 1}`, which may have other fields too, or `7,9,1`.
pub fn parse(value: &[u8]) -> Result<Change> {
    let text = str::from_utf8(value).context("it is not text")?.trim();
    let (from, to, delta) = if text.starts_with('{') {
        let Object { from, to, delta } = serde_json::from_str(text)?;
        (from.number()?, to.number()?, delta)
    } else {
        let fields: Vec<&str> = text.splitn(4, ',').collect();
        let [from, to, delta] = fields[..] else { bail!("it is neither JSON nor `from,to,delta`") };
        (id(from)?, id(to)?, delta.trim().parse().context("`delta` must be 1 or -1")?)
    };
    ensure!(delta == 1 || delta == -1, "`delta` must be 1 or -1, not {delta}");
    Ok(Change { from, to, delta: delta as i8 })
}

impl Id {
    fn number(self) -> Result<u64> {
        match self {
            Self::Number(number) => Ok(number),
            Self::Text(text) => id(&text),
        }
    }
}

fn id(text: &str) -> Result<u64> {
    text.trim().parse().context("an account id is a whole number below 2^64")
}
