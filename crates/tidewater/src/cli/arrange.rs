//! `set-zones` and `set-replicas`: change how a running cluster arranges the nodes that it has.
//!
//! As with a [resize](super::resize), the cluster is asked first and `cluster.toml` is changed after, so a
//! command that is cut short can be run again.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_server::{Address, Config};

use super::program::program;
use super::resize::{change, lock};
use crate::Target;
use crate::layout::{deal_zones, split_zone};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").args(["nodes", "zones"]).required(true))]
pub struct SetZones {
    #[command(flatten)]
    cluster: Cluster,
    /// Each NODE is an id, a HOST or a HOST:PORT. The first time, every node must be named
    #[arg(value_name = "NODE@ZONE", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Deal the nodes in turn to so many zones, named z1, z2 and so on
    #[arg(long, value_name = "Z")]
    zones: Option<u16>,
}

#[derive(clap::Args)]
pub struct SetReplicas {
    #[command(flatten)]
    cluster: Cluster,
    /// How many copies of the computation are to race on separate nodes
    #[arg(value_name = "R")]
    replicas: u32,
}

#[derive(clap::Args)]
struct Cluster {
    /// The folder that `init` wrote, with cluster.toml and any credentials
    dir: PathBuf,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
}

impl SetZones {
    pub(super) async fn run(self) -> Result<()> {
        let config = self.cluster.rearrange(|config| self.edit(config)).await?;
        config.zone_warning().into_iter().for_each(|it| eprintln!("warning: {it}"));
        let zones = config.zones().len();
        if (config.replicas as usize) < zones && !self.cluster.json {
            let (program, dir) = (program(), self.cluster.dir.display());
            println!("For a replica in each zone, run: {program} set-replicas {dir} {zones}");
        }
        Ok(())
    }

    fn edit(&self, config: &mut Config) -> Result<serde_json::Value> {
        let ids = Vec::from_iter((0..config.nodes.len()).filter(|&id| !config.nodes[id].removed));
        let mut named = Vec::new();
        if let Some(count) = self.zones {
            named.extend(ids.iter().copied().zip(deal_zones(count, ids.len())?));
        }
        for text in &self.nodes {
            let (node, Some(zone)) = split_zone(text)? else { bail!("`{text}` is not NODE@ZONE") };
            let is_meant = |&id: &usize| is_named(node, id, &config.nodes[id].http);
            let meant = Vec::from_iter(ids.iter().copied().filter(is_meant));
            ensure!(!meant.is_empty(), "{} lists no node `{node}`", config.path().display());
            named.extend(meant.into_iter().map(|id| (id, zone.clone())));
        }
        named.iter().for_each(|(id, zone)| config.nodes[*id].zone = Some(zone.clone()));
        if let Some((id, _)) =
            named.iter().find(|it| config.nodes[it.0].zone.as_ref() != Some(&it.1))
        {
            bail!("node {id} is given two zones");
        }
        let describe = |&id: &usize| json!({ "id": id, "zone": config.nodes[id].zone });
        Ok(json!({ "zones": Vec::from_iter(ids.iter().map(describe)) }))
    }
}

/// Whether `name` is a node's id, its host or its whole address.
fn is_named(name: &str, id: usize, address: &Address) -> bool {
    name.parse() == Ok(id)
        || name.trim_matches(['[', ']']) == address.host
        || name.parse().as_ref() == Ok(address)
}

impl SetReplicas {
    pub(super) async fn run(self) -> Result<()> {
        let edit = |config: &mut Config| {
            config.initial_replicas.get_or_insert(config.replicas);
            config.replicas = self.replicas;
            Ok(json!({ "replicas": self.replicas }))
        };
        self.cluster.rearrange(edit).await.map(drop)
    }
}

impl Cluster {
    /// `edit` changes the configuration, and returns the request that does the same to the cluster.
    async fn rearrange(
        &self,
        edit: impl FnOnce(&mut Config) -> Result<serde_json::Value>,
    ) -> Result<Config> {
        let _lock = lock(&self.dir)?;
        let mut config = Config::load(&self.dir.join("cluster.toml"))?;
        let mut request = edit(&mut config)?;
        config.check()?;
        let client = Target::admin_of_all(&config)?;
        // With this count, an attempt that a node reads late cannot undo a later command.
        let now = client.post("/v1/nodes", &json!({})).await?;
        if let Some(count) =
            serde_json::from_slice::<serde_json::Value>(&now)?["rearrangements"].as_u64()
        {
            request["rearrangements"] = count.into();
        }
        change(&client, &request).await?;
        config.save().context("the cluster has taken the change; run this again to record it")?;
        if self.json {
            println!("{}", json!({ "zones": config.zones(), "replicas": config.replicas }));
        } else {
            println!("The cluster has taken the change, and moves its workers once that is cheap.");
            println!("Copy {} to every machine. No node needs a restart.", config.path().display());
        }
        Ok(config)
    }
}
