//! Bookmarks, in which producers keep their progress for longer than batch ids are remembered.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewater_cluster::ledger;
use utoipa::{IntoParams, ToSchema};

use super::api::Api;
use super::extract::Query;
use crate::problem::Problem;

const PAGE: usize = 4096;

/// A short text that the cluster keeps under a name, until it is replaced.
#[derive(Clone, Serialize, Deserialize, IntoParams, ToSchema)]
#[into_params(parameter_in = Query)]
pub(super) struct Bookmark {
    /// From 1 to 64 bytes. With `@INPUT` after those, any token that may send to that input may set it.
    name: String,
    /// How many times it has been set. To set it, give one more than it has, or 1 for a new name.
    version: u64,
    /// Up to 256 bytes. An empty value deletes the bookmark.
    value: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Selection {
    /// Only names that begin with this.
    #[serde(default)]
    prefix: String,
    /// The `next` of the page before.
    #[serde(default)]
    after: String,
}

/// Bookmarks, in the order of their names.
#[derive(Serialize, ToSchema)]
pub(super) struct Bookmarks {
    bookmarks: Vec<Bookmark>,
    /// Null on the last page.
    next: Option<String>,
}

/// Read bookmarks
///
/// The reply holds every change that was acknowledged before this request.
#[utoipa::path(
    get, path = "/v1/bookmarks", operation_id = "get_bookmarks", params(Selection),
    responses(
        (status = 200, body = Bookmarks),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn list(
    State(api): State<Arc<Api>>,
    Query(Selection { prefix, after }): Query<Selection>,
) -> Result<Json<Bookmarks>, Problem> {
    api.gateway.refresh().await?;
    let page = api.gateway.events.read(move |node| {
        let found = node.ledger().state().bookmarks().list(&prefix, &after).take(PAGE + 1);
        let describe =
            |ledger::Bookmark { name, version, value }| Bookmark { name, version, value };
        Vec::from_iter(found.map(describe))
    });
    let mut bookmarks = page.await.ok_or_else(Problem::stopping)?;
    let next = (bookmarks.len() > PAGE).then(|| bookmarks[PAGE - 1].name.clone());
    bookmarks.truncate(PAGE);
    Ok(Json(Bookmarks { bookmarks, next }))
}

/// Set a bookmark
///
/// Gives `409` if another writer has saved this version first. Safe to repeat.
#[utoipa::path(
    post, path = "/v1/bookmarks", operation_id = "set_bookmark", params(Bookmark),
    responses(
        (status = 200, body = Bookmark),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn set(
    State(api): State<Arc<Api>>,
    Query(bookmark): Query<Bookmark>,
) -> Result<Json<Bookmark>, Problem> {
    let Bookmark { name, version, value } = bookmark.clone();
    let (longest_name, longest_value) =
        (ledger::Bookmark::MAX_NAME_BYTES, ledger::Bookmark::MAX_VALUE_BYTES);
    let of_input = name.rsplit_once('@').filter(|(_, input)| api.job.inputs.contains_key(*input));
    let own_part = of_input.map_or(&*name, |it| it.0);
    if !(1..=longest_name).contains(&own_part.len()) || value.len() > longest_value {
        return Err(Problem::bad_request(format!(
            "a bookmark's name has 1 to {longest_name} bytes, and its value up to {longest_value}"
        )));
    }
    let next = ledger::Bookmark { name, version, value };
    api.gateway.request(move |node, now| node.set_bookmark(next, now)).await?;
    Ok(Json(bookmark))
}
