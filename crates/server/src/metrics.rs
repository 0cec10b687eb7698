//! Every Prometheus metric of a node, in one place.

mod holds;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tidewater_cluster::{Announcement, Backpressure, NodeId, Resource, Statistics, Status, Timing};

use self::holds::Holds;
pub(crate) use self::holds::Until;
use tidewater_cluster::Lane;

type Labelled<M, const N: usize> = Family<[(&'static str, String); N], M>;

/// Finest around the 300 ms that the main job aims for.
const EPOCH_BUCKETS: [f64; 16] =
    [0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 1.0, 2.5, 10.0, 30.0];

/// The metrics that are updated as things happen.
pub(crate) struct Metrics {
    registry: Registry,
    pub(crate) traffic: Traffic,
    pub(crate) syncs: Syncs,
    pub(crate) holds: Holds,
    /// From a parsed batch to its acknowledgement.
    pub(crate) acknowledge: Histogram,
    pub(crate) parse: Histogram,
    /// How long an event waited for the control thread.
    pub(crate) control_delay: Histogram,
    pub(crate) generations: Counter,
    pub(crate) doubts: Counter,
    close_to_fed: Histogram,
    close_to_announcement: Histogram,
    iterations: Histogram,
    rows: Counter,
    rows_by_input: Labelled<Counter, 1>,
    requests: Labelled<Counter, 2>,
    reads: Labelled<Histogram, 1>,
}

/// Messages between nodes.
#[derive(Clone, Default)]
pub(crate) struct Traffic {
    lanes: [LaneTraffic; Lane::ALL.len()],
    pub(crate) disconnections: Counter,
    /// The peer that last sent a message which could not be decoded, and when.
    pub(crate) undecodable: Arc<Mutex<Option<(NodeId, Instant)>>>,
}

#[derive(Clone, Default)]
struct LaneTraffic {
    sent_messages: Counter,
    sent_bytes: Counter,
    received_bytes: Counter,
    dropped_messages: Counter,
}

/// How long a write and its sync took, for each of the disk's three writers.
pub(crate) struct Syncs {
    pub(crate) log: SyncTimer,
    pub(crate) urgent: SyncTimer,
    pub(crate) bulk: SyncTimer,
}

/// A histogram whose sum can be read back.
#[derive(Clone)]
pub(crate) struct SyncTimer {
    histogram: Histogram,
    micros: Counter,
}

/// The metrics that are read off the node when Prometheus asks.
#[derive(Debug)]
pub(crate) struct Readings {
    pub(crate) status: Status,
    pub(crate) next_node_id: u32,
    pub(crate) ledger: Statistics,
    pub(crate) saturated: Vec<Resource>,
    pub(crate) connected_peers: u64,
    pub(crate) room_bytes: u64,
    pub(crate) fragment_bytes: u64,
    pub(crate) quarantined_copies: u64,
    /// What the present generation's engine has sent.
    pub(crate) engine: tidewater_dataflow::Traffic,
}

impl Metrics {
    pub(crate) fn new() -> Metrics {
        let mut registry = Registry::with_prefix("tidewater");
        let mut histogram = |name: &str, help: &str, histogram: Histogram| {
            registry.register(name, help, histogram.clone());
            histogram
        };
        let sync_timer = || SyncTimer { histogram: timer(), micros: Counter::default() };
        let epochs = || Histogram::new(EPOCH_BUCKETS);
        let mut metrics = Metrics {
            acknowledge: histogram("acknowledge_seconds", "Time to make a batch durable", timer()),
            parse: histogram("parse_seconds", "Time to check and encode a batch", timer()),
            control_delay: histogram("control_delay_seconds", "Time an event was queued", timer()),
            close_to_fed: histogram(
                "epoch_feed_seconds",
                "From a close to its last input",
                epochs(),
            ),
            close_to_announcement: histogram(
                "epoch_latency_seconds",
                "From hearing of a close to announcing its epoch",
                epochs(),
            ),
            iterations: histogram(
                "epoch_iterations",
                "Loop iterations in an epoch",
                Histogram::new(exponential_buckets(1.0, 2.0, 11)),
            ),
            traffic: Traffic::default(),
            syncs: Syncs { log: sync_timer(), urgent: sync_timer(), bulk: sync_timer() },
            holds: Holds::default(),
            rows: Counter::default(),
            generations: Counter::default(),
            rows_by_input: Family::default(),
            requests: Family::default(),
            doubts: Counter::default(),
            reads: Family::new_with_constructor(timer),
            registry,
        };
        metrics.register_the_rest();
        metrics
    }

    fn register_the_rest(&mut self) {
        let Metrics { registry, syncs, traffic, holds, .. } = self;
        holds.register(registry);
        registry.register("acknowledged_rows", "Rows acknowledged here", self.rows.clone());
        registry.register(
            "input_rows",
            "Rows acknowledged here, by input",
            self.rows_by_input.clone(),
        );
        registry.register(
            "read_seconds",
            "Time to answer a look-up or begin a stream",
            self.reads.clone(),
        );
        registry.register("generations", "Generations joined", self.generations.clone());
        let help = "Bad ids skipped, and events applied though they may be deleted";
        registry.register("event_doubts", help, self.doubts.clone());
        registry.register("http_requests", "Replies to clients", self.requests.clone());
        registry.register(
            "peer_disconnections",
            "Lost connections",
            traffic.disconnections.clone(),
        );
        for (name, timer) in [("log", &syncs.log), ("batch", &syncs.urgent), ("bulk", &syncs.bulk)]
        {
            let help = format!("Time to write and sync a group of {name} data");
            registry.register(format!("{name}_sync_seconds"), help, timer.histogram.clone());
        }
        let mut by_lane = |name: &str, help: &str, pick: fn(&mut LaneTraffic) -> &mut Counter| {
            let family = Labelled::<Counter, 1>::default();
            for (lane, counters) in Lane::ALL.iter().zip(&mut traffic.lanes) {
                let label = [("lane", format!("{lane:?}").to_lowercase())];
                *pick(counters) = family.get_or_create(&label).clone();
            }
            registry.register(name, help, family);
        };
        by_lane("peer_sent_messages", "Messages sent to peers", |it| &mut it.sent_messages);
        by_lane("peer_sent_bytes", "Bytes sent to peers", |it| &mut it.sent_bytes);
        by_lane("peer_received_bytes", "Bytes from peers", |it| &mut it.received_bytes);
        by_lane("peer_dropped_messages", "Messages dropped", |it| &mut it.dropped_messages);
    }

    pub(crate) fn announced(&self, announcement: &Announcement, timing: &Timing) {
        let since_close = |at: Duration| at.saturating_sub(timing.closed_at).as_secs_f64();
        self.close_to_announcement.observe(since_close(timing.announced_at));
        if let Some(fed_at) = timing.fed_at {
            self.close_to_fed.observe(since_close(fed_at));
        }
        self.iterations.observe(announcement.iterations as f64);
    }

    pub(crate) fn acknowledged(&self, input: &str, rows: u64) {
        self.rows.inc_by(rows);
        self.rows_by_input.get_or_create(&[("input", input.to_owned())]).inc_by(rows);
    }

    pub(crate) fn answered_read(&self, route: &str, took: Duration) {
        self.reads.get_or_create(&[("route", route.to_owned())]).observe(took.as_secs_f64());
    }

    pub(crate) fn replied(&self, route: &str, status: u16) {
        let labels = [("route", route.to_owned()), ("status", status.to_string())];
        self.requests.get_or_create(&labels).inc();
    }

    /// Prometheus's text format. Each of the other `gauges` has its name and its help.
    pub(crate) fn render(
        &self,
        readings: Readings,
        (window, queued): (usize, usize),
        gauges: &[(&str, &str, u64)],
    ) -> String {
        let mut now = Registry::with_prefix("tidewater");
        let gauge = |bytes| ConstGauge::new(bytes as i64);
        now.register("admission_window_bytes", "Input that may be stored at once", gauge(window));
        now.register("admission_queue_bytes", "Input that waits to be stored", gauge(queued));
        gauges
            .iter()
            .for_each(|&(name, help, value)| now.register(name, help, gauge(value as usize)));
        let saturated = Labelled::<Gauge, 1>::default();
        for resource in Resource::ALL {
            let label = [("resource", resource.name().to_owned())];
            saturated.get_or_create(&label).set(readings.saturated.contains(&resource).into());
        }
        now.register("saturated", "1 if this resource is nearly always busy here", saturated);
        now.register_collector(Box::new(readings));
        let mut page = String::new();
        text::encode_registry(&mut page, &self.registry)
            .and_then(|()| text::encode_registry(&mut page, &now))
            .expect("a string takes any text");
        name_counters_in_full(&page)
    }
}

fn timer() -> Histogram {
    Histogram::new(exponential_buckets(0.000_125, 2.0, 16))
}

/// The library writes OpenMetrics, which leaves `_total` off a counter's `HELP` and `TYPE` lines.
/// Prometheus's own format, which every scraper and `promtool` read, differs only in wanting it.
fn name_counters_in_full(page: &str) -> String {
    let counters =
        page.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counters.fold(page.to_owned(), |page, name| {
        page.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

impl SyncTimer {
    pub(crate) fn observe(&self, seconds: f64) {
        self.histogram.observe(seconds);
        self.micros.inc_by((seconds * 1e6) as u64);
    }
}

impl Syncs {
    /// The time spent on writing fragments, in all.
    pub(crate) fn fragment_time(&self) -> Duration {
        Duration::from_micros(self.urgent.micros.get() + self.bulk.micros.get())
    }
}

impl Traffic {
    pub(crate) fn sent(&self, lane: Lane, bytes: usize) {
        self.lanes[lane as usize].sent_messages.inc();
        self.lanes[lane as usize].sent_bytes.inc_by(bytes as u64);
    }

    pub(crate) fn received(&self, lane: Lane, bytes: usize) {
        self.lanes[lane as usize].received_bytes.inc_by(bytes as u64);
    }

    pub(crate) fn dropped(&self, lane: Lane) {
        self.lanes[lane as usize].dropped_messages.inc();
    }

    pub(crate) fn disconnected(&self) {
        self.disconnections.inc();
    }
}

impl Collector for Readings {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let Readings { status, ledger, .. } = self;
        let announced = status.announced_epoch.map_or(0, |epoch| epoch.0 + 1);
        let checkpoint = status.checkpoint.as_ref();
        let up = status.nodes.iter().filter(|node| node.up).count();
        let is_short_of_memory = matches!(status.backpressure, Some(Backpressure::Memory(_)));
        let gauges = [
            (
                "serving",
                "1 if this node vouches for its answers",
                status.not_serving.is_none().into(),
            ),
            ("ready", "1 if it serves and its disk is whole", status.unready.is_none().into()),
            ("unreadable_blobs", "Blobs that the cluster cannot read", status.unreadable_blobs),
            ("refusing_input", "1 under backpressure", status.backpressure.is_some().into()),
            ("cannot_checkpoint", "1 if no checkpoint fits", status.cannot_checkpoint.into()),
            (
                "job_failed",
                "1 if a failure has halted the job",
                status.builds.failure.is_some().into(),
            ),
            ("short_of_memory", "1 if input is refused for memory", is_short_of_memory.into()),
            (
                "memory_budget_bytes",
                "The most memory that this node may take",
                status.memory.budget,
            ),
            ("memory_used_bytes", "Memory that this node takes", status.memory.used),
            ("memory_needed_bytes", "Memory forecast for the fewest nodes", status.memory.needed),
            ("memory_limit_bytes", "The forecast that gets input refused", status.memory.limit()),
            ("closed_epochs", "Epochs closed", status.open_epoch.0),
            ("announced_epochs", "Epochs announced", announced),
            ("checkpointed_epochs", "Epochs saved", checkpoint.map_or(0, |it| it.epoch.0 + 1)),
            (
                "checkpoint_bytes",
                "Size of the last checkpoint",
                checkpoint.map_or(0, |it| it.bytes),
            ),
            ("nodes", "Nodes in the cluster", status.nodes.len() as u64),
            ("nodes_up", "Nodes that the leader hears", up as u64),
            ("connected_peers", "Nodes that this one is connected to", self.connected_peers),
            ("backlog_bytes", "Records waiting for workers", status.backlog_bytes),
            ("retained_batch_bytes", "Input not yet checkpointed", status.retained_batch_bytes),
            ("disk_room_bytes", "Space left for fragments", self.room_bytes),
            ("fragment_bytes", "Fragments on this node's disk", self.fragment_bytes),
            ("quarantined_copies", "Logs given up and kept here", self.quarantined_copies),
            ("missing_fragments", "Fragments to rebuild, or to check", ledger.missing_fragments),
            ("scrub_age_seconds", "Since every fragment was checked", ledger.scrub_age.as_secs()),
            ("pending_bytes", "Input taken but not acknowledged", ledger.pending_bytes),
            ("producer_names", "Producers' names that are kept for good", ledger.producer_names),
            ("ledger_term", "The Raft term", ledger.term),
            ("ledger_applied_index", "The last Raft entry applied", ledger.applied),
            ("ledger_log_entries", "Raft entries since the snapshot", ledger.log_entries),
        ];
        for (name, help, value) in gauges {
            constant(&mut encoder, name, help, &ConstGauge::new(value as i64))?;
        }
        let engine = self.engine;
        let counters = [
            ("repaired_fragments", "Fragments rebuilt", ledger.repaired),
            ("progress_packets", "Progress sent in this generation", engine.progress_packets),
            ("progress_bytes", "Progress sent in this generation", engine.progress_bytes),
            ("record_packets", "Records sent in this generation", engine.data_packets),
            ("record_bytes", "Records sent in this generation", engine.data_bytes),
        ];
        counters.into_iter().try_for_each(|(name, help, value)| {
            constant(&mut encoder, name, help, &ConstCounter::new(value))
        })
    }
}

fn constant(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: &impl EncodeMetric,
) -> std::fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}
