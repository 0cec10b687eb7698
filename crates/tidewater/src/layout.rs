//! From a few flags to a whole configuration, for `init`, `up`, `grow`, `add-node` and local clusters.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidewater_server::{
    Address, ArchiveSettings, CONFIG_FORMAT, Config, EpochEvery, Ids, Keep, NodeAddresses, Timing,
    Zone, durable, random_bytes,
};

use crate::permit::Permit;

pub(crate) const DEFAULT_PORT: u16 = 7400;

/// The flags that shape a cluster.
#[derive(clap::Args, Default)]
pub(crate) struct Layout {
    /// Nodes on this machine. Node I serves HTTP on 127.0.0.1:PORT+I, without credentials
    #[arg(long, value_name = "N", conflicts_with = "hosts")]
    pub(crate) nodes: Option<u16>,
    /// One node on each HOST[:PORT][@ZONE], with TLS and tokens. Each also uses the next port up
    #[arg(long, value_name = "A,B,…", value_delimiter = ',')]
    pub(crate) hosts: Vec<String>,
    /// Deal the nodes in turn to so many zones, named z1, z2 and so on
    #[arg(long, value_name = "Z")]
    pub(crate) zones: Option<u16>,
    /// The first port [default: 7400]
    #[arg(long, value_name = "P")]
    pub(crate) port: Option<u16>,
    /// Workers in one replica, for good. With hundreds of hosts, each of several replicas takes one
    /// host for 8 workers [default: one for each core; or 4 a host, up to 512 and at least 1 a host;
    /// or 288 from 200 hosts with several replicas; or up to 124 on 24 to 128 hosts with three
    /// replicas, and 92 with more]
    #[arg(long, value_name = "W")]
    pub(crate) workers: Option<u32>,
    /// Copies of the computation that race on separate nodes [default: one in each zone; or 1, or 2
    /// from 16 hosts, or 4 on 92 to 128 hosts]
    #[arg(long, value_name = "R")]
    pub(crate) replicas: Option<u32>,
    /// Close epochs on a timer, or only on request [default: 1s]
    #[arg(long, value_name = "1s|manual")]
    pub(crate) epoch_every: Option<EpochEvery>,
    /// Whether ids are unsigned 64-bit numbers or strings, for good [default: the old cluster's, or numbers]
    #[arg(long)]
    pub(crate) ids: Option<IdType>,
    /// With --ids text: each id is KIND:VALUE with one of these kinds, for good
    #[arg(long, value_name = "A,B,…", value_delimiter = ',')]
    pub(crate) kinds: Vec<String>,
    /// For how long past epochs can be read [default: 1h]
    #[arg(long, value_name = "TIME")]
    pub(crate) keep: Option<Keep>,
    /// The most memory that one replica spends on that [default: 1GiB, or a tenth of its memory]
    #[arg(long, value_name = "SIZE")]
    pub(crate) keep_bytes: Option<bytesize::ByteSize>,
    /// Copy all input and announcements to file:///FOLDER or s3://BUCKET/PREFIX, with periodic backups
    #[arg(long, value_name = "URL")]
    pub(crate) archive: Option<String>,
    /// How far back the archive can be restored to [default: 8d]
    #[arg(long, value_name = "TIME", requires = "archive")]
    pub(crate) archive_keep: Option<Keep>,
    /// How often the archive gets a backup [default: 1h]
    #[arg(long, value_name = "TIME", requires = "archive")]
    pub(crate) backup_every: Option<Keep>,
    /// Tells this cluster's nodes and data from another's [default: random]
    #[arg(long)]
    pub(crate) name: Option<String>,
    /// With --hosts: no TLS and no tokens. Anyone on the network can read and change the data
    #[arg(long)]
    pub(crate) insecure: bool,
    #[arg(skip)]
    pub(crate) timing: Timing,
}

#[derive(clap::ValueEnum, Clone, Copy, PartialEq)]
pub(crate) enum IdType {
    Numbers,
    Text,
}

impl Layout {
    /// Gives a new cluster the ids of the one whose data it takes over.
    pub(crate) fn keep_ids(&mut self, old: &Ids) -> Result<()> {
        ensure!(!self.contradicts(old), "the cluster has its ids for good; drop --ids and --kinds");
        (self.ids, self.kinds) = ((!old.are_numbers()).then_some(IdType::Text), old.kinds().into());
        Ok(())
    }

    fn contradicts(&self, ids: &Ids) -> bool {
        self.ids.is_some_and(|it| (it == IdType::Numbers) != ids.are_numbers())
            || !self.kinds.is_empty() && self.kinds != ids.kinds()
    }

    /// Writes a configuration, and credentials if it needs them, into a folder that has none.
    pub(crate) fn create(&self, dir: &Path) -> Result<Config> {
        let nodes = self.addresses()?;
        let zones = BTreeSet::from_iter(nodes.iter().flat_map(|it| &it.zone)).len() as u32;
        let usual_replicas = tidewater_server::usual_replicas(self.hosts.len() as u32, zones);
        let (count, replicas) = (nodes.len() as u32, self.replicas.unwrap_or(usual_replicas));
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as u32;
        let usual_workers = match self.hosts.is_empty() {
            true => cores.div_ceil(count.max(1)) * (count / replicas.max(1)).max(1),
            false => tidewater_server::usual_workers(count, replicas),
        };
        let is_text = self.ids == Some(IdType::Text);
        ensure!(is_text || self.kinds.is_empty(), "--kinds needs --ids text");
        let mut config = Config {
            format: CONFIG_FORMAT,
            has_default_timer: self.epoch_every.is_none(),
            name: self.name.clone().unwrap_or_else(|| hex::encode(random_bytes::<8>())),
            workers: self.workers.unwrap_or(usual_workers),
            replicas,
            epoch_every: self.epoch_every.unwrap_or(EpochEvery::SECOND),
            ids: if is_text { Ids::Text { kinds: self.kinds.clone() } } else { Ids::Numbers },
            keep: self.keep,
            keep_bytes: self.keep_bytes.map(|it| it.0),
            insecure: self.insecure,
            tokens: None,
            initial_nodes: None,
            initial_replicas: None,
            committed: None,
            timing: self.timing,
            archive: self.archive_settings()?,
            nodes,
            dir: dir.to_owned(),
        };
        config.check()?;
        let path = config.path();
        ensure!(!path.exists(), "{} already exists; choose another folder", path.display());
        durable::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let is_secure = !self.hosts.is_empty() && !self.insecure;
        if is_secure {
            clear_unused_secrets(&config)?;
        }
        Permit::issue(&config)?;
        if is_secure {
            tidewater_server::secure(&mut config)?;
        }
        config.save()?;
        config.zone_warning().into_iter().for_each(|it| eprintln!("warning: {it}"));
        Ok(config)
    }

    /// The folder's configuration, which must agree with the flags. If it has none, one is written.
    pub(crate) fn open_or_create(&self, dir: &Path) -> Result<Config> {
        let path = dir.join("cluster.toml");
        let config = if path.exists() { Config::load(&path)? } else { self.create(dir)? };
        if let Some(flag) = self.conflict_with(&config) {
            bail!("{flag} differs from {}; drop the flag, or use a new folder", path.display());
        }
        Ok(config)
    }

    /// Each node, with its zone.
    pub(crate) fn addresses(&self) -> Result<Vec<NodeAddresses>> {
        let hosts = self.hosts.iter().map(|it| split_zone(it)).collect::<Result<Vec<_>>>()?;
        let (hosts, mut zones): (Vec<_>, Vec<_>) = hosts.into_iter().unzip();
        let mut nodes = self.on_hosts(&hosts)?;
        if let Some(count) = self.zones {
            ensure!(
                zones.iter().all(Option::is_none),
                "give either --zones or HOST@ZONE, not both"
            );
            zones = deal_zones(count, nodes.len())?.map(Some).collect();
        }
        nodes.iter_mut().zip(zones).for_each(|(node, zone)| node.zone = zone);
        Ok(nodes)
    }

    fn on_hosts(&self, hosts: &[&str]) -> Result<Vec<NodeAddresses>> {
        let first = self.port.unwrap_or(DEFAULT_PORT);
        let node = |host: &str, base: u16, http: usize, peer: usize| {
            let address = |offset| {
                let port = u16::try_from(usize::from(base) + offset).ok().filter(|_| base > 0);
                let port = port.context("ports run from 1 to 65535; choose another --port")?;
                anyhow::Ok(Address { host: host.to_owned(), port })
            };
            Ok(NodeAddresses {
                http: address(http)?,
                peer: address(peer)?,
                zone: None,
                removed: false,
            })
        };
        if hosts.is_empty() {
            let count = usize::from(self.nodes.unwrap_or(3));
            return (0..count).map(|id| node("127.0.0.1", first, id, count + id)).collect();
        }
        let on_host = |(id, &host): (usize, &&str)| {
            if let Ok(Address { host, port }) = host.parse() {
                return node(&host, port, 0, 1);
            }
            let name = host.trim_matches(['[', ']']);
            let is_name = !name.is_empty() && !name.contains([':', '/', ' ']);
            let is_ipv6 = name.parse::<std::net::Ipv6Addr>().is_ok();
            ensure!(is_name || is_ipv6, "`{host}` in --hosts is neither HOST nor HOST:PORT");
            let earlier = hosts[..id].iter().filter(|&&other| other == host).count();
            node(name, first, 2 * earlier, 2 * earlier + 1)
        };
        hosts.iter().enumerate().map(on_host).collect()
    }

    fn archive_settings(&self) -> Result<Option<ArchiveSettings>> {
        let url = self.archive.as_ref().map(|url| url.parse().map_err(|why: String| anyhow!(why)));
        Ok(url
            .transpose()?
            .map(|url| ArchiveSettings::new(url, self.archive_keep, self.backup_every)))
    }

    /// The first flag that was given and that an existing configuration contradicts.
    fn conflict_with(&self, config: &Config) -> Option<&'static str> {
        let count = config.nodes.len();
        let has_other_zone = |(host, node): (&String, &NodeAddresses)| {
            !split_zone(host).is_ok_and(|(_, zone)| zone.is_none() || zone == node.zone)
        };
        let flags = [
            ("--nodes", self.nodes.is_some_and(|it| usize::from(it) != count)),
            ("--hosts", !self.hosts.is_empty() && self.hosts.len() != count),
            ("--zones", self.zones.is_some_and(|it| usize::from(it) != config.zones().len())),
            ("a zone in --hosts", self.hosts.iter().zip(&config.nodes).any(has_other_zone)),
            ("--port", self.port.is_some_and(|it| it != config.nodes[0].http.port)),
            ("--workers", self.workers.is_some_and(|it| it != config.workers)),
            ("--replicas", self.replicas.is_some_and(|it| it != config.replicas)),
            ("--epoch-every", self.epoch_every.is_some_and(|it| it != config.epoch_every)),
            ("--ids or --kinds", self.contradicts(&config.ids)),
            ("--keep", self.keep.is_some_and(|it| it != config.keep.unwrap_or_default())),
            ("--keep-bytes", self.keep_bytes.is_some_and(|it| Some(it.0) != config.keep_bytes)),
            (
                "--archive",
                self.archive.is_some()
                    && self.archive_settings().ok() != Some(config.archive.clone()),
            ),
            ("--name", self.name.as_ref().is_some_and(|it| *it != config.name)),
        ];
        flags.into_iter().find_map(|(flag, differs)| differs.then_some(flag))
    }
}

/// Parts `NODE@ZONE`, in which the zone may be left out.
pub(crate) fn split_zone(text: &str) -> Result<(&str, Option<Zone>)> {
    let Some((node, zone)) = text.split_once('@') else { return Ok((text, None)) };
    Ok((node, Some(zone.parse().map_err(|why: String| anyhow!(why))?)))
}

/// The zones of so many `nodes`, which are dealt in turn to `count` of them.
pub(crate) fn deal_zones(count: u16, nodes: usize) -> Result<impl Iterator<Item = Zone>> {
    ensure!(
        (1..=nodes).contains(&count.into()),
        "--zones must be 1 to {nodes}, the number of nodes"
    );
    let name = |zone| format!("z{zone}").parse().expect("that is a zone's name");
    Ok((1..=count).cycle().take(nodes).map(name))
}

/// Deletes the secrets of a command that was killed before it wrote `cluster.toml`. Its permit, which is
/// written first, shows that they are its own. Any others are refused.
fn clear_unused_secrets(config: &Config) -> Result<()> {
    let secrets = ["ca.key", "read.token", "write.token", "admin.token"];
    for path in secrets.map(|name| config.dir.join(name)).iter().filter(|it| it.exists()) {
        let shown = path.display();
        ensure!(Permit::read(config).is_unspent(), "{shown} already exists; choose another folder");
        fs::remove_file(path).with_context(|| format!("cannot delete {shown}"))?;
    }
    Ok(())
}
