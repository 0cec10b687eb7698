//! Asking the rings job whether some pairs are linked already.
//!
//! No sample of a large file can show that a few rows are among its own, but the job has them all.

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

/// Whether these `rows` of an `input` only add links that the job has. False if it will not say.
pub async fn are_all_linked(client: &Client, input: &str, rows: &[Vec<u8>]) -> Result<bool> {
    let Some(pairs) = additions(rows).filter(|_| input == INPUT) else { return Ok(false) };
    if client.status().await?.announced_epoch.is_none() {
        return Ok(false);
    }
    let mut is_any = false;
    for [from, to] in pairs.iter().filter(|it| it[0] != it[1]) {
        for (one, other) in [(from, to), (to, from)] {
            let path =
                format!("/v1/accounts/-/links?id={}", utf8_percent_encode(one, NON_ALPHANUMERIC));
            let page: Page = match client.get_json(&path).await {
                Err(error @ client::Error::Unavailable { .. }) => {
                    return Err(error)
                        .context("nothing was sent, since the job cannot say which links it has");
                }
                Err(_) => return Ok(false),
                Ok(page) => page,
            };
            if page.links.iter().any(|it| it.to == *other && it.sum > 0) {
                is_any = true;
                break;
            } else if page.next.is_none() {
                return Ok(false);
            }
        }
    }
    Ok(is_any)
}

/// The pairs of these `rows`, if each adds a link.
fn additions(rows: &[Vec<u8>]) -> Option<Vec<[String; 2]>> {
    let text = [(COLUMNS.join(",") + "\n").into_bytes(), rows.concat()].concat();
    let (mut reader, mut pairs) =
        (CsvReader::new(&text[..], &Wanted::named(COLUMNS), None).ok()?, Vec::new());
    while reader.advance().ok()? {
        let row = Some(reader.row()).filter(|it| it.fields() == COLUMNS.len())?;
        let [from, to, delta] =
            [0, 1, 2].map(|at| String::from_utf8_lossy(row.field(at)).into_owned());
        pairs.push((delta.trim().parse() == Ok(1)).then_some([from, to])?);
    }
    Some(pairs)
}
