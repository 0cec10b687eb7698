//! Reading accounts: the ring of one or of many, an account's links, and the accounts with the most.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewater::{Moment, Path, Problem, Query, Workers};
use utoipa::ToSchema;

use super::requests::{Id, LARGEST_PAGE, Link, Page, Paging, When, reply};
use crate::history::questions;

const HUBS: usize = 100;

/// An account's ring.
#[derive(Serialize, ToSchema)]
pub struct Account {
    #[serde(flatten)]
    moment: Moment,
    /// The smallest account that it is connected to.
    ring: Id,
    /// How many accounts the ring has.
    size: u64,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Lookup {
    /// Up to 10,000.
    accounts: Vec<Id>,
}

/// The rings of many accounts.
#[derive(Serialize, ToSchema)]
struct Accounts {
    #[serde(flatten)]
    moment: Moment,
    /// In the order that they were asked for.
    accounts: Vec<AccountInRing>,
}

#[derive(Serialize, ToSchema)]
struct AccountInRing {
    account: Id,
    ring: Id,
    /// How many accounts the ring has.
    size: u64,
}

/// One page of an account's links.
#[derive(Serialize, ToSchema)]
struct Links {
    #[serde(flatten)]
    moment: Moment,
    /// In ascending order of `to`. `from` is the account that was asked about.
    links: Vec<Link>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

/// The accounts with the most links.
#[derive(Serialize, ToSchema)]
pub struct Hubs {
    #[serde(flatten)]
    moment: Moment,
    /// Those with the most come first, and equals are in ascending order.
    hubs: Vec<Hub>,
}

#[derive(Serialize, ToSchema)]
struct Hub {
    account: Id,
    /// How many links it has.
    degree: u64,
    /// Whether its links join accounts into rings. Every account's do.
    connects: bool,
}

/// The ring that an account is in, and its size.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    params(("id" = String, Path, description = "Any account"), When),
    responses((status = 200, body = Account), (status = "default", body = Problem)),
)]
pub async fn account(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
) -> Result<Json<Account>, Problem> {
    let snapshot = when.snapshot(&workers).await?;
    let ring = questions::ring_of(&snapshot, id).await?;
    Ok(Json(Account { moment: snapshot.moment().await?, ring: Id(ring.id), size: ring.size }))
}

/// The rings of up to 10,000 accounts, all as of one epoch.
#[utoipa::path(
    post,
    path = "/v1/lookup",
    params(When),
    request_body = Lookup,
    responses((status = 200, body = Accounts), (status = "default", body = Problem)),
)]
pub async fn lookup(
    State(workers): State<Workers>,
    Query(when): Query<When>,
    body: Bytes,
) -> Result<Response, Problem> {
    let Json(Lookup { accounts }) =
        Json::from_bytes(&body).map_err(|why| Problem::bad_request(why.body_text()))?;
    let ids: Vec<u64> = accounts.iter().map(|id| id.0).collect();
    if ids.len() > LARGEST_PAGE {
        let why = format!("`accounts` has {} ids, and may have {LARGEST_PAGE}", ids.len());
        return Err(Problem::bad_request(why));
    }
    let snapshot = when.snapshot(&workers).await?;
    // It is the workers who say whether an epoch can be read, so they are asked even about nobody.
    let rings = questions::rings_of(&snapshot, if ids.is_empty() { &[0] } else { &ids }).await?;
    let found = accounts.into_iter().zip(rings);
    let found =
        found.map(|(account, it)| AccountInRing { account, ring: Id(it.id), size: it.size });
    let accounts = found.collect();
    reply(ids.len(), Accounts { moment: snapshot.moment().await?, accounts }).await
}

/// An account's links, in pages.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/links",
    params(("id" = String, Path, description = "Any account"), When, Paging),
    responses((status = 200, body = Links), (status = "default", body = Problem)),
)]
pub async fn links(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let page = Page::new(&workers, when, paging).await?;
    let after = page.after.map(|[to]| to);
    let mut found = questions::links_of(&page.snapshot, id, after, page.limit + 1).await?;
    let next = page.cut(&mut found, |&(to, _)| [to]);
    let links = found.iter().map(|&(to, sum)| Link { from: Id(id), to: Id(to), sum }).collect();
    reply(found.len(), Links { moment: page.snapshot.moment().await?, links, next }).await
}

/// The 100 accounts with the most links.
#[utoipa::path(
    get,
    path = "/v1/hubs",
    params(When),
    responses((status = 200, body = Hubs), (status = "default", body = Problem)),
)]
pub async fn hubs(
    State(workers): State<Workers>,
    Query(when): Query<When>,
) -> Result<Json<Hubs>, Problem> {
    let _turn = workers.long_read().await?;
    let snapshot = when.snapshot(&workers).await?;
    let hub = |(account, degree)| Hub { account: Id(account), degree, connects: true };
    let hubs = questions::hubs(&snapshot, HUBS).await?.into_iter().map(hub).collect();
    Ok(Json(Hubs { moment: snapshot.moment().await?, hubs }))
}
