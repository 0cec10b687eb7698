//! Bookmarks, in which producers keep their progress for longer than batch ids are remembered.
//!
//! A bookmark can hold a hash of rows, so a token that may not read sees only those that it may set,
//! those that name earlier clusters, and, if it may close epochs, those that warn against that.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater_cluster::Failure;
use tidewater_cluster::ledger::{self, Ledger};
use utoipa::{IntoParams, ToSchema};

use super::api::Api;
use super::caller::{Caller, may_read};
use super::extract::Query;
use super::needs::Need;
use crate::problem::{Code, Problem};

const PAGE: usize = 4096;
/// About what a bookmark takes while a page is gathered and written.
const LISTED_BYTES: usize = 1 << 10;
/// A list this short needs no room, so no flood of readers keeps a producer from its own bookmark.
const FEW: usize = 32;
/// The last so many places are divided among the inputs, so that one's senders cannot take them all.
const RESERVED: usize = ledger::Bookmark::MAX_COUNT / 10;

/// How the names begin by which a `replay` says that it has epochs to fill. They hold no data.
const REPLAYING: &str = "workload-unfinished-";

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
    /// How many times any bookmark has been deleted. Null until an upgrade from format 16 has finished.
    deletions: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Since {
    /// The `deletions` of a read. Gives `409` if this bookmark has been deleted since, so that a late copy
    /// of the request cannot bring it back, or delete a later one of that name.
    deletions: Option<u64>,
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
    caller: Option<Extension<Arc<Caller>>>,
    Query(Selection { prefix, after }): Query<Selection>,
) -> Result<Json<Bookmarks>, Problem> {
    api.gateway.refresh().await?;
    let deletions = api.gateway.events.read(|node| node.ledger().state().bookmark_deletions());
    let deletions = deletions.await.ok_or_else(Problem::stopping)?;
    let inputs = only_inputs(&api, caller.as_deref()).filter(|_| !may_read(caller.as_deref()));
    let may_close =
        caller.as_deref().is_none_or(|it| Need::Close.is_met_by(&it.identity.rights, &api.job));
    if !may_close && inputs.as_ref().is_some_and(BTreeSet::is_empty) {
        return Ok(Json(Bookmarks { bookmarks: Vec::new(), next: None, deletions }));
    }
    let first = |count| {
        let (prefix, after, inputs) = (prefix.clone(), after.clone(), inputs.clone());
        api.gateway.events.read(move |node| {
            let is_shown = |name: &str| {
                inputs.as_ref().is_none_or(|it| it.contains(input_of(name)))
                    || name.starts_with(ledger::ANCESTOR_BOOKMARK)
                    || (may_close && name.starts_with(REPLAYING))
            };
            let found = node.ledger().state().bookmarks().list_where(&prefix, &after, is_shown);
            let describe =
                |ledger::Bookmark { name, version, value }| Bookmark { name, version, value };
            Vec::from_iter(found.take(count).map(describe))
        })
    };
    let mut bookmarks = first(FEW + 1).await.ok_or_else(Problem::stopping)?;
    if bookmarks.len() > FEW {
        let _room = api.gateway.limits.work(PAGE * LISTED_BYTES).await?;
        bookmarks = first(PAGE + 1).await.ok_or_else(Problem::stopping)?;
    }
    let next = (bookmarks.len() > PAGE).then(|| bookmarks[PAGE - 1].name.clone());
    bookmarks.truncate(PAGE);
    Ok(Json(Bookmarks { bookmarks, next, deletions }))
}

/// Set a bookmark
///
/// Gives `409` if another writer has saved this version first. Safe to repeat.
#[utoipa::path(
    post, path = "/v1/bookmarks", operation_id = "set_bookmark", params(Bookmark, Since),
    responses(
        (status = 200, body = Bookmark),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn set(
    State(api): State<Arc<Api>>,
    caller: Option<Extension<Arc<Caller>>>,
    Query(bookmark): Query<Bookmark>,
    Query(Since { deletions }): Query<Since>,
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
    let is_narrow = only_inputs(&api, caller.as_deref()).is_some();
    if let Some((_, input)) = of_input.filter(|_| version == 1 && !value.is_empty() && is_narrow) {
        check_share(&api, name.clone(), input.to_owned()).await?;
    }
    let next = ledger::Bookmark { name, version, value };
    let set = if is_narrow { Ledger::set_bookmark_narrowly } else { Ledger::set_bookmark_since };
    let set = move |ledger: &mut Ledger, now| set(ledger, next, deletions, now);
    let answer = api.gateway.events.request(move |node, now| node.ask_ledger(set, now)).await;
    match answer.ok_or_else(Problem::stopping)? {
        // Without `deletions`, this node may only have been behind, so the client is to ask again.
        Err(Failure::Ledger(why @ ledger::Failure::BookmarkDeleted)) if deletions.is_some() => {
            Err(Problem::conflict(why.to_string()))
        }
        answer => Ok(answer.map(|_| Json(bookmark))?),
    }
}

/// The inputs to which a caller may send, unless it may send to all.
fn only_inputs(api: &Api, caller: Option<&Arc<Caller>>) -> Option<BTreeSet<String>> {
    let rights = &caller?.identity.rights;
    (!Need::SendToAll.is_met_by(rights, &api.job)).then(|| rights.send.clone())
}

fn input_of(name: &str) -> &str {
    name.rsplit_once('@').map_or("", |it| it.1)
}

/// Refuses a new `name` if only the reserved places are left, and its `input` has had its share.
async fn check_share(api: &Api, name: String, input: String) -> Result<(), Problem> {
    let why = format!("the input `{input}` has as many bookmarks as it may; delete some");
    let share = RESERVED / (api.job.inputs.len() + 1);
    let fits = api.gateway.events.read(move |node| {
        let all = node.ledger().state().bookmarks();
        all.count() < ledger::Bookmark::MAX_COUNT - RESERVED
            || all.list(&name, "").next().is_some_and(|it| it.name == name)
            || all.list_where("", "", |it| input_of(it) == input).take(share).count() < share
    });
    let fits = fits.await.ok_or_else(Problem::stopping)?;
    fits.then_some(()).ok_or_else(|| Problem::new(Code::TooLarge, why))
}
