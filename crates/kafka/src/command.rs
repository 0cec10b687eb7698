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
        let mut mapping = Mapping {
            registry: registry.is_some(),
            hints: self.hints.clone(),
            ..Mapping::new(&job, self.input.as_deref(), &self.columns)?
        };
        let input = &job.inputs()[&mapping.input];

        let brokers = &Brokers::connect(properties, topic).await?;
        let source = Source::open(brokers, topic, overrides).await?;
        let own = async |suffix| Partition::own(brokers, &format!("{name}.{suffix}")).await;
        let progress = Progress::open(own("progress").await?).await?;
        mapping.is_keyed = self.wants_keys() && mapping.may_be_keyed(&job)
            // The cluster has no keys for the rows that an earlier release has sent.
            && progress.head().is_none_or(|it| it.round.mapping.is_keyed || !it.round.has_begun());
        ensure!(
            mapping.is_keyed || self.hints.soft_deletes.is_none(),
            "--soft-deletes needs keyed rows, which a new connector of links or sightings sends with --debezium-set-up"
        );
        let (input_name, target) = (mapping.target(), &job.inputs()[mapping.target()]);
        let announcements = own("announcements").await?;
        let cluster = client.cluster().context("the cluster did not give its id")?;
        if progress.head().is_some_and(|it| it.round.cluster != cluster) {
            rule_out_live_cluster(cluster, &status, &announcements).await?;
        }
        let group = self.group.clone().unwrap_or(format!("tidewater-{name}"));
        let delivery = Delivery {
            cluster,
            lineage: status.lineage,
            batches: Batches { client, input_name, input: target, name },
            rejected: own("rejected").await?,
            settled: watch::Sender::new(None),
            group: Group::join(&brokers.properties(), group, topic.clone())?,
            last_epoch: RefCell::default(),
            is_past_salvage: Cell::new(false),
            precedence: Precedence::new(brokers, &job, &self.peers.independent_of),
        };
        let sieve = Sieve { input, topic, registry, overrides };
        let roster = Roster { client, name, input: input_name, flags: &self.peers };
        let is_ordered = roster.input == UNLINKS || CLEARED.contains(&roster.input);
        let unlinks = job.inputs().get(UNLINKS).filter(|_| is_ordered);
        let peers = unlinks.map(|_| Peers::new(brokers, roster, &job));
        let largest = BatchSize::of(client).await?;
        let supply =
            Supply::new(source, sieve, mapping.clone(), largest, self.assurances, name, peers);
        let mut intake =
            Intake::new(brokers, supply, progress, delivery, overrides.continue_from.as_deref());

        // Before any record is sent: the cluster may have taken back what was published.
        let epochs = Epochs::resume(client, &announcements).await?;
        intake.claim_cluster().await?;
        eprintln!("reading changes from `{topic}`, and announcing to `{name}.announcements`");
        let publish = publisher::run(epochs, &announcements, intake.offsets());
        tokio::try_join!(intake.run(), publish, self.write_alerts(brokers, name)).map(drop)
    }

    fn wants_keys(&self) -> bool {
        let Assurances { debezium_set_up, no_keys, reused_keys, .. } = self.assurances;
        debezium_set_up && !(no_keys || reused_keys || self.hints.plain_rows)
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
