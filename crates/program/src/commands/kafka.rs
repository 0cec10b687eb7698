//! `tidewater kafka`: the Kafka connector, feeding the links of the rings job.

use std::borrow::Cow;

use anyhow::{Context, Result};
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

    fn columns(&self) -> &[&str] {
        &["from", "to"]
    }

    fn batch_records(&self) -> usize {
        BATCH_ROWS
    }

    fn rows(&self) -> Box<dyn Rows> {
        Box::new(Changes(Vec::new()))
    }
}

impl Rows for Changes {
    fn push(&mut self, fields: &[Cow<str>], delta: i8) -> Result<()> {
        let id = |text: &str| {
            text.trim().parse().ok().context("an account id is a whole number below 2^64")
        };
        self.0.push(Change { from: id(&fields[0])?, to: id(&fields[1])?, delta });
        Ok(())
    }

    fn batch(&self) -> Result<Batch> {
        encode(&self.0)
    }
}
