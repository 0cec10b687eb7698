//! Adding and removing nodes, and changing their zones or the number of replicas.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_cluster::ledger::{Ledger, MAX_NODES, Rearrange, Resize};
use tidewater_cluster::{NodeId, Reply};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::api::Api;
use crate::problem::Problem;
use crate::timings::LOOK_FOR_MEMBERS_EVERY;
use crate::{Address, Committed, Zone};

/// Nodes to add and to remove, and how to arrange them.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Change {
    #[serde(default)]
    add: Vec<NewNode>,
    /// Ids. The nodes may be dead.
    #[serde(default)]
    remove: Vec<u32>,
    /// The zones of these nodes from now on. They may be among those that are added.
    #[serde(default)]
    zones: Vec<NodeInZone>,
    /// How many replicas are to run from now on.
    replicas: Option<u32>,
    /// What an empty change gave before the first attempt. Any later change of zones or replicas then calls this off.
    rearrangements: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NodeInZone {
    id: u32,
    /// 1 to 64 letters, digits, `-`, `_` or `.`.
    #[schema(value_type = String)]
    zone: Zone,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewNode {
    /// Its place in `cluster.toml`.
    id: u32,
    /// Where clients will reach it.
    #[schema(value_type = String)]
    address: Address,
}

/// The change is saved, and will run by itself. `/v1/status` shows how far it has come.
#[derive(Serialize, ToSchema)]
pub(super) struct Begun {
    begun: bool,
    /// For the key of the same name in `cluster.toml`. An empty change asks for just this.
    #[schema(value_type = String)]
    committed: Committed,
    /// How often zones or replicas have been changed. Null until an upgrade from format 19 has finished.
    rearrangements: Option<u64>,
}

/// Add, remove or arrange nodes
///
/// Safe to repeat. The commands `add-node`, `remove-node`, `set-zones` and `set-replicas` call this, and
/// also keep `cluster.toml` and the certificates in step.
#[utoipa::path(
    post, path = "/v1/nodes", operation_id = "change_nodes", request_body = Change,
    responses(
        (status = 200, body = Begun),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn change(
    State(api): State<Arc<Api>>,
    body: Bytes,
) -> Result<Json<Begun>, Problem> {
    let Change { add, remove, zones, replicas, rearrangements } = serde_json::from_slice(&body)
        .map_err(|error| Problem::bad_request(format!("this is not a change of nodes: {error}")))?;
    let is_too_long = add.iter().any(|node| node.address.host.len() > 255);
    if add.len().max(remove.len()).max(zones.len()) > MAX_NODES as usize || is_too_long {
        return Err(Problem::bad_request("there are too many nodes, or a host name is too long"));
    }
    let resize = Resize {
        add: add.iter().map(|node| (NodeId(node.id), node.address.to_string())).collect(),
        remove: remove.into_iter().map(NodeId).collect(),
    };
    // The zones of new nodes can be taken only after the nodes. So all else that could be refused comes first,
    // and one request does not both change the nodes and depend on their number.
    if replicas.is_some() && resize != Resize::default() {
        return Err(Problem::bad_request("change `replicas` and the nodes in separate requests"));
    }
    let zones = zones.into_iter().map(|it| (NodeId(it.id), it.zone.to_string()));
    let (of_new, zones): (Vec<_>, _) =
        zones.partition(|it| resize.add.iter().any(|new| new.0 == it.0));
    if !zones.is_empty() || !of_new.is_empty() || replicas.is_some() {
        rearrange(&api, Rearrange { zones, replicas }, rearrangements).await?;
    }
    if !resize.add.is_empty() {
        call_roll(&api, &resize.remove).await?;
    }
    let known = match api.gateway.request(move |node, now| node.resize(resize, now)).await? {
        Reply::Resizing(known) => known,
        other => unreachable!("a change of nodes was answered with {other:?}"),
    };
    if !of_new.is_empty() {
        rearrange(&api, Rearrange { zones: of_new, replicas: None }, None).await?;
    }
    let count = api.gateway.events.read(|node| node.ledger().state().rearrangements());
    let rearrangements = count.await.ok_or_else(Problem::stopping)?;
    Ok(Json(Begun { begun: true, committed: Committed(known), rearrangements }))
}

async fn rearrange(api: &Api, change: Rearrange, count: Option<u64>) -> Result<(), Problem> {
    if count.is_none() {
        api.gateway.refresh().await?;
    }
    let answer = api.gateway.events.request(move |node, now| node.rearrange(change, count, now));
    match answer.await.ok_or_else(Problem::stopping)? {
        Err(tidewater_cluster::Failure::Ledger(tidewater_ledger::Failure::CalledOff)) => {
            Err(Problem::conflict(
                "the zones or replicas have been changed since this was asked; ask again if it is still wanted",
            ))
        }
        answer => Ok(answer.map(drop)?),
    }
}

/// A growth is judged by which members are reachable, and one that has just crashed still counts as that. So
/// this waits until enough of them have stored a new entry, or until any that is dead must have been missed.
async fn call_roll(api: &Api, leaving: &[NodeId]) -> Result<(), Problem> {
    let mut settings = tidewater_cluster::Config::new(NodeId(0), 1, 1);
    api.config.timing.apply_to(&mut settings);
    let mut began = None;
    loop {
        api.gateway.request(|node, now| node.ask_ledger(Ledger::catch_up, now)).await?;
        let (leaving, since) = (leaving.to_vec(), began.map(|(index, _)| index));
        let look = api.gateway.events.read(move |node| {
            let (ledger, state) = (node.ledger(), node.ledger().state());
            let since = since.unwrap_or(state.applied());
            let is_silent = |it| !state.is_known_to_have(it, since) && !leaving.contains(&it);
            let silent = state.membership().unsafe_to_grow_without(is_silent).unwrap_or_default();
            (since, silent.into_iter().any(|it| ledger.reaches(it)))
        });
        let (index, is_in_doubt) = look.await.ok_or_else(Problem::stopping)?;
        let (_, time) = began.get_or_insert((index, Instant::now()));
        if !is_in_doubt || time.elapsed() > 2 * settings.failure_timeout {
            return Ok(());
        }
        sleep(LOOK_FOR_MEMBERS_EVERY).await;
    }
}
