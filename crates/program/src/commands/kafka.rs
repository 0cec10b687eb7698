//! `tidewater kafka`: the Kafka connector, feeding the links of the rings job.

mod change;

use anyhow::Result;
use tidewater::Target;
use tidewater::client::Batch;
use tidewater_kafka::{Connector, Input, Rows};
use tidewater_rings::LINKS;
use tidewater_workload::Change;

use super::batch::{BATCH_ROWS, encode};

#[derive(clap::Args)]
pub struct Kafka {
    #[command(flatten)]
    connector: Connector,
    #[command(flatten)]
    target: Target,
}

impl Kafka {
    pub async fn run(self) -> Result<()> {
        self.connector.run(&self.target.client()?, &Links).await
    }
}

struct Links;

struct Changes(Vec<Change>);

impl Input for Links {
    fn name(&self) -> &str {
        LINKS
    }

    fn batch_rows(&self) -> usize {
        BATCH_ROWS
    }

    fn rows(&self) -> Box<dyn Rows> {
        Box::new(Changes(Vec::new()))
    }
}

impl Rows for Changes {
    fn push(&mut self, value: &[u8]) -> Result<()> {
        change::parse(value).map(|change| self.0.push(change))
    }

    fn batch(&self) -> Result<Batch> {
        encode(&self.0)
    }
}
