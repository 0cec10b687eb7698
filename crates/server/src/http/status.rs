//! The node's state: for people, for Prometheus and for probes.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Serialize;
use sha2::{Digest, Sha256};
use tidewater_cluster::ledger::{Role, Statistics};
use tidewater_cluster::{self as cluster, NodeId, Unready};
use utoipa::ToSchema;

use super::announcements::keyed_chain;
use super::api::Api;
use super::builds::Builds;
use super::caller::{Caller, may_read};
use super::oldest_epoch::oldest_epoch;
use crate::archive::ArchiveReport;
use crate::metrics::Readings;
use crate::problem::Problem;
use crate::rows::Ids;
use crate::timings::UNDECODABLE_WARNING;

const CANNOT_CHECKPOINT: &str = "no checkpoint fits on the disks, so they are filling and a recovery \
                                 takes ever longer; bring back or remove any dead nodes, or free some space";
const TOO_MUCH_UNSAVED: &str = "checkpoints are failing or are too slow for the input, so input \
                                may be refused; send less, or bring back any dead nodes";
const WITHHELD: &str = "only a token that may read is told why";

/// The cluster, as one node sees it.
#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    /// The cluster's id.
    cluster: String,
    /// The same for a cluster and all that are salvaged or restored from it.
    lineage: Option<String>,
    job: String,
    /// What the cluster's ids are, unless they are numbers.
    #[serde(skip_serializing_if = "Ids::are_numbers")]
    ids: Ids,
    #[serde(flatten)]
    builds: Builds,
    /// The node that answered.
    node: u32,
    /// The epoch that takes batches. All before it are closed.
    open_epoch: u64,
    /// The first epoch for new input, while earlier ones that a salvage has reopened are not all closed again.
    #[serde(skip_serializing_if = "Option::is_none")]
    reopened_until: Option<u64>,
    /// The latest announced epoch; null before the first.
    announced_epoch: Option<u64>,
    /// That epoch's chain, for `after` in `/v1/announcements`.
    announced_chain: Option<String>,
    /// The oldest epoch that can be looked up, as of the last second; null before the first.
    oldest_epoch: Option<u64>,
    /// Null if clients close the epochs.
    epoch_every_ms: Option<u64>,
    /// The workers of one replica.
    workers: u32,
    /// How many replicas are to run.
    replicas: u32,
    /// The node that orders the ledger.
    leader: Option<u32>,
    /// The newest of `generations`.
    generation: Option<u64>,
    /// One for each replica that is running.
    generations: Vec<Generation>,
    nodes: Vec<Node>,
    /// Empty unless the nodes have zones.
    zones: Vec<Zone>,
    /// The lowest id that no node has ever had.
    next_node_id: u32,
    /// What a change of nodes is doing, if one is under way.
    resizing: Option<String>,
    /// Null when every closed epoch is announced.
    holding_back: Option<Blocker>,
    /// Why this node counts as failed, if it does: what `/readyz` would say.
    not_ready: Option<String>,
    /// How many blobs the cluster is known to be unable to read. Above 0, data may be lost.
    unreadable_blobs: u64,
    /// Why input is being refused, if it is.
    refusing_input: Option<String>,
    /// What batches wait for on this node, if any do.
    holding_input: Option<String>,
    /// The resources that are nearly always busy on some node, and so limit the cluster.
    bottlenecks: Vec<Bottleneck>,
    /// Whatever needs an operator, though the cluster carries on for now.
    warning: Option<String>,
    checkpoint: Option<Checkpoint>,
    /// The epoch whose checkpoint is being saved.
    checkpointing: Option<u64>,
    /// Null unless `cluster.toml` names an archive.
    archive: Option<ArchiveReport>,
    /// Records that wait for this node's workers.
    backlog_bytes: u64,
    /// Input that no checkpoint covers yet.
    retained_batch_bytes: u64,
    /// How many producers with lasting names have ever sent a batch. Sessions do not count.
    producer_names: u64,
    memory: Memory,
}

/// The memory of the node that answered.
#[derive(Serialize, ToSchema)]
struct Memory {
    /// The most that its process may take.
    budget_bytes: u64,
    used_bytes: u64,
    /// What it would take on the fewest nodes, with all acknowledged input computed. This is 0 if it
    /// holds too few workers to tell.
    needed_bytes: u64,
    /// Input is refused while any node's `needed_bytes` is above this.
    limit_bytes: u64,
}

/// One arrangement of a replica's workers on nodes.
#[derive(Serialize, ToSchema)]
struct Generation {
    generation: u64,
    replica: u32,
    nodes: Vec<u32>,
    first_epoch: u64,
    /// Why it was started.
    reason: String,
}

#[derive(Serialize, ToSchema)]
struct Node {
    id: u32,
    /// Where clients reach it.
    address: String,
    /// `up` or `down`.
    state: &'static str,
    /// `member`, `joining` or `leaving`.
    role: &'static str,
    replica: Option<u32>,
    workers: u32,
}

/// Nodes that may fail together.
#[derive(Serialize, ToSchema)]
struct Zone {
    name: String,
    nodes: Vec<u32>,
    /// What the cluster would do if it lost this zone now: `carries_on`, `pauses` while workers move, or `stops`.
    if_lost: &'static str,
}

/// What the oldest unfinished epoch is waiting for.
#[derive(Serialize, ToSchema)]
struct Blocker {
    epoch: u64,
    reason: String,
    nodes: Vec<u32>,
}

/// A resource that has been nearly always busy, for several seconds, on some nodes.
#[derive(Serialize, ToSchema)]
struct Bottleneck {
    /// `network`, `disk` or `cpu`.
    resource: &'static str,
    /// On how many nodes.
    count: u32,
    /// The first 16 of them.
    nodes: Vec<u32>,
    /// The same in words.
    description: String,
}

/// The latest durable checkpoint.
#[derive(Serialize, ToSchema)]
struct Checkpoint {
    epoch: u64,
    bytes: u64,
}

/// Read the cluster's state
#[utoipa::path(
    get, path = "/v1/status", operation_id = "get_status",
    responses(
        (status = 200, body = Status),
        (status = 503, description = "This node cannot vouch for its answer",
         body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn status(
    State(api): State<Arc<Api>>,
    caller: Option<Extension<Arc<Caller>>>,
) -> Result<Json<Status>, Problem> {
    let status = read_status(&api, may_read(caller.as_deref()));
    let Some(warning) = undecodable(&api) else { return status.await.map(Json) };
    let also = |other| format!("{warning}. Also, {other}");
    match status.await {
        Ok(mut status) => {
            status.warning = Some(status.warning.take().map_or(warning.clone(), also));
            Ok(Json(status))
        }
        Err(problem) => Err(Problem::unavailable(also(problem.detail))),
    }
}

fn undecodable(api: &Api) -> Option<String> {
    let (peer, at) = (*api.metrics.traffic.undecodable.lock())?;
    (at.elapsed() < UNDECODABLE_WARNING).then(|| {
        format!(
            "node {} cannot decode what node {} sends, so their builds cannot run side by side; \
             run one build on every node",
            api.node.0, peer.0
        )
    })
}

async fn read_status(api: &Api, may_read: bool) -> Result<Status, Problem> {
    let refreshed = api.gateway.refresh().await;
    // Before the open epoch is read, or a close in between could hide that it was a reopened one.
    let resending = api.gateway.events.read(|node| node.ledger().state().resending()).await;
    let Readings { mut status, next_node_id, ledger, room_bytes, .. } =
        api.gateway.events.readings().await.ok_or_else(Problem::stopping)?;
    if !may_read {
        withhold_data(api, &mut status);
    }
    let Some(doubt) = status.not_serving else {
        refreshed?;
        let mut status = describe(api, status, next_node_id, ledger.producer_names);
        if let Some(latest) = status.announced_epoch {
            let oldest = oldest_epoch(api, tidewater_progress::Epoch(latest)).await;
            let alike_since = api.job.answers_alike_since;
            let first =
                api.gateway.events.read(move |it| it.ledger().state().first_answered(alike_since));
            status.oldest_epoch = Some(oldest.max(first.await.ok_or_else(Problem::stopping)?).0);
        }
        status.reopened_until = resending.flatten().map(|it| it.end.0);
        status.archive = archive_report(api).await;
        let of_clocks = api.gateway.events.read(|node| node.ledger().state().clock_warning()).await;
        let warnings = status
            .warning
            .take()
            .into_iter()
            .chain(of_clocks.flatten())
            .chain(disk_warning(api.node, room_bytes, &ledger))
            .chain(status.archive.as_ref().and_then(ArchiveReport::warning));
        status.warning = warnings.reduce(|first, second| format!("{first}. Also, {second}"));
        return Ok(status);
    };
    if let Some(why) = unreadable(&status) {
        return Err(Problem::unavailable(format!("{why} (also, {doubt})")));
    }
    let blocker = status.holding_back.map(|it| format!(" (epoch {}: {})", it.epoch.0, it.reason));
    Err(Problem::unavailable(format!("{doubt}{}", blocker.unwrap_or_default())))
}

/// Takes out what could tell of an account. A job's panic may quote its rows.
fn withhold_data(api: &Api, status: &mut cluster::Status) {
    status.announced_chain = status.announced_chain.and_then(|it| keyed_chain(api, it));
    status.builds.rejection.iter_mut().for_each(|why| *why = WITHHELD.to_owned());
    let Some(failure) = &mut status.builds.failure else { return };
    let in_full = failure.to_string();
    failure.message = WITHHELD.to_owned();
    let blocker = status.holding_back.as_mut().map(|it| &mut it.reason);
    for text in status.builds.waiting_for.iter_mut().chain(blocker) {
        *text = text.replace(&in_full, &failure.to_string());
    }
}

/// A successor inherits the secret by which keys are placed, and that must not be revealed.
fn lineage(api: &Api) -> Option<String> {
    let secret = api.gateway.view.borrow().health.secret?;
    Some(hex::encode(&Sha256::digest(format!("lineage {secret}"))[..8]))
}

async fn archive_report(api: &Api) -> Option<ArchiveReport> {
    let settings = api.config.archive.clone()?;
    api.gateway.events.read(move |node| ArchiveReport::of(node.ledger().state(), &settings)).await
}

fn unreadable(status: &cluster::Status) -> Option<String> {
    (status.unreadable_blobs > 0).then(|| Unready::Unreadable.to_string())
}

fn warning(status: &cluster::Status) -> Option<String> {
    let quarantine = |node| {
        format!(
            "node {node} has given up a log that may hold the last copy of some data; read the \
             `reason` under quarantine/ in its folder, and see \"A quarantined copy\" in the runbook"
        )
    };
    let mut warnings: Vec<String> = status.quarantined.iter().map(quarantine).collect();
    warnings.extend(status.cannot_checkpoint.then(|| CANNOT_CHECKPOINT.to_owned()));
    warnings.extend(status.has_too_much_unsaved.then(|| TOO_MUCH_UNSAVED.to_owned()));
    (!warnings.is_empty()).then(|| warnings.join(". Also, "))
}

/// What this node's disk, which has so much `room`, cannot do or soon will not.
fn disk_warning(node: NodeId, room: u64, ledger: &Statistics) -> Option<String> {
    let Statistics { kept_from_input, room_for_a_bare_majority, .. } = *ledger;
    let [has, kept, needed] =
        [room, kept_from_input, room_for_a_bare_majority].map(|bytes| bytes.div_ceil(1 << 20));
    if room == 0 {
        Some(format!("node {node}'s disk is full, so it stores no input; free some space there"))
    } else if room < room_for_a_bare_majority {
        Some(format!(
            "node {node}'s disk has {has} MiB of room, and would need {needed} for a checkpoint if \
             only a bare majority were up, so input could stop then; grow it"
        ))
    } else {
        (room / 2 < kept_from_input).then(|| {
            format!(
                "node {node}'s disk has {has} MiB of room, and takes no input once that is down to \
                 the {kept} that it keeps for a checkpoint; close epochs sooner, or grow it"
            )
        })
    }
}

fn describe(api: &Api, status: cluster::Status, next_node_id: u32, producer_names: u64) -> Status {
    let warning = warning(&status);
    let refusing_input = unreadable(&status).or(status.backpressure.map(|why| why.to_string()));
    let ids = |nodes: Vec<NodeId>| nodes.into_iter().map(|node| node.0).collect();
    let generation = |it: cluster::GenerationStatus| Generation {
        generation: it.generation.0,
        replica: it.replica,
        nodes: ids(it.nodes),
        first_epoch: it.first_epoch.0,
        reason: it.reason,
    };
    let node = |it: cluster::NodeStatus| Node {
        id: it.node.0,
        // An address in the file may have been edited since the node was added.
        address: (api.config.nodes.get(it.node.index()).map(|node| node.http.to_string()))
            .or(it.address)
            .unwrap_or_default(),
        role: match it.role {
            Role::Member => "member",
            Role::Joining => "joining",
            Role::Leaving => "leaving",
        },
        state: if it.up { "up" } else { "down" },
        replica: it.replica,
        workers: it.workers,
    };
    let zone = |it: cluster::ZoneStatus| Zone {
        name: it.name,
        nodes: ids(it.nodes),
        if_lost: match it.if_lost {
            cluster::IfLost::CarriesOn => "carries_on",
            cluster::IfLost::Pauses => "pauses",
            cluster::IfLost::Stops => "stops",
        },
    };
    let blocker = |it: cluster::Blocker| Blocker {
        epoch: it.epoch.0,
        reason: it.reason,
        nodes: ids(it.nodes),
    };
    let bottleneck = |it: cluster::Bottleneck| Bottleneck {
        resource: it.resource.name(),
        description: it.to_string(),
        count: it.count,
        nodes: ids(it.nodes),
    };
    Status {
        cluster: api.cluster(),
        lineage: lineage(api),
        job: api.job.name.clone(),
        ids: api.config.ids.clone(),
        builds: Builds::from(&status),
        node: api.node.0,
        open_epoch: status.open_epoch.0,
        reopened_until: None,
        announced_epoch: status.announced_epoch.map(|epoch| epoch.0),
        announced_chain: status.announced_chain.map(|chain| chain.to_string()),
        oldest_epoch: None,
        epoch_every_ms: api.config.epoch_every.0.map(|period| period.as_millis() as u64),
        workers: api.config.workers,
        leader: status.leader.map(|node| node.0),
        generation: status.generations.iter().map(|it| it.generation.0).max(),
        generations: status.generations.into_iter().map(generation).collect(),
        nodes: status.nodes.into_iter().map(node).collect(),
        zones: status.zones.into_iter().map(zone).collect(),
        replicas: status.replicas,
        next_node_id,
        producer_names,
        resizing: status.resizing,
        holding_back: status.holding_back.map(blocker),
        not_ready: status.unready.map(|why| why.to_string()),
        unreadable_blobs: status.unreadable_blobs,
        refusing_input,
        holding_input: api.metrics.holds.describe(),
        bottlenecks: status.bottlenecks.into_iter().map(bottleneck).collect(),
        warning,
        checkpoint: status.checkpoint.map(|it| Checkpoint { epoch: it.epoch.0, bytes: it.bytes }),
        checkpointing: status.checkpointing.map(|epoch| epoch.0),
        archive: None,
        backlog_bytes: status.backlog_bytes,
        retained_batch_bytes: status.retained_batch_bytes,
        memory: Memory {
            budget_bytes: status.memory.budget,
            used_bytes: status.memory.used,
            needed_bytes: status.memory.needed,
            limit_bytes: status.memory.limit(),
        },
    }
}

/// Read this node's Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String)))]
pub(super) async fn metrics(State(api): State<Arc<Api>>) -> Result<impl IntoResponse, Problem> {
    api.gateway.events.patrol().await;
    let readings = api.gateway.events.readings().await.ok_or_else(Problem::stopping)?;
    let content_type = [(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")];
    let measure = api.job.gauges.clone().filter(|_| readings.status.leader == Some(api.node));
    let mut gauges = api.gauges.scrape(measure, &api.gateway);
    gauges.extend(archive_report(&api).await.unwrap_or_default().gauges());
    let admission = api.gateway.admission.window_and_queue();
    Ok((content_type, api.metrics.render(readings, admission, &gauges)))
}

/// Check that the process is alive
#[utoipa::path(get, path = "/healthz", responses((status = 200, body = String)))]
pub(super) async fn healthz() -> &'static str {
    "alive\n"
}

/// Check that this node vouches for its answers
///
/// For clients and load balancers.
#[utoipa::path(
    get, path = "/servingz",
    responses(
        (status = 200, body = String),
        (status = 503, body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn servingz(State(api): State<Arc<Api>>) -> Result<&'static str, Problem> {
    let health = api.gateway.view.borrow().health;
    match health.doubt {
        Some(doubt) => Err(Problem::unavailable(doubt.to_string())),
        None if health.stands_aside => Err(tidewater_cluster::Failure::OtherBuild.into()),
        None => Ok("serving\n"),
    }
}

/// Check that this node serves, and that its log and fragments are whole
///
/// For operators: wait for this on every node before taking one down or replacing its disk.
#[utoipa::path(
    get, path = "/readyz",
    responses(
        (status = 200, body = String),
        (status = 503, body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn readyz(State(api): State<Arc<Api>>) -> Result<&'static str, Problem> {
    // It needs no token, so its callers get one look at the disk at a time, even if they hang up.
    let turn = api.readiness_turn.clone().lock_owned().await;
    let look = tokio::spawn(async move {
        let _turn = turn;
        api.gateway.events.patrol().await;
        api.gateway.events.readings().await
    });
    let status = look.await.ok().flatten().ok_or_else(Problem::stopping)?.status;
    status.unready.map_or(Ok("ready\n"), |why| Err(Problem::unavailable(why.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_warned_of_before_it_stops_input() {
        let (kept_from_input, room_for_a_bare_majority) = (40 << 20, 60 << 20);
        let ledger = Statistics { kept_from_input, room_for_a_bare_majority, ..Default::default() };
        let with = |mebibytes: u64| disk_warning(NodeId(1), mebibytes << 20, &ledger);
        assert!(with(0).unwrap().starts_with("node 1's disk is full"));
        assert!(with(59).unwrap().contains("would need 60"));
        assert!(with(79).unwrap().contains("close epochs sooner"));
        assert_eq!(with(80), None);
    }
}
