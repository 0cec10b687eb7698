//! `trust-order`: ends a restored cluster's check of the order in which batches come.

use anyhow::Result;
use tidewater_server::RESENT_ORDER_BOOKMARK;

use crate::Target;

#[derive(clap::Args)]
pub struct TrustOrder {
    #[command(flatten)]
    target: Target,
}

impl TrustOrder {
    pub(super) async fn run(self) -> Result<()> {
        crate::load::overwrite(&self.target.client()?, RESENT_ORDER_BOOKMARK, "").await?;
        println!("The cluster takes batches in the order in which they come.");
        Ok(())
    }
}
