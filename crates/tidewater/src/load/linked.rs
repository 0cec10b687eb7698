//! Asking the rings job whether some rows seem to be applied already.
//!
//! No sample of a large file can show that a few rows are among its own, but the job has them all.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;

use crate::client::{self, Client};
use crate::rows::{CsvReader, Wanted};

const INPUT: &str = "links";
const COLUMNS: &[&str] = &["from", "to", "delta"];

/// The first page of an account's links.
#[derive(Deserialize)]
struct Page {
    links: Vec<Link>,
    next: Option<String>,
}

#[derive(Deserialize)]
struct Link {
    to: String,
    sum: i64,
}

/// Whether these `rows` of an `input` would leave each pair as linked or unlinked as it is. False if the job will not
/// say.
pub async fn seem_applied(client: &Client, input: &str, rows: &[Vec<u8>]) -> Result<bool> {
    let Some(deltas) = deltas(rows).filter(|_| input == INPUT) else { return Ok(false) };
    if client.status().await?.announced_epoch.is_none() {
        return Ok(false);
    }
    let mut is_any = false;
    for (pair, delta) in deltas.iter().filter(|(pair, _)| pair[0] != pair[1]) {
        match sum_of(client, pair).await {
            Err(error @ client::Error::Unavailable { .. }) => {
                return Err(error)
                    .context("nothing was sent, since the job cannot say which links it has");
            }
            Ok(None) => {}
            Ok(Some(sum)) if *delta == 0 || (*delta > 0) == (sum > 0) => is_any = true,
            _ => return Ok(false),
        }
    }
    Ok(is_any)
}

/// A pair's sum, unless both accounts have so many links that it lies beyond their first pages.
async fn sum_of(client: &Client, [from, to]: &[String; 2]) -> Result<Option<i64>, client::Error> {
    for (one, other) in [(from, to), (to, from)] {
        let path =
            format!("/v1/accounts/-/links?id={}", utf8_percent_encode(one, NON_ALPHANUMERIC));
        let page: Page = client.get_json(&path).await?;
        let sum = page.links.iter().find(|it| it.to == *other).map(|it| it.sum);
        if sum.is_some() || page.next.is_none() {
            return Ok(Some(sum.unwrap_or(0)));
        }
    }
    Ok(None)
}

/// What these `rows` add to each pair's sum.
fn deltas(rows: &[Vec<u8>]) -> Option<BTreeMap<[String; 2], i64>> {
    let text = [(COLUMNS.join(",") + "\n").into_bytes(), rows.concat()].concat();
    let (mut reader, mut pairs) =
        (CsvReader::new(&text[..], &Wanted::named(COLUMNS), None).ok()?, BTreeMap::new());
    while reader.advance().ok()? {
        let row = Some(reader.row()).filter(|it| it.fields() == COLUMNS.len())?;
        let [from, to, delta] =
            [0, 1, 2].map(|at| String::from_utf8_lossy(row.field(at)).into_owned());
        let mut pair = [from, to];
        pair.sort();
        *pairs.entry(pair).or_default() += delta.trim().parse::<i64>().ok()?;
    }
    Some(pairs)
}
