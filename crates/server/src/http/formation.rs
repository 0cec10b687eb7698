//! The requests that the `form` command makes. Unlike most, they need no cluster.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_cluster::ledger::{Folder, FolderId};
use utoipa::ToSchema;

use super::api::Api;
use crate::archive::{RestoreProgress, RestoreRequest};
use crate::problem::Problem;
use crate::security::forming_ticket;

/// What one node's data folder holds.
#[derive(Serialize, ToSchema)]
pub(super) struct Holdings {
    /// The node that answered.
    node: u32,
    /// A hash of the settings that all of a cluster's nodes must share.
    settings: String,
    /// How many nodes its `cluster.toml` lists, counting any that were added or removed.
    nodes: usize,
    /// The folder's random id, if it is empty.
    empty_folder: Option<String>,
    /// The cluster that the node has joined. If both are null, the folder has data but no log.
    cluster: Option<String>,
    /// Why the node cannot vouch for its answers, if it cannot.
    doubt: Option<String>,
}

/// The folders of which to form a cluster.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct EmptyFolders {
    /// The `empty_folder` of every node, in order.
    folders: Vec<String>,
    /// What the command `ticket` prints for the first of them.
    ticket: String,
    /// The `cluster` for which every node has restored a folder, if it is not to begin empty.
    restored: Option<String>,
}

/// Read what this node's folder holds
#[utoipa::path(
    get, path = "/v1/formation", operation_id = "get_formation",
    responses(
        (status = 200, body = Holdings),
        (status = 503, body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn read(State(api): State<Arc<Api>>) -> Result<Json<Holdings>, Problem> {
    let health = api.gateway.view.borrow().health;
    let folder = health.folder.ok_or_else(|| Problem::unavailable("this node is starting"))?;
    Ok(Json(Holdings {
        node: api.node.0,
        settings: format!("{:016x}", api.config.peer_fingerprint(&api.job.name)),
        nodes: api.config.nodes.len(),
        empty_folder: folder.if_empty().map(|id| format!("{:016x}", id.0)),
        cluster: if let Folder::Joined(id) = folder { Some(id.to_string()) } else { None },
        doubt: health.doubt.map(|doubt| doubt.to_string()),
    }))
}

/// Form a cluster
///
/// Only node 0 takes this, and it changes nothing once that node has joined a cluster. The cluster
/// exists when the nodes report it. The command `form` calls this, and waits for that.
#[utoipa::path(
    post, path = "/v1/formation", operation_id = "form", request_body = EmptyFolders,
    responses(
        (status = 200, description = "The node has joined a cluster, or is about to"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn form(State(api): State<Arc<Api>>, body: Bytes) -> Result<(), Problem> {
    let malformed = |why: String| {
        Problem::bad_request(format!("this is no list of folders with a ticket: {why}"))
    };
    let EmptyFolders { folders, ticket, restored } =
        serde_json::from_slice(&body).map_err(|error| malformed(error.to_string()))?;
    if folders.first().is_none_or(|first| ticket != forming_ticket(&api.config, first)) {
        return Err(Problem::bad_request(
            "this ticket is not for node 0's data folder and cluster.toml; check it, or if that \
             folder has been replaced, run `init` in a new folder for a new cluster",
        ));
    }
    if let Some(cluster) = restored {
        let is_formed = !api.cluster().is_empty();
        return match is_formed
            || (api.node.0 == 0 && is_among(&api, &folders) && api.restorer.take_up(&cluster))
        {
            true => Ok(()),
            false => Err(Problem::conflict("this node has restored no folder for that cluster")),
        };
    }
    let folders = folders.iter().map(|id| u64::from_str_radix(id, 16).map(FolderId));
    let folders =
        folders.collect::<Result<_, _>>().map_err(|error| malformed(error.to_string()))?;
    let outcome = api.gateway.events.form(folders).await.ok_or_else(Problem::stopping)?;
    outcome.map_err(|error| Problem::conflict(error.to_string()))
}

/// Restore this node's folder from a backup
///
/// The node must be empty, and stays so until the cluster is formed. Repeat this until the reply names a
/// cluster. The command `form --from` does that for every node.
#[utoipa::path(
    post, path = "/v1/formation/restore", operation_id = "restore", request_body = RestoreRequest,
    responses(
        (status = 200, body = RestoreProgress),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn restore(
    State(api): State<Arc<Api>>,
    body: Bytes,
) -> Result<Json<RestoreProgress>, Problem> {
    let request: RestoreRequest = serde_json::from_slice(&body)
        .map_err(|error| Problem::bad_request(format!("this is no request to restore: {error}")))?;
    if !is_among(&api, &request.folders) {
        return Err(Problem::conflict(
            "this node's folder is not an empty one that the request names",
        ));
    }
    api.restorer.ask(request).map(Json).map_err(Problem::bad_request)
}

/// Whether this node's folder is empty, and has its place in `folders`.
fn is_among(api: &Api, folders: &[String]) -> bool {
    let own = api.gateway.view.borrow().health.folder.and_then(Folder::if_empty);
    own.is_some_and(|id| folders.get(api.node.index()) == Some(&format!("{:016x}", id.0)))
}
