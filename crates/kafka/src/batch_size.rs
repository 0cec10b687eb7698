//! How large a batch may be. A round cannot be split once it is written, so one that is too large for the
//! nodes' memory could never be sent.

use anyhow::Result;
use tidewater_client::{Client, insist};

const LARGEST: BatchSize = BatchSize { bytes: 2 << 20, records: 128_000 };
/// Of a node's budget, what is taken to go to the process itself.
const PROCESS_MIB: u64 = 128;
/// A node with this much more gets the largest batches.
const AMPLE_MIB: u64 = 896;
/// One with less than this gets the smallest.
const SCANT_MIB: u64 = 7;

#[derive(Clone, Copy)]
pub struct BatchSize {
    pub bytes: usize,
    pub records: usize,
}

impl BatchSize {
    /// In proportion to the memory of the node that answers.
    pub async fn of(client: &Client) -> Result<Self> {
        let status: serde_json::Value =
            insist(async || client.get_json("/v1/status").await).await?;
        let budget = status["memory"]["budget_bytes"].as_u64().unwrap_or(u64::MAX) >> 20;
        let spare = budget.saturating_sub(PROCESS_MIB).clamp(SCANT_MIB, AMPLE_MIB);
        let scaled = |largest: usize| largest * spare as usize / AMPLE_MIB as usize;
        Ok(Self { bytes: scaled(LARGEST.bytes), records: scaled(LARGEST.records) })
    }
}
