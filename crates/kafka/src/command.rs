//! The command `kafka`: its flags, and how the connector's parts are put together.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater::{Job, Target};
use tokio::sync::watch;

use crate::alerts::Alerts;
use crate::assurances::Assurances;
use crate::batch_size::BatchSize;
use crate::batches::Batches;
use crate::broker::{Brokers, Group, Partition, Properties};
use crate::delivery::Delivery;
use crate::epochs::{Epochs, rule_out_live_cluster};
use crate::intake::Intake;
use crate::mapping::{Hints, Mapping};
use crate::overrides::Overrides;
use crate::pairs::{CLEARED, UNLINKS};
use crate::peers::{PeerFlags, Peers, Precedence, Roster};
use crate::progress::Progress;
use crate::publisher;
use crate::registry::Registry;
use crate::sieve::Sieve;
use crate::source::Source;
use crate::supply::Supply;

/// Kafka allows a topic's name 249 characters.
const LONGEST_NAME: usize = 249 - ".announcements".len();

/// Feeds an input from a Kafka topic exactly once, and publishes announcements and alerts.
#[derive(clap::Args)]
pub struct Kafka {
    /// Some of the Kafka cluster's brokers [default: `bootstrap.servers` in --properties]
    #[arg(
        long,
        value_name = "HOST:PORT,…",
        value_delimiter = ',',
        required_unless_present = "properties"
    )]
    brokers: Vec<String>,
    /// A Kafka client's properties file, with the settings and passwords for TLS and SASL
    #[arg(long, value_name = "FILE", env = "TIDEWATER_KAFKA_PROPERTIES")]
    properties: Option<PathBuf>,
    /// The topic to read. A record is one row, in JSON, CSV or Avro
    #[arg(long)]
    topic: String,
    /// The input to feed [default: the job's only one, or `links`]
    #[arg(long)]
    input: Option<String>,
    /// What the records call the input's columns, such as from=payer,to=payee
    #[arg(long, value_name = "COLUMN=FIELD,…", value_delimiter = ',')]
    columns: Vec<String>,
    /// Where Avro's schemas are [default: `schema.registry.url` in --properties]
    #[arg(long, value_name = "URL")]
    schema_registry: Option<String>,
    /// Starts the names of the connector's own topics [default: the name of --topic]
    #[arg(long)]
    name: Option<String>,
    /// The consumer group in which lag monitors find the offsets [default: tidewater-NAME]
    #[arg(long)]
    group: Option<String>,
    /// Write each of the job's alerts to NAME.alerts, exactly once
    #[arg(long)]
    alerts: bool,
    /// Leave out alerts that are only about rings of more accounts than this, or unflagged parts that split off them
    #[arg(long, value_name = "N", requires = "alerts")]
    max_size: Option<u64>,
    #[command(flatten)]
    hints: Hints,
    #[command(flatten)]
    assurances: Assurances,
    #[command(flatten)]
    peers: PeerFlags,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    target: Target,
}

impl Kafka {
    /// Runs until something is wrong that waiting cannot mend. It is safe to kill at any moment. Call it
    /// from outside any async runtime.
    pub fn run(self, job: &Job) -> Result<()> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let result = runtime.block_on(self.connect(job));
        // A call of librdkafka may still be waiting for a broker.
        runtime.shutdown_background();
        result
    }

    async fn connect(&self, job: &Job) -> Result<()> {
        let Self { topic, overrides, .. } = self;
        let name = self.name.as_ref().unwrap_or(topic);
        ensure!(
            name.len() <= LONGEST_NAME,
            "`{name}.announcements` is too long for the name of a topic; give a --name of at most {LONGEST_NAME} characters"
        );
        let properties = Properties::read(self.properties.as_deref(), &self.brokers)?;
        let registry = Registry::new(self.schema_registry.as_deref(), &properties)?;
        let client = &self.target.client()?;
        let status = client.status().await.context("cannot reach the Tidewater cluster")?;
        let job = job.for_ids(&tidewater::ids_of(client).await?)?;
        let mapping = Mapping {
            registry: registry.is_some(),
            hints: self.hints.clone(),
            ..Mapping::new(&job, self.input.as_deref(), &self.columns)?
        };
        let input = &job.inputs()[&mapping.input];

        let brokers = &Brokers::connect(properties, topic).await?;
        let source = Source::open(brokers, topic, overrides).await?;
        let own = async |suffix| Partition::own(brokers, &format!("{name}.{suffix}")).await;
        let progress = Progress::open(own("progress").await?).await?;
        let announcements = own("announcements").await?;
        let cluster = client.cluster().context("the cluster did not give its id")?;
        if progress.head().is_some_and(|it| it.round.cluster != cluster) {
            rule_out_live_cluster(cluster, &status, &announcements).await?;
        }
        let group = self.group.clone().unwrap_or(format!("tidewater-{name}"));
        let delivery = Delivery {
            cluster,
            lineage: status.lineage,
            batches: Batches { client, input_name: &mapping.input, input, name },
            rejected: own("rejected").await?,
            settled: watch::Sender::new(None),
            group: Group::join(&brokers.properties(), group, topic.clone())?,
            last_epoch: RefCell::default(),
            is_past_salvage: Cell::new(false),
            precedence: Precedence::new(brokers, &job, &self.peers.independent_of),
        };
        let sieve = Sieve { input, topic, registry, overrides };
        let roster = Roster { client, name, input: &mapping.input, flags: &self.peers };
        let is_ordered = roster.input == UNLINKS || CLEARED.contains(&roster.input);
        let unlinks = job.inputs().get(UNLINKS).filter(|_| is_ordered);
        let peers = unlinks.map(|_| Peers::new(brokers, roster, &job));
        let largest = BatchSize::of(client).await?;
        let supply = Supply::new(source, sieve, mapping.clone(), largest, self.assurances, peers);
        let mut intake =
            Intake::new(brokers, supply, progress, delivery, overrides.continue_from.as_deref());

        // Before any record is sent: the cluster may have taken back what was published.
        let epochs = Epochs::resume(client, &announcements).await?;
        intake.claim_cluster().await?;
        eprintln!("reading changes from `{topic}`, and announcing to `{name}.announcements`");
        let publish = publisher::run(epochs, &announcements, intake.offsets());
        tokio::try_join!(intake.run(), publish, self.write_alerts(brokers, name)).map(drop)
    }

    async fn write_alerts(&self, brokers: &Brokers, name: &str) -> Result<()> {
        if !self.alerts {
            return Ok(());
        }
        // A client checks only the newest position that it knows, and the alerts have their own.
        let client = self.target.client()?;
        client.status().await?;
        Alerts::open(brokers, &client, name, self.max_size).await?.run().await
    }
}
