//! The command `kafka`: its flags, and how the connector's parts are put together.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::future::OptionFuture;
use tidewater::{EventOptions, Job, Target};
use tokio::sync::watch;

use crate::alerts::Alerts;
use crate::assurances::Assurances;
use crate::batch_size::BatchSize;
use crate::batches::Batches;
use crate::broker::{Brokers, Group, Partition, Properties};
use crate::delivery::Delivery;
use crate::epochs::{Epochs, rule_out_live_cluster};
use crate::feed::Feed;
use crate::intake::{Intake, Relatives};
use crate::mapping::{Hints, Mapping};
use crate::notifications::Notifications;
use crate::overrides::OverrideFlags;
use crate::pairs::{CLEARED, PAIR_CHANGES, UNLINKS};
use crate::progress::Progress;
use crate::registry::Registry;
use crate::roster::Roster;
use crate::round::{Part, Round};
use crate::settings::{Places, Settings};
use crate::sieve::Sieve;
use crate::source::Source;
use crate::supply::Supply;
use crate::{moving, publisher, takeover};

/// Kafka allows a topic's name 249 characters.
const LONGEST_NAME: usize = 249 - ".announcements".len();

/// An epoch may take only one round with unlinks. So that round is a large one.
const EXTRA_UNLINK_BYTES: usize = 256 << 20;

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
    /// The topic to read. A record is one row, in JSON, CSV or Avro, or with --link one event
    #[arg(long)]
    topic: String,
    /// The input to feed [default: the job's only one, or `links`, or for events `sightings`]
    #[arg(long)]
    input: Option<String>,
    /// Read this topic of unlinks, links or sightings too, and keep all in the order of their timestamps
    #[arg(long, value_name = "INPUT=TOPIC")]
    also: Vec<String>,
    /// Keep no order between links and unlinks with the connector of this name
    #[arg(long, value_name = "NAME")]
    independent_of: Vec<String>,
    /// What the records call the input's columns, such as from=payer,to=payee. With --also, unlinks.to=card is
    /// for one input alone
    #[arg(long, value_name = "COLUMN=FIELD,…", value_delimiter = ',')]
    columns: Vec<String>,
    /// Where Avro's schemas are [default: `schema.registry.url` in --properties]
    #[arg(long, value_name = "URL")]
    schema_registry: Option<String>,
    #[command(flatten)]
    debezium: Places,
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
    overrides: OverrideFlags,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    events: EventOptions,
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
        let topic = &self.topic;
        let name = self.name.as_ref().unwrap_or(topic);
        ensure!(
            name.len() <= LONGEST_NAME,
            "`{name}.announcements` is too long for the name of a topic; give a --name of at most {LONGEST_NAME} characters"
        );
        let properties = Properties::read(self.properties.as_deref(), &self.brokers)?;
        let client = &self.target.client()?;
        let status = client.status().await.context("cannot reach the Tidewater cluster")?;
        let job = job.for_ids(&tidewater::ids_of(client).await?)?;
        let brokers = &Brokers::connect(properties.clone(), topic).await?;
        let topics = self.topics()?;
        let overrides = Vec::from_iter(
            topics
                .iter()
                .enumerate()
                .map(|(place, it)| self.overrides.of((place > 0).then_some(it.1))),
        );
        let mut feeds = Vec::new();
        for (&(input, topic), overrides) in topics.iter().zip(&overrides) {
            let registry = Registry::new(self.schema_registry.as_deref(), &properties)?;
            let mapping = Mapping {
                registry: registry.is_some(),
                events: self.events.rules().filter(|_| feeds.is_empty()),
                ..self.mapping(&job, input, topics.len() > 1)?
            };
            let sieve = Sieve { input: &job.inputs()[&mapping.input], topic, registry, overrides };
            mapping.of_events()?.iter().try_for_each(|it| sieve.input.check_mapping(it))?;
            let mut source = Source::open(brokers, topic, overrides).await?;
            if [UNLINKS, PAIR_CHANGES].contains(&&*mapping.input) || topics.len() > 1 {
                source.extra_bytes = EXTRA_UNLINK_BYTES / topics.len();
            }
            source.leads = mapping.input == UNLINKS;
            feeds.push(Feed::new(source, sieve, mapping, self.assurances, name));
        }
        for (column, _) in self
            .columns
            .iter()
            .map(|it| it.split_once('=').unwrap_or((it, "")))
            .filter(|_| feeds.len() > 1)
        {
            let is_for = |input: &String| {
                let column = column.strip_prefix(&format!("{input}.")).unwrap_or(column);
                job.inputs()[input].columns().contains(&column)
            };
            ensure!(
                feeds.iter().any(|it| is_for(&it.mapping.input)),
                "no input that is fed has the column `{column}`"
            );
        }
        let own = async |suffix| Partition::own(brokers, &format!("{name}.{suffix}")).await;
        let progress = Progress::open(own("progress").await?).await?;
        let head = progress.head().map(|it| &it.round);
        let mapping = &mut feeds[0].mapping;
        let Assurances { debezium_set_up, no_keys, reused_keys, move_to_keys, .. } =
            self.assurances;
        let wants_keys = debezium_set_up
            && mapping.may_be_keyed(&job)
            && !(no_keys || reused_keys || self.hints.plain_rows);
        ensure!(
            !debezium_set_up || head.is_none_or(|it| it.has_begun() || it.main.start_at.is_none()),
            "this connector was first given --start-at, and would skip Debezium's snapshot; a table's topic must be read from its start, into a cluster that has no backfill of it, so give a new --name"
        );
        // This comes first, since the advice below may be to move to keys.
        ensure!(
            !wants_keys || self.also.is_empty(),
            "unlinks do not clear keyed rows, so --also with --debezium-set-up needs --no-keys"
        );
        // The cluster has no keys for the rows that were sent without.
        mapping.is_keyed = wants_keys
            && head.is_none_or(|it| it.main.mapping.is_keyed || !it.has_begun() || move_to_keys);
        ensure!(
            mapping.is_keyed || !move_to_keys,
            "--move-to-keys is for links with no `delta`, and for sightings"
        );
        ensure!(
            mapping.is_keyed || self.hints.soft_deletes.is_none(),
            "--soft-deletes needs keyed rows, which a new connector of links or sightings sends with --debezium-set-up"
        );
        if head.is_some_and(|it| it.keyed_from.is_some()) {
            moving::remind(client, name, &mapping.input).await?;
        }
        ensure!(mapping.is_keyed || !wants_keys, moving::offer(topic, &mapping.input));
        let settings = match debezium_set_up {
            true => Some(Settings::check(&self.debezium, mapping.is_keyed).await?),
            false => None,
        };
        if let Some(settings) = &settings {
            feeds[0].notifications = Notifications::open(brokers, &settings.notified_in).await?;
            feeds[0].filtered.clone_from(&settings.filtered);
        }
        let announcements = own("announcements").await?;
        let cluster = client.cluster().context("the cluster did not give its id")?;
        if progress.head().is_some_and(|it| it.round.cluster != cluster) {
            rule_out_live_cluster(cluster, &status, &announcements).await?;
        }
        let group = self.group.clone().unwrap_or(format!("tidewater-{name}"));
        let delivery = Delivery {
            cluster,
            lineage: status.lineage,
            batches: Batches { client, job: &job, name },
            rejected: own("rejected").await?,
            settled: watch::Sender::new(None),
            group: Group::join(&brokers.properties(), group)?,
            last_epoch: RefCell::default(),
            is_past_salvage: Cell::new(false),
            polled: RefCell::default(),
        };
        let relatives = self.relatives(brokers, &delivery.batches, &feeds, head).await?;
        let supply = Supply::new(feeds, BatchSize::of(client).await?);
        let mut intake = Intake::new(brokers, supply, progress, delivery, relatives);

        // Before any record is sent: the cluster may have taken back what was published.
        let epochs = Epochs::resume(client, &announcements).await?;
        intake.claim_cluster().await?;
        eprintln!("reading changes from `{topic}`, and announcing to `{name}.announcements`");
        let publish = publisher::run(epochs, &announcements, intake.offsets());
        let watch = async { OptionFuture::from(settings.map(Settings::watch)).await.transpose() };
        tokio::try_join!(intake.run(), publish, self.write_alerts(brokers, name), watch).map(drop)
    }

    /// Each one's input and name. The main one is first.
    fn topics(&self) -> Result<Vec<(Option<&str>, &str)>> {
        let of_events = self.events.rules().map(|_| "sightings");
        ensure!(
            of_events.is_none() || self.columns.is_empty() || !self.also.is_empty(),
            "--link names the fields of events, so leave out --columns"
        );
        ensure!(
            of_events.is_none() || !self.assurances.debezium_set_up,
            "--link reads events, and --debezium-set-up mirrors a table; give only one of them"
        );
        let mut topics = vec![(self.input.as_deref().or(of_events), &*self.topic)];
        for also in &self.also {
            let (input, topic) = also.split_once('=').context("write `--also` as INPUT=TOPIC")?;
            ensure!(
                topics[0].0.is_none_or(|it| CLEARED.contains(&it))
                    && (input == UNLINKS || CLEARED.contains(&input)),
                "--also adds links, sightings or unlinks to a connector of links or sightings"
            );
            ensure!(topics.iter().all(|it| it.1 != topic), "`{topic}` would be read twice");
            topics.push((Some(input), topic));
        }
        Ok(topics)
    }

    /// Among `several` inputs, each takes the names that are for it alone, and then the others that it has columns for.
    fn mapping(&self, job: &Job, input: Option<&str>, is_one_of_several: bool) -> Result<Mapping> {
        let mut renames = self.columns.clone();
        if is_one_of_several {
            let plain = Mapping::new(job, input, &[])?;
            let name_of = |column: &String| {
                let is_for = |prefix: String| {
                    self.columns.iter().filter_map(move |it| it.strip_prefix(&prefix))
                };
                let own = Vec::from_iter(is_for(format!("{}.{column}=", plain.input)));
                let fields =
                    if own.is_empty() { is_for(format!("{column}=")).collect() } else { own };
                Vec::from_iter(fields.iter().map(|it| format!("{column}={it}")))
            };
            renames = plain.fields.iter().flat_map(name_of).collect();
        }
        Ok(Mapping { hints: self.hints.clone(), ..Mapping::new(job, input, &renames)? })
    }

    /// Finds the connectors whose topics are to be taken over. Fails if any other's rows would have no order with ours.
    async fn relatives<'a>(
        &'a self,
        brokers: &Brokers,
        &Batches { client, job, name }: &Batches<'_>,
        feeds: &[Feed<'a>],
        head: Option<&Round>,
    ) -> Result<Relatives<'a>> {
        let input = if feeds.len() > 1 { PAIR_CHANGES } else { feeds[0].mapping.target() };
        let (roster, parts) =
            (Roster { client, name, input }, || head.into_iter().flat_map(Round::parts));
        let known = Vec::from_iter(head.into_iter().flat_map(|it| it.follows.keys().cloned()));
        let mut predecessors = Vec::new();
        for feed in feeds[1..].iter().filter(|it| parts().all(|part| part.topic != it.topic())) {
            let (topic, others) = (feed.topic(), roster.others().await?);
            let mut others =
                BTreeSet::from_iter(others.into_iter().map(|it| it.1).chain(known.clone()));
            // An old release left no bookmark.
            let first =
                Round::first("", None, Part { mapping: feed.mapping.clone(), ..Part::default() });
            if (Batches { client, job, name: topic }).is_used(&first, 0).await? {
                others.insert(topic.into());
            }
            for other in others {
                let progress = takeover::progress_of(brokers, &other, topic).await?;
                predecessors.extend(progress.map(|_| (topic, other)));
            }
        }
        if job.inputs().contains_key(UNLINKS)
            && [UNLINKS, PAIR_CHANGES].iter().chain(&CLEARED).any(|it| *it == input)
        {
            let taken = parts()
                .filter_map(|it| it.taken_from.clone())
                .chain(predecessors.iter().map(|it| it.1.clone()));
            let excused = Vec::from_iter(taken.chain(self.independent_of.clone()));
            roster.enter(known, &excused, head.is_some_and(Round::has_begun)).await?;
        }
        let continues_from = self.overrides.continue_from.as_deref();
        Ok(Relatives { continues_from, independent: &self.independent_of, predecessors })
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
