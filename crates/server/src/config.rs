//! `cluster.toml`: what every node of a cluster must agree on, and where each one listens.

mod address;
mod archive;
mod committed;
mod epoch_every;
mod inherited;
mod keep;
mod store_url;
mod timing;
mod tokens;
mod zone;

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::address::Address;
pub use self::archive::ArchiveSettings;
pub use self::committed::Committed;
pub use self::epoch_every::EpochEvery;
pub use self::inherited::Inherited;
pub use self::keep::Keep;
pub use self::store_url::StoreUrl;
pub use self::timing::{Time, Timing};
pub(crate) use self::tokens::Role;
pub use self::tokens::TokenHashes;
pub use self::zone::Zone;
use crate::durable;
use crate::rows::Ids;

/// The version of `cluster.toml` that this build reads and writes.
pub const CONFIG_FORMAT: u32 = 2;
pub(crate) const MAX_NODES: usize = tidewater_ledger::MAX_NODES as usize;
const MAX_WORKERS: u32 = 16_384;
/// A line of `cluster.toml`, and so of every copy. It is a comment, since earlier releases refuse a new key.
const DEFAULT_TIMER_NOTE: &str =
    "# The timer is a default, and gives way to the old cluster's in a restore or salvage.";

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Always [`CONFIG_FORMAT`].
    pub format: u32,
    /// Tells this cluster's nodes and data folders from those of any other.
    pub name: String,
    /// The workers of one replica. Fixed for the cluster's life.
    pub workers: u32,
    /// How many copies of the computation race each other, on disjoint sets of nodes.
    pub replicas: u32,
    /// When epochs close.
    pub epoch_every: EpochEvery,
    /// What its ids are. Fixed for the cluster's life.
    #[serde(default, skip_serializing_if = "Ids::are_numbers")]
    pub ids: Ids,
    /// For how long past epochs can be read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep: Option<Keep>,
    /// The most memory that one replica spends on that, in bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_bytes: Option<u64>,
    /// Allows listening beyond loopback without TLS and tokens.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,
    /// If present, every connection uses TLS and every client needs one of these tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tokens: Option<TokenHashes>,
    /// How many nodes the cluster was formed with, once others have been added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_nodes: Option<u32>,
    /// How many replicas it was formed with, once that number has changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_replicas: Option<u32>,
    /// Where the ledger's log had come to when the nodes last changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed: Option<Committed>,
    /// The timings that differ from the defaults.
    #[serde(default, skip_serializing_if = "Timing::is_default")]
    pub timing: Timing,
    /// Where input and announcements are copied to, if anywhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveSettings>,
    /// The nodes, by id.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeAddresses>,
    /// The folder that the file is in, beside its certificates.
    #[serde(skip)]
    pub dir: PathBuf,
    /// Whether `init` was given no `--epoch-every`.
    #[serde(skip)]
    pub has_default_timer: bool,
}

/// Where one node is reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddresses {
    /// For clients.
    pub http: Address,
    /// For the other nodes.
    pub peer: Address,
    /// Its zone. The cluster takes this only for a node that has none yet: `set-zones` changes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Zone>,
    /// Whether it has been removed. It stays in the list, since its place there is its id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
}

impl Config {
    /// Reads and checks a configuration. Any error fits on one line.
    pub fn load(path: &Path) -> Result<Config> {
        let shown = path.display();
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read {shown}, which `init` writes"))?;
        let mut config = Config::parse(&text).with_context(|| format!("{shown} is not valid"))?;
        config.dir = path.parent().unwrap_or(Path::new(".")).to_owned();
        Ok(config)
    }

    fn parse(text: &str) -> Result<Config> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let one_line = |error: toml::de::Error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
            let line = before.matches('\n').count() + 1;
            anyhow!("line {line}: {}", error.message().trim().replace('\n', "; "))
        };
        let Versioned { format } = toml::from_str(text).map_err(one_line)?;
        ensure!(
            format == CONFIG_FORMAT,
            "it has format {format} and this build reads {CONFIG_FORMAT}; run the build that wrote it"
        );
        let mut config: Config = toml::from_str(text).map_err(one_line)?;
        config.has_default_timer = text.contains(DEFAULT_TIMER_NOTE);
        config.check()?;
        Ok(config)
    }

    /// Checks the rules that the types do not carry.
    pub fn check(&self) -> Result<()> {
        let nodes = self.nodes.len();
        ensure!((1..=64).contains(&self.name.len()), "`name` must have 1 to 64 characters");
        ensure!((1..=MAX_NODES).contains(&nodes), "a cluster has 1 to {MAX_NODES} nodes");
        ensure!((1..=MAX_WORKERS).contains(&self.workers), "`workers` must be 1 to {MAX_WORKERS}");
        ensure!(
            (1..=nodes).contains(&(self.replicas as usize)),
            "`replicas` must be 1 to {nodes}, since each needs a node of its own"
        );
        self.ids.check()?;
        let mut seen = HashSet::new();
        ensure!(
            (1..=nodes).contains(&(self.initial_nodes() as usize)),
            "`initial_nodes` must be 1 to {nodes}"
        );
        for address in
            self.nodes.iter().filter(|node| !node.removed).flat_map(|node| [&node.http, &node.peer])
        {
            ensure!(seen.insert(address), "{address} is used twice; give each its own port");
        }
        let mut zoneless =
            (0..).zip(&self.nodes).filter(|(_, it)| !it.removed && it.zone.is_none());
        if let Some((id, node)) = zoneless.next().filter(|_| !self.zones().is_empty()) {
            bail!(
                "node {id}, at {}, has no zone though others have; give every node one",
                node.http
            );
        }
        self.archive.iter().try_for_each(ArchiveSettings::check)?;
        self.timing.check()
    }

    /// How many nodes the cluster was formed with.
    pub fn initial_nodes(&self) -> u32 {
        self.initial_nodes.unwrap_or(self.nodes.len() as u32)
    }

    /// How many nodes each zone has.
    pub fn zones(&self) -> BTreeMap<&Zone, usize> {
        let mut sizes = BTreeMap::new();
        let zones = self.nodes.iter().filter(|it| !it.removed).flat_map(|it| &it.zone);
        zones.for_each(|zone| *sizes.entry(zone).or_default() += 1);
        sizes
    }

    /// Says so if the cluster could not do without some zone.
    pub fn zone_warning(&self) -> Option<String> {
        let zones = self.zones();
        let nodes: usize = zones.values().sum();
        let (zone, size) = zones.into_iter().find(|&(_, size)| 2 * size >= nodes)?;
        Some(format!(
            "zone {zone} holds {size} of the {nodes} nodes, so the cluster stops while it is lost; use \
             three zones or more, each with under half of the nodes"
        ))
    }

    /// Where [`Config::save`] writes.
    pub fn path(&self) -> PathBuf {
        self.dir.join("cluster.toml")
    }

    /// Writes `cluster.toml`, whole or not at all.
    pub fn save(&self) -> Result<()> {
        let head = "# Give every node this same file. Edit only addresses, tokens, timings and the archive.\n";
        let note = if self.has_default_timer { &format!("{DEFAULT_TIMER_NOTE}\n") } else { "" };
        durable::write(&self.path(), &format!("{head}{note}{}", toml::to_string(self)?))
    }

    /// What a cluster that is made from this one inherits.
    pub fn inherited(&self) -> Inherited {
        let Config { epoch_every, keep, keep_bytes, .. } = *self;
        Inherited { epoch_every: Some(epoch_every), keep, keep_bytes }
    }

    /// This configuration, with the `old` cluster's settings in place of those that nobody has chosen.
    pub fn inheriting(&self, old: Inherited) -> Result<Config> {
        let is_chosen = self.epoch_every != EpochEvery::SECOND || !self.has_default_timer;
        let epoch_every = is_chosen.then_some(self.epoch_every).or(old.epoch_every).context(
            "the old cluster has left no record of when its epochs closed; make the new one again in a \
             new folder, with the old `--epoch-every` and any `--keep` and `--keep-bytes`",
        )?;
        let (keep, keep_bytes) = (self.keep.or(old.keep), self.keep_bytes.or(old.keep_bytes));
        Ok(Config { epoch_every, keep, keep_bytes, has_default_timer: false, ..self.clone() })
    }

    /// Whether no node can be reached from another machine.
    pub fn is_loopback(&self) -> bool {
        self.nodes.iter().all(|node| node.http.is_loopback() && node.peer.is_loopback())
    }

    /// How many nodes run on the same machine as `node`, itself included.
    pub(crate) fn neighbours(&self, node: &NodeAddresses) -> usize {
        let same_machine = |other: &&NodeAddresses| {
            other.peer.host == node.peer.host || other.peer.is_loopback() && node.peer.is_loopback()
        };
        self.nodes.iter().filter(|it| !it.removed).filter(same_machine).count().max(1)
    }

    /// A hash of everything that must match on all nodes, for the cluster's life.
    pub(crate) fn fingerprint(&self, job: &str) -> u64 {
        let Config { name, workers, .. } = self;
        let replicas = self.initial_replicas.unwrap_or(self.replicas);
        let job = self.ids.describe(job);
        let hash = Sha256::digest(format!(
            "{name:?} {job:?} {workers} {replicas} {}",
            self.initial_nodes()
        ));
        u64::from_le_bytes(hash[..8].try_into().expect("a SHA-256 hash has 32 bytes"))
    }

    /// A hash of everything that two nodes must agree on to connect. Whoever leads then has a
    /// majority's settings. It adds those that may change, and so that no data folder records.
    pub(crate) fn peer_fingerprint(&self, job: &str) -> u64 {
        let period = self.epoch_every.0.map_or(0, |period| period.as_nanos() as u64);
        self.fingerprint(job) ^ period
    }
}

/// Lets serde keep a type as the text that `FromStr` and `Display` agree on.
macro_rules! kept_as_text {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(value: $name) -> String {
                value.to_string()
            }
        }
    )*};
}
kept_as_text!(Address, Committed, EpochEvery, StoreUrl, Time, Zone);

#[cfg(test)]
impl Config {
    /// A cluster with manual epochs, on ports that were free a moment ago. A process takes them in
    /// turn, so no two of its nodes get the same, even before they listen.
    pub(crate) fn for_tests(nodes: usize, dir: &Path) -> Config {
        use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
        static NEXT: std::sync::LazyLock<AtomicU32> =
            std::sync::LazyLock::new(|| u32::from(fastrand::u16(..)).into());
        let free = || {
            // Below the ports that the system hands out, or one could be taken before it is used.
            let mut ports =
                std::iter::repeat_with(|| 16_384 + (NEXT.fetch_add(1, Relaxed) % 13_616) as u16);
            let port = ports.find(|&port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok());
            Address { host: "127.0.0.1".into(), port: port.unwrap() }
        };
        Config {
            has_default_timer: false,
            format: CONFIG_FORMAT,
            name: "test".into(),
            workers: 4,
            replicas: 1,
            epoch_every: EpochEvery(None),
            insecure: false,
            tokens: None,
            initial_nodes: None,
            initial_replicas: None,
            committed: None,
            ids: Ids::Numbers,
            keep: None,
            keep_bytes: None,
            timing: Timing::default(),
            archive: None,
            nodes: (0..nodes)
                .map(|_| NodeAddresses { http: free(), peer: free(), zone: None, removed: false })
                .collect(),
            dir: dir.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = "format = 2\nname = 'a'\nworkers = 4\nreplicas = 1\nepoch_every = '1s'\n\
                        [[node]]\nhttp = '[::1]:1'\npeer = 'localhost:2'\n";

    #[test]
    fn no_two_nodes_of_the_tests_get_the_same_port() {
        let nodes = [(); 2].map(|()| Config::for_tests(150, Path::new("")).nodes).concat();
        let ports = nodes.iter().flat_map(|node| [node.http.port, node.peer.port]);
        assert_eq!(std::collections::BTreeSet::from_iter(ports).len(), 600);
    }

    #[test]
    fn a_configuration_survives_being_written_and_read() {
        let config = Config::parse(GOOD).unwrap();
        let again = Config::parse(&toml::to_string(&config).unwrap()).unwrap();
        assert_eq!(again.nodes[0].http, Address { host: "::1".into(), port: 1 });
        assert_eq!(again.fingerprint("job"), config.fingerprint("job"));
        assert!(again.is_loopback());
    }

    #[test]
    fn timings_override_only_the_defaults_that_they_name() {
        let text = GOOD.replace("[[node]]", "[timing]\nlatency_target = '2s'\n[[node]]");
        let config =
            Config::parse(&toml::to_string(&Config::parse(&text).unwrap()).unwrap()).unwrap();
        let mut settings = tidewater_cluster::Config::new(tidewater_cluster::NodeId(0), 1, 1);
        config.timing.apply_to(&mut settings);
        assert_eq!(
            [settings.latency_target, settings.failure_timeout].map(|it| it.as_millis()),
            [2000, 2500]
        );
    }

    #[test]
    fn a_mistake_is_explained_on_one_line() {
        for (from, to, expected) in [
            ("format = 2", "format = 3\nnovelty = 1", "it has format 3"),
            ("'1s'", "'soon'", "line 5: `soon` is neither"),
            ("workers = 4", "workers = 0", "`workers` must be"),
            ("workers", "wrokers", "line 3: unknown field `wrokers`"),
            ("replicas = 1", "replicas = 2", "`replicas` must be 1 to 1"),
            ("localhost:2", "[::1]:1", "[::1]:1 is used twice"),
            ("[[node]]", "[timing]\nlatency_target = '300'\n[[node]]", "is not a time from"),
            ("[[node]]", "[timing]\nelection_timeout = '3s'\n[[node]]", "must be at least 6s"),
            ("localhost:2", "localhost", "is not HOST:PORT"),
            ("peer =", "zone = 'a b'\npeer =", "is no zone's name"),
            (
                "[[node]]",
                "[[node]]\nhttp = 'a:1'\npeer = 'a:2'\nzone = 'z'\n[[node]]",
                "has no zone",
            ),
        ] {
            let error = Config::parse(&GOOD.replace(from, to)).unwrap_err().to_string();
            assert!(error.contains(expected) && !error.contains('\n'), "{error}");
        }
    }
}
