//! Reading accounts' links: those of one, those among several, and the accounts with the most.

use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater::{Path, Problem, Query, Workers};
use utoipa::ToSchema;

use super::ids::{Id, Naming, Number};
use super::replies::{Heading, Link};
use super::requests::{InQuery, Page, Paging, When, json_in, reply};
use crate::reads;

const HUBS: usize = 100;
/// The links among so many accounts fit in the largest page.
const LARGEST_GROUP: usize = 140;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Among<I> {
    /// Their ids.
    accounts: Vec<I>,
}

/// One page of an account's links.
#[derive(Serialize, ToSchema)]
struct Links {
    #[serde(flatten)]
    heading: Heading,
    /// In ascending order of `to`. `from` is the account that was asked about.
    links: Vec<Link>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

/// How some accounts are linked to each other.
#[derive(Serialize, ToSchema)]
struct Group {
    #[serde(flatten)]
    heading: Heading,
    /// Whether a `load` was unfinished when the epoch closed.
    loading: bool,
    /// Those of them that are flagged.
    flagged_accounts: Vec<Id>,
    /// Each link that connects two of them, once.
    links: Vec<Link>,
}

/// The accounts with the most links.
#[derive(Serialize, ToSchema)]
pub struct Hubs {
    #[serde(flatten)]
    heading: Heading,
    /// Those with the most come first, and equals are in ascending order.
    hubs: Vec<Hub>,
}

#[derive(Serialize, ToSchema)]
struct Hub {
    account: Id,
    /// How many links it has, whether they connect or not.
    degree: u64,
    /// False if it is ignored or over its limit.
    connects: bool,
}

/// An account's links, whether they connect or not, in pages.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/links",
    params(("id" = String, Path, description = "Any account"), InQuery, When, Paging),
    responses(
        (status = 200, body = Links),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn links(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Path(id): Path<String>,
    Query(in_query): Query<InQuery>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let id = in_query.or(id)?;
    naming.check("id", &id)?;
    let page = Page::new(&workers, when, paging).await?;
    let (job, after) = (&page.snapshot, page.after.map(|[to]| to));
    let code = naming.code(job, "id", &id).await?;
    let (found, last) = reads::links_of(job, code, after, page.limit).await?;
    let (links, next) = (Link::all(job, &naming, &found).await?, last.map(|to| page.next([to])));
    reply(found.len(), Links { heading: Heading::new(job, &naming).await?, links, next }).await
}

/// The links that connect up to 140 accounts to each other, and their flags.
#[utoipa::path(
    post,
    path = "/v1/links",
    params(When),
    request_body = Among<String>,
    responses(
        (status = 200, body = Group),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn links_among(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Query(when): Query<When>,
    body: Bytes,
) -> Result<Response, Problem> {
    let _turn = workers.long_read().await?;
    let asked = match naming.0.are_numbers() {
        true => naming.list("accounts", json_in::<Among<Number>>(&body)?.accounts, LARGEST_GROUP),
        false => naming.list("accounts", json_in::<Among<String>>(&body)?.accounts, LARGEST_GROUP),
    }?;
    let job = when.snapshot(&workers).await?;
    let mut codes = naming.codes(&job, &asked).await?;
    codes.sort_unstable();
    codes.dedup();
    let held = tidewater_rings::links_among(&job, &codes).await?;
    let links = Link::all(&job, &naming, &reads::describe(&job, &held).await?).await?;
    let flagged = reads::flagged_among(&job, &codes).await?;
    let flagged_accounts = naming.names(&job, flagged.clone()).await?.of_all(&flagged);
    let heading = Heading::new(&job, &naming).await?;
    reply(held.len(), Group { loading: heading.moment.loading, heading, flagged_accounts, links })
        .await
}

/// The 100 accounts with the most links.
#[utoipa::path(
    get,
    path = "/v1/hubs",
    params(When),
    responses(
        (status = 200, body = Hubs),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn hubs(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Query(when): Query<When>,
) -> Result<Json<Hubs>, Problem> {
    let _turn = workers.long_read().await?;
    let job = when.snapshot(&workers).await?;
    let found = reads::hubs(&job, HUBS).await?;
    let names = naming.names(&job, Vec::from_iter(found.iter().map(|hub| hub.account)));
    let names = names.await?;
    let hub = |reads::Hub { account, degree, connects }| Hub {
        account: names.of(account),
        degree,
        connects,
    };
    let hubs = found.into_iter().map(hub).collect();
    Ok(Json(Hubs { heading: Heading::new(&job, &naming).await?, hubs }))
}
