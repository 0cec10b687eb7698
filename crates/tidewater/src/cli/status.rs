//! `status`: the cluster's state in words.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use futures_util::{StreamExt, stream};
use serde::Deserialize;

use crate::Target;
use crate::client::Client;
use crate::load::Mark;
use crate::timing::{FIRST_CONTACT_TIMEOUT, WAIT_FOR_MAJORITY};

const NODES_AT_ONCE: usize = 64;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    target: Target,
    /// Print the node's reply as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Summary {
    cluster: String,
    job: String,
    build: String,
    fenced_epoch: Option<u64>,
    fence_reason: Option<String>,
    upgrade_undone: Option<String>,
    rollout: Option<super::handover::Rollout>,
    open_epoch: u64,
    announced_epoch: Option<u64>,
    epoch_every_ms: Option<u64>,
    leader: Option<u32>,
    nodes: Vec<Node>,
    /// A node of the release before, which may answer during an upgrade, gives none.
    #[serde(default)]
    zones: Vec<Zone>,
    holding_back: Option<Blocker>,
    node: u32,
    not_ready: Option<String>,
    refusing_input: Option<String>,
    holding_input: Option<String>,
    bottlenecks: Vec<Bottleneck>,
    warning: Option<String>,
    resizing: Option<String>,
    checkpoint: Option<Checkpoint>,
    memory: Memory,
}

#[derive(Deserialize)]
struct Bottleneck {
    description: String,
}

#[derive(Deserialize)]
struct Memory {
    budget_bytes: u64,
    used_bytes: u64,
    needed_bytes: u64,
    limit_bytes: u64,
}

#[derive(Deserialize)]
struct Node {
    id: u32,
    address: String,
    state: String,
    role: String,
    replica: Option<u32>,
    workers: u32,
}

#[derive(Deserialize)]
struct Zone {
    name: String,
    nodes: Vec<u32>,
    if_lost: String,
}

#[derive(Deserialize)]
struct Blocker {
    epoch: u64,
    reason: String,
}

#[derive(Deserialize)]
struct Checkpoint {
    epoch: u64,
    bytes: u64,
}

impl Status {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        client.clone().with_stall_timeout(FIRST_CONTACT_TIMEOUT).get("/healthz").await?;
        let client = client.with_stall_timeout(WAIT_FOR_MAJORITY);
        if self.json {
            let reply: serde_json::Value = client.get_json("/v1/status").await?;
            return Ok(writeln!(io::stdout(), "{reply}")?);
        }
        let (mut summary, mut others) = self.ask_all(&client).await?;
        let began = Instant::now();
        while summary.is_starting(&others) && began.elapsed() < WAIT_FOR_MAJORITY {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
            (summary, others) = self.ask_all(&client).await?;
        }
        // A token may be allowed the status and no bookmarks.
        let loads =
            Mark::all(&client.with_stall_timeout(FIRST_CONTACT_TIMEOUT)).await.unwrap_or_default();
        Ok(summary.print(&others, &loads, &mut io::stdout().lock())?)
    }

    /// What one node says, and what the others do.
    async fn ask_all(&self, client: &Client) -> Result<(Summary, Vec<Summary>)> {
        let summary: Summary = client.get_json("/v1/status").await?;
        let others = summary.nodes.iter().filter(|it| it.state == "up" && it.id != summary.node);
        let others =
            stream::iter(Vec::from_iter(others.map(|it| self.ask(&it.address, &summary.cluster))));
        // A node knows only its own disk. Those that this machine cannot reach are left out.
        let others = others.buffer_unordered(NODES_AT_ONCE).filter_map(std::future::ready);
        let mut others: Vec<Summary> =
            others.take_until(tokio::time::sleep(FIRST_CONTACT_TIMEOUT)).collect().await;
        others.sort_by_key(|it| it.node);
        Ok((summary, others))
    }

    async fn ask(&self, address: &str, cluster: &str) -> Option<Summary> {
        let node = Target { to: vec![address.to_owned()], ..self.target.clone() }.client().ok()?;
        node.get_json("/v1/status").await.ok().filter(|it: &Summary| it.cluster == cluster)
    }
}

impl Summary {
    /// Whether the cluster is new, and has a node that is not ready yet.
    fn is_starting(&self, others: &[Summary]) -> bool {
        self.open_epoch == 0
            && (self.nodes.iter().any(|node| node.state != "up")
                || others.iter().chain([self]).any(|it| it.unreadiness().is_some()))
    }

    /// Why this node is not ready, unless that is only that input is refused.
    fn unreadiness(&self) -> Option<&String> {
        self.not_ready.as_ref().filter(|_| self.not_ready != self.refusing_input)
    }

    fn print(&self, others: &[Summary], loads: &[Mark], out: &mut impl Write) -> io::Result<()> {
        let Summary { cluster, job, open_epoch, nodes, .. } = self;
        let up = nodes.iter().filter(|node| node.state == "up").count();
        writeln!(out, "Cluster {cluster} runs `{job}`, with {up} of {} nodes up.", nodes.len())?;
        match self.epoch_every_ms {
            Some(ms) => writeln!(out, "Epoch {open_epoch} is open; one closes every {ms} ms.")?,
            None => writeln!(out, "Epoch {open_epoch} is open until a client closes it.")?,
        }
        match self.announced_epoch {
            Some(epoch) => writeln!(out, "Epochs up to {epoch} are final.")?,
            None => writeln!(out, "No epoch is final yet.")?,
        }
        match &self.holding_back {
            Some(Blocker { epoch, reason }) => {
                writeln!(out, "Epoch {epoch} is not final: {reason}")?
            }
            None => writeln!(out, "Nothing is held back.")?,
        }
        for mark @ Mark { path, .. } in loads {
            if mark.is_move() {
                writeln!(
                    out,
                    "A Kafka connector's move is unfinished ({path}), so removed links still count, \
                     and epochs are announced as loading. docs/kafka.md has the steps that are left."
                )?;
                continue;
            }
            writeln!(
                out,
                "A load is unfinished ({path}), so epochs are announced as loading. If it has \
                 stopped, run it again, or run `load --abandon`."
            )?;
        }
        self.print_build(out)?;
        if let Some(why) = &self.refusing_input {
            writeln!(out, "Input is being refused: {why}")?;
        }
        if let Some(what) = &self.holding_input {
            writeln!(out, "On node {}, {what}.", self.node)?;
        }
        for Bottleneck { description } in &self.bottlenecks {
            writeln!(out, "At present {description}.")?;
        }
        self.print_warnings(others, out)?;
        if let Some(step) = &self.resizing {
            writeln!(out, "The set of nodes is changing: {step}.")?;
        }
        if let Some(Checkpoint { epoch, bytes }) = self.checkpoint {
            writeln!(
                out,
                "The last checkpoint is of epoch {epoch} ({:.1} MB).",
                bytes as f64 / 1e6
            )?;
        }
        self.print_memory(out)?;
        self.print_zones(out)?;
        self.print_nodes(out)
    }

    fn print_warnings(&self, others: &[Summary], out: &mut impl Write) -> io::Result<()> {
        let all = || std::iter::once(self).chain(others);
        for summary @ Summary { node, .. } in all() {
            if let Some(why) = summary.unreadiness() {
                writeln!(out, "Node {node} is not ready: {why}.")?;
            }
        }
        let warnings = all().flat_map(|it| &it.warning).flat_map(|it| it.split(". Also, "));
        let mut said = BTreeSet::new();
        warnings.filter(|&it| said.insert(it)).try_for_each(|it| writeln!(out, "Warning: {it}."))
    }

    fn print_build(&self, out: &mut impl Write) -> io::Result<()> {
        writeln!(out, "The job's build is {}.", self.build)?;
        if let Some((epoch, why)) = self.fenced_epoch.zip(self.fence_reason.as_ref())
            && self.holding_back.as_ref().is_none_or(|blocker| blocker.reason != *why)
        {
            writeln!(out, "It will not compute epoch {epoch} or later: {why}")?;
        }
        self.rollout.iter().try_for_each(|rollout| writeln!(out, "{rollout}"))?;
        self.upgrade_undone.iter().try_for_each(|why| writeln!(out, "An upgrade was undone: {why}"))
    }

    fn print_memory(&self, out: &mut impl Write) -> io::Result<()> {
        let Memory { budget_bytes, used_bytes, needed_bytes, limit_bytes } = self.memory;
        let [budget, used, needed, limit] =
            [budget_bytes, used_bytes, needed_bytes, limit_bytes].map(ByteSize);
        write!(out, "Node {} takes {used} of its {budget} of memory.", self.node)?;
        if needed_bytes > 0 {
            write!(out, " After failures it could need {needed}; input stops at {limit}.")?;
        }
        writeln!(out)
    }

    fn print_zones(&self, out: &mut impl Write) -> io::Result<()> {
        for Zone { name, if_lost, .. } in &self.zones {
            let outcome = match &if_lost[..] {
                "carries_on" => "would survive, and another replica would carry on",
                "pauses" => "would survive, after a pause in which workers move",
                _ => "would STOP, since no majority would be left",
            };
            writeln!(out, "Without zone {name} the cluster {outcome}.")?;
        }
        Ok(())
    }

    /// A node's zone, or the heading, with the gap that follows. Nothing if there are no zones.
    fn zone_cell(&self, node: Option<u32>) -> String {
        let widths = self.zones.iter().map(|it| it.name.chars().count().max(4));
        let zone_of = |node| self.zones.iter().find(|it| it.nodes.contains(&node));
        let text = node.map_or("ZONE", |node| zone_of(node).map_or("-", |it| &it.name));
        widths.max().map_or(String::new(), |width| format!("{text:width$}  "))
    }

    fn print_nodes(&self, out: &mut impl Write) -> io::Result<()> {
        let width = self.nodes.iter().map(|node| node.address.len()).fold(7, usize::max);
        writeln!(
            out,
            "\nNODE  {:width$}  {}STATE  REPLICA  WORKERS",
            "ADDRESS",
            self.zone_cell(None)
        )?;
        for Node { id, address, state, role, replica, workers } in &self.nodes {
            let replica = replica.map_or("-".into(), |replica| replica.to_string());
            let zone = self.zone_cell(Some(*id));
            let mut note = if role == "member" { String::new() } else { format!("  {role}") };
            note += if self.leader == Some(*id) { "  leads the ledger" } else { "" };
            writeln!(
                out,
                "{id:>4}  {address:width$}  {zone}{state:5}  {replica:>7}  {workers:>7}{note}"
            )?;
        }
        Ok(())
    }
}
