//! The versions of keyed rows whose files give none.
//!
//! Each load takes an *era* above that of every load of its source that has begun to send, and its versions begin
//! with that. So a later load wins, whatever its machine's clock says. Python's client does the same.

use std::hash::{BuildHasher, RandomState};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};

use crate::client::{Batch, Bookmark, Client};

/// A version's digits are those of its era, then six for its file, and ten for its row.
const ROWS_OF_A_FILE: u128 = 10u128.pow(10);

/// How the names of their bookmarks begin.
pub(super) const ERA: &str = "era";

pub struct Era {
    input: &'static str,
    source: String,
    number: u64,
    /// Tells this load from one that has chosen the same number.
    token: u64,
}

impl Era {
    pub const MOST_FILES: usize = 1_000_000;

    /// It is no less than the time in microseconds, since an earlier release's export has versions, but no era.
    pub async fn next(client: &Client, input: &'static str, source: &str) -> Result<Self> {
        // Loads that had read the clock first would all choose the number after a quicker one's.
        let last = number_in(&bookmark(client, input, source).await?)?;
        let now = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_micros() as u64);
        let number = now.max(last + 1);
        Ok(Self { input, source: source.into(), number, token: RandomState::new().hash_one(now) })
    }

    /// Versions from a column would lose to those of any era, and the rows would silently do nothing.
    pub async fn refuse_any(client: &Client, input: &str, source: &str) -> Result<()> {
        ensure!(
            bookmark(client, input, source).await?.value.is_empty(),
            "the source `{source}` has been loaded with no versions of its own, and those rows would win over \
             these; leave out `--version`, or give another `--source`"
        );
        Ok(())
    }

    pub fn first_version(&self, file: usize) -> u128 {
        (u128::from(self.number) * Self::MOST_FILES as u128 + file as u128) * ROWS_OF_A_FILE
    }

    /// Has later loads choose a greater era. It must come before any row is sent.
    pub async fn take(&self, client: &Client) -> Result<()> {
        let own = format!("{} {:x}", self.number, self.token);
        loop {
            let last = bookmark(client, self.input, &self.source).await?;
            if last.value == own || number_in(&last)? > self.number {
                return Ok(());
            }
            ensure!(
                number_in(&last)? < self.number,
                "nothing was sent, because another load of `{}` began with this one; run this again",
                self.source
            );
            match client.set_bookmark(&last.next(own.clone())).await {
                Err(error) if error.code() == Some("conflict") => {}
                outcome => return outcome.context("cannot record the load's versions"),
            }
        }
    }

    /// Removes the source's rows of all earlier eras, and returns the epoch in which they go.
    pub async fn send_floor(&self, client: &Client) -> Result<u64> {
        let (source, floor) = (self.source.replace('"', "\"\""), self.first_version(0));
        let batch =
            format!("source,key,version,op,from,to,until\n\"{source}\",,{floor},floor,,,\n");
        let producer = client.producer(self.input, &format!("load-floor-{:x}", self.token));
        let sent = producer.send(0, None, &Batch::csv(batch)).await;
        sent.context("the rows are saved, but the old ones may not be removed; run this again")
    }
}

/// That of the bookmark which holds `what` of a source.
pub(super) fn bookmark_name(what: &str, input: &str, source: &str) -> String {
    format!("{what}-{}@{input}", hex::encode(&Sha256::digest(source)[..16]))
}

async fn bookmark(client: &Client, input: &str, source: &str) -> Result<Bookmark> {
    Ok(client.bookmark(&bookmark_name(ERA, input, source)).await?)
}

pub(super) fn number_in(bookmark: &Bookmark) -> Result<u64> {
    let number = bookmark.value.split(' ').next().filter(|it| !it.is_empty()).unwrap_or("0");
    number.parse().with_context(|| format!("the bookmark `{}` holds no era", bookmark.name))
}
