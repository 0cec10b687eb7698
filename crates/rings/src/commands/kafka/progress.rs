//! The connector's only state: a log, in Kafka, of which records go into which batch.
//!
//! The cluster applies a batch id at most once. That makes a record count exactly once, provided
//! that an id means the same records after a crash as before it. So each round's offsets are
//! written here *before* its rows are sent.
//!
//! A round names the offset at which its writer expected it to land, and counts only if it did
//! land there. That is a compare-and-swap: a duplicated write, or a second connector, cannot fork
//! the log. Whoever loses reads the winner's round and carries on from it.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::broker::Partition;

/// Records that are sent together. Every earlier round was acknowledged before this was written.
#[derive(Serialize, Deserialize)]
pub struct Round {
    /// Where in the log this round must be to count.
    pub position: i64,
    pub cluster: String,
    pub topic: String,
    /// The records' offsets, by partition.
    pub offsets: Vec<Range<i64>>,
}

pub struct Progress {
    log: Partition,
    /// The length of the log, when it was last read or written.
    end: i64,
}

impl Progress {
    pub fn new(log: Partition) -> Self {
        Self { log, end: 0 }
    }

    /// The last round that counts, which may or may not have been sent.
    pub async fn latest(&mut self) -> Result<Option<Round>> {
        let held = self.log.offsets().await?;
        self.end = held.end;
        for offset in held.clone().rev() {
            let round: Round = serde_json::from_slice(&self.log.value_at(offset).await?)
                .with_context(|| {
                    format!("{} was not written by this connector", self.log.name())
                })?;
            if round.position == offset {
                return Ok(Some(round));
            }
        }
        ensure!(
            held.end == 0,
            "{} has expired, so what was read is unknown; see docs/kafka.md",
            self.log.name()
        );
        Ok(None)
    }

    /// The position that the next round must name.
    pub fn next_position(&self) -> i64 {
        self.end
    }

    /// Appends a round, and says whether it counts. If not, ask for the [`latest`](Self::latest).
    pub async fn propose(&mut self, round: &Round) -> Result<bool> {
        let landed = self.log.append(round.topic.clone(), serde_json::to_vec(round)?).await?;
        self.end = landed + 1;
        Ok(landed == round.position)
    }
}
