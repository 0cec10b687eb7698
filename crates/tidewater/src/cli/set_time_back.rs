//! `set-time-back`: undoes a false leap of the clocks.

use anyhow::Result;
use serde::Deserialize;

use crate::Target;

#[derive(clap::Args)]
pub struct SetTimeBack {
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Closed {
    epoch: u64,
    closed_at: String,
}

impl SetTimeBack {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        let reply = client.post("/v1/clocks/set-back", &serde_json::json!({})).await?;
        let Closed { epoch, closed_at } = serde_json::from_slice(&reply)?;
        println!("The time is set back. Epoch {epoch} closed at {closed_at}.");
        Ok(())
    }
}
