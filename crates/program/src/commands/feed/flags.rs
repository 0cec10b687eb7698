//! The flag with which one process plays many producers.

use anyhow::Result;
use tidewater::client::Client;

#[derive(clap::Args)]
pub struct ProducerFlags {
    /// Be this many producers, each with its own name and connections, and a batch in every epoch.
    /// Give all parts the same number.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    producers: u32,
}

impl ProducerFlags {
    /// One client for each producer.
    pub fn clients(&self, connect: impl Fn() -> Result<Client>) -> Result<Vec<Client>> {
        tidewater::allow_many_connections();
        let first = connect()?;
        (0..self.producers).map(|_| Ok(connect()?.informed_by(&first))).collect()
    }
}
