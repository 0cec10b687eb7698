//! The Kafka connector: changes from a Kafka topic, exactly once, and announcements to another.
//!
//! ```text
//! TOPIC ──▶ intake ──▶ cluster ──▶ publisher ──▶ TOPIC.announcements
//!            │  ▲
//!            │  └────▶ TOPIC.progress     which records make up each batch
//!            └───────▶ TOPIC.rejected     records that are not changes
//! ```
//!
//! The rule: skip nothing that is not proven to be applied, and send nothing under a new id that may
//! have been. Three things must agree for that: the topic (`source`), the `progress` log and the
//! cluster (`batches`). Any of them can lose data or be replaced, so each is checked against the
//! others. Where they disagree the connector stops, and does so again at every start.
//!
//! | Modules | Their job |
//! |---|---|
//! | `broker`, `record` | Ask Kafka, through librdkafka, which no other module knows. |
//! | `source`, `reader`, `merge` | Read the partitions in step, and notice records that Kafka has lost. |
//! | `encoding`, `sieve`, `input` | Turn records into a batch, and report the malformed ones. |
//! | `round`, `progress`, `batches`, `intake` | Apply each batch exactly once. |
//! | `publisher`, `offsets` | Publish announcements, each with how far it has read. |

mod advice;
mod batches;
mod broker;
mod encoding;
mod input;
mod intake;
mod merge;
mod offsets;
mod offsets_only;
mod overrides;
mod progress;
mod publisher;
mod reader;
mod record;
mod round;
mod sieve;
mod source;
mod timings;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_client::Client;

use self::broker::{Brokers, Partition, Properties};
pub use self::input::{Input, Rows};
use self::intake::Intake;
use self::overrides::Overrides;

/// Kafka allows a topic's name 249 characters.
const LONGEST_NAME: usize = 249 - ".announcements".len();

/// The connector's options, for a command line to include.
#[derive(clap::Args)]
pub struct Connector {
    /// Some of the Kafka cluster's brokers.
    #[arg(
        long,
        value_name = "HOST:PORT,…",
        value_delimiter = ',',
        required_unless_present = "properties"
    )]
    brokers: Vec<String>,
    /// A Kafka client's properties file, with the settings and passwords for TLS and SASL.
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KAFKA_PROPERTIES")]
    properties: Option<PathBuf>,
    /// The topic of changes. A record is `{"from": "7", "to": "9", "delta": 1}`, or `7,9,1`.
    #[arg(long)]
    topic: String,
    /// Starts the names of the connector's own three topics. By default, the name of --topic.
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    overrides: Overrides,
}

impl Connector {
    /// Runs until something is wrong that waiting cannot mend. It is safe to kill at any moment.
    pub async fn run(self, client: &Client, input: &dyn Input) -> Result<()> {
        let name = self.name.as_ref().unwrap_or(&self.topic);
        ensure!(
            name.len() <= LONGEST_NAME,
            "`{name}.announcements` is too long for the name of a topic; give a --name of at most {LONGEST_NAME} characters"
        );
        let properties = Properties::read(self.properties.as_deref(), &self.brokers)?;
        client.status().await.context("cannot reach the Tidewater cluster")?;
        let brokers = Brokers::connect(properties, &self.topic).await?;
        let mut intake =
            Intake::open(&brokers, client, input, &self.topic, name, &self.overrides).await?;
        let announcements = Partition::own(&brokers, &format!("{name}.announcements")).await?;
        // Before any record is sent: the cluster may have taken back what was published.
        let next = publisher::resume(client, &announcements).await?;
        intake.claim_cluster().await?;
        eprintln!(
            "reading changes from `{}`, and announcing to `{name}.announcements`",
            self.topic
        );
        let publish = publisher::run(client, &announcements, intake.offsets(), next);
        tokio::try_join!(intake.run(), publish).map(drop)
    }
}
