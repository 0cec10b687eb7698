//! `set-time-back`: undoes a false leap of the clocks.

use anyhow::Result;
use serde::Deserialize;

use crate::Target;

#[derive(clap::Args)]
pub struct SetTimeBack {
    #[command(flatten)]
    target: Target,
    /// Go on even if what the leap has lapsed is no longer kept. It must then be sent again
    #[arg(long)]
    allow_loss: bool,
}

#[derive(Deserialize)]
struct Closed {
    epoch: u64,
    closed_at: String,
}

impl SetTimeBack {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        let consent = serde_json::json!({ "allow_loss": self.allow_loss });
        let reply = client.post("/v1/clocks/set-back", &consent).await?;
        let Closed { epoch, closed_at } = serde_json::from_slice(&reply)?;
        println!("The time is set back. Epoch {epoch} closed at {closed_at}.");
        Ok(())
    }
}
