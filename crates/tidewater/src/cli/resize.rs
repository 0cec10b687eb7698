//! `add-node` and `remove-node`: change a running cluster's size.
//!
//! The cluster is asked first and `cluster.toml` is changed after, so a command that is cut short
//! can be run again. It is changed only under a lock, and as it is then: a command may wait for
//! hours, while others or the operator edit the file.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewater_server::{Committed, Config, NodeAddresses, Zone};

use super::program::program;
use crate::Target;
use crate::client::{Client, Error};
use crate::layout::Layout;
use crate::timing::{RESIZE_POLL, WAIT_FOR_NEWS_OF_MEMBERS};

const ADVICE_ON_REMOVING: &str = "Leave the nodes that are going running. Each stops by itself when it \
                                  is no longer needed; then delete its service, and keep its \
                                  folder until every remaining node is ready.";

#[derive(clap::Args)]
pub struct AddNode {
    #[command(flatten)]
    resizing: Resizing,
    /// One new node on each. It also uses the next port up
    #[arg(value_name = "HOST[:PORT][@ZONE]", required = true)]
    hosts: Vec<String>,
    /// Put each in whichever of the cluster's Z zones has the fewest nodes
    #[arg(long, value_name = "Z")]
    zones: Option<usize>,
}

#[derive(clap::Args)]
pub struct RemoveNode {
    #[command(flatten)]
    resizing: Resizing,
    /// The nodes to remove, dead or alive. Naming one that is still being added calls that off
    #[arg(value_name = "ID", required = true)]
    ids: Vec<u32>,
}

#[derive(clap::Args)]
struct Resizing {
    /// The folder that `init` wrote, with cluster.toml and any credentials
    dir: PathBuf,
    /// Return once the change has begun. It finishes by itself; run the command again to wait
    #[arg(long)]
    no_wait: bool,
    /// Print JSON lines
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Begun {
    committed: Committed,
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<Node>,
    next_node_id: usize,
    resizing: Option<String>,
}

#[derive(Deserialize)]
struct Node {
    id: u32,
}

impl AddNode {
    pub(super) async fn run(self) -> Result<()> {
        // The new nodes' ids are their places in the file.
        let lock = lock(&self.resizing.dir)?;
        let (mut config, client) = self.resizing.open()?;
        config.initial_nodes = Some(config.initial_nodes());
        let nodes = (Layout { hosts: self.hosts, ..Layout::default() }).addresses()?;
        // A cluster that gives no status may still take the change, and refuses an id that is used up.
        match client.get_json("/v1/status").await {
            Err(Error::Unavailable { .. }) => {}
            status => list_used_up_ids(&mut config, &status?, &nodes[0]),
        }
        let (listed, mut ids) = (config.nodes.len(), Vec::new());
        for mut node in nodes {
            let known = config.nodes.iter().position(|it| it.http == node.http && !it.removed);
            node.zone = zone_of_new_node(&config, &node, known, self.zones)?;
            ids.push(known.unwrap_or_else(|| {
                config.nodes.push(node);
                config.nodes.len() - 1
            }));
        }
        config.check()?;
        ensure!(
            config.tokens.is_some() || config.insecure || config.is_loopback(),
            "this cluster has no TLS or tokens, so it can only grow on this machine"
        );
        let secured = (listed..config.nodes.len()).filter(|_| config.tokens.is_some());
        let keys = secured.map(|id| tidewater_server::certify(&config, id));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let describe = |&id: &usize| json!({ "id": id, "address": config.nodes[id].http });
        let add = Vec::from_iter(ids.iter().map(describe));
        let mut request = json!({ "add": add });
        let in_zone =
            |&id: &usize| Some(json!({ "id": id, "zone": config.nodes[id].zone.as_ref()? }));
        if let Some(zones) = ids.iter().map(in_zone).collect::<Option<serde_json::Value>>() {
            request["zones"] = zones;
        }
        config.committed = Some(change_patiently(&client, &request).await?);
        keys.into_iter().try_for_each(|key| key.save(&config))?;
        config.save()?;
        drop(lock);
        config.zone_warning().into_iter().for_each(|it| eprintln!("warning: {it}"));
        self.resizing.tell(&json!({ "adding": ids }), &instructions(&config, &ids));
        let added = Vec::from_iter(ids.iter().map(|&id| id as u32));
        self.resizing.see_through(&client, &added, &[]).await
    }
}

/// The zone of a `node` that may be `known` from an earlier run of the command. `count` is its `--zones`.
fn zone_of_new_node(
    config: &Config,
    node: &NodeAddresses,
    known: Option<usize>,
    count: Option<usize>,
) -> Result<Option<Zone>> {
    let (zones, address, program) = (config.zones(), &node.http, program());
    if zones.is_empty() {
        let has_none = node.zone.is_none() && count.is_none();
        ensure!(has_none, "the cluster has no zones yet; run `{program} set-zones` first");
        return Ok(None);
    }
    ensure!(node.zone.is_none() || count.is_none(), "give either --zones or HOST@ZONE, not both");
    let has = zones.len();
    ensure!(count.is_none_or(|it| it == has), "--zones must be {has}, as many as the cluster has");
    if let Some(id) = known {
        let is_same = node.zone.is_none() || node.zone == config.nodes[id].zone;
        ensure!(is_same, "{address} is node {id}, in another zone; `{program} set-zones` moves it");
        return Ok(config.nodes[id].zone.clone());
    }
    let smallest = count.and(zones.iter().min_by_key(|it| it.1)).map(|it| (*it.0).clone());
    let names = Vec::from_iter(zones.keys().map(ToString::to_string)).join(", ");
    let zone = node.zone.clone().or(smallest);
    zone.map(Some).with_context(|| format!("the cluster has zones ({names}); add {address}@ZONE"))
}

/// Lists, as removed, the nodes that have come and gone without the file's hearing of it, as when an
/// `add-node` is cut short and then called off. Their addresses are forgotten, and any will do.
fn list_used_up_ids(config: &mut Config, status: &Status, stand_in: &NodeAddresses) {
    let has_left = |&id: &usize| status.nodes.iter().all(|node| node.id as usize != id);
    let used_up = (config.nodes.len()..status.next_node_id).take_while(has_left);
    config.nodes.extend(used_up.map(|_| NodeAddresses { removed: true, ..stand_in.clone() }));
}

/// Asks for a change, and returns an entry of the ledger's log that is no earlier than it.
pub(super) async fn change(client: &Client, change: &serde_json::Value) -> Result<Committed> {
    Ok(serde_json::from_slice::<Begun>(&client.post("/v1/nodes", change).await?)?.committed)
}

/// A change can be refused while a member is down, and the node that is asked may have yet to hear
/// that one has just come up. So a refusal is believed only the second time.
async fn change_patiently(client: &Client, request: &serde_json::Value) -> Result<Committed> {
    match change(client, request).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Rejected(it)) if it.status == 409) =>
        {
            tokio::time::sleep(WAIT_FOR_NEWS_OF_MEMBERS).await;
            change(client, request).await
        }
        outcome => outcome,
    }
}

fn instructions(config: &Config, ids: &[usize]) -> String {
    let path = config.path().display().to_string();
    let mut text = format!("Copy the new {path} to each new machine. Then run:\n");
    for id in ids {
        let (host, program) = (&config.nodes[*id].http.host, program());
        text += &format!("  on {host}: {program} node --config {path} --id {id} --data PATH\n");
    }
    if config.tokens.is_some() {
        text += "New node I also needs ca.pem, node-I.pem and node-I.key.\n";
    }
    text + "When the change is over, run this command again if it has not waited for that."
}

impl RemoveNode {
    pub(super) async fn run(self) -> Result<()> {
        let lock = lock(&self.resizing.dir)?;
        let (config, client) = self.resizing.open()?;
        if !self.resizing.no_wait {
            let (path, advice) =
                (config.path(), "no node was removed; use a folder that can be written");
            tidewater_server::durable::write(&path, &std::fs::read_to_string(&path)?)
                .context(advice)?;
        }
        drop(lock);
        change_patiently(&client, &json!({ "remove": self.ids })).await?;
        self.resizing.see_through(&client, &[], &self.ids).await
    }
}

/// Waits until no other command is changing `cluster.toml`, and keeps them out until dropped.
/// The file is replaced at each change, so it is its folder that is locked.
pub(super) fn lock(dir: &Path) -> Result<File> {
    let locked = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    locked.with_context(|| format!("cannot lock {}, which `init` writes", dir.display()))
}

impl Resizing {
    fn open(&self) -> Result<(Config, Client)> {
        let config = Config::load(&self.dir.join("cluster.toml"))?;
        let client = Target::admin_of_all(&config)?;
        Ok((config, client))
    }

    fn tell(&self, json: &serde_json::Value, words: &str) {
        if self.json { println!("{json}") } else { println!("{words}") }
    }

    /// Follows a change that has begun to its end, and then records that in `cluster.toml`.
    async fn see_through(&self, client: &Client, added: &[u32], removed: &[u32]) -> Result<()> {
        if !removed.is_empty() {
            self.tell(&json!({ "removing": removed }), ADVICE_ON_REMOVING);
        }
        if self.no_wait {
            return Ok(());
        }
        let is_done = |nodes: &[u32]| {
            added.iter().all(|id| nodes.contains(id))
                && !removed.iter().any(|id| nodes.contains(id))
        };
        self.wait(client, is_done).await?;
        let _lock = lock(&self.dir)?;
        let committed = change(client, &json!({})).await?;
        let mut config = Config::load(&self.dir.join("cluster.toml"))?;
        config.committed = Some(committed);
        // Not sooner: until now, `up` had to start them.
        for (id, node) in (0..).zip(&mut config.nodes) {
            node.removed |= removed.contains(&id);
        }
        config.save()?;
        let warning = config.zone_warning().filter(|_| !removed.is_empty());
        warning.into_iter().for_each(|it| eprintln!("warning: {it}"));
        if !self.json {
            println!(
                "Copy {} to every machine now. No node needs a restart.",
                config.path().display()
            );
        }
        Ok(())
    }

    /// Reports each step until there is no change under way and the nodes are as `is_done` wants.
    async fn wait(&self, client: &Client, is_done: impl Fn(&[u32]) -> bool) -> Result<()> {
        let mut last_step = None;
        loop {
            let Status { nodes, resizing, .. } = client.get_json("/v1/status").await?;
            let nodes: Vec<u32> = nodes.iter().map(|node| node.id).collect();
            match resizing {
                None if is_done(&nodes) => {
                    let words = format!("Done: the cluster has {} nodes.", nodes.len());
                    self.tell(&json!({ "done": true, "nodes": nodes }), &words);
                    return Ok(());
                }
                Some(step) if last_step.as_ref() != Some(&step) => {
                    self.tell(&json!({ "resizing": step }), &format!("… {step}"));
                    last_step = Some(step);
                }
                _ => {}
            }
            tokio::time::sleep(RESIZE_POLL).await;
        }
    }
}
