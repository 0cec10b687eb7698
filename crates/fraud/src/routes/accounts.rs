//! Reading accounts: the ring of one or of many, an account's links, and the accounts with the most.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater::{AsOf, Path, Problem, Query, Snapshot, Workers};
use tidewater_rings::rings_of;
use utoipa::ToSchema;

use super::ids::{Asked, Id, Naming, Number};
use super::latest::{Latest, Shared};
use super::replies::{Described, Heading, Link, Ring};
use super::requests::{InQuery, LARGEST_PAGE, Page, Paging, ROW_BYTES, When, reply};
use crate::reads;

const HUBS: usize = 100;
/// The links among so many accounts fit in the largest page.
const LARGEST_GROUP: usize = 140;
/// Our clients halve a list of long ids until it fits in a body of 1 MiB.
const FULL_BODY_BYTES: usize = 256 << 10;

/// An account's ring.
#[derive(Serialize, ToSchema)]
pub struct Account {
    #[serde(flatten)]
    heading: Heading,
    #[serde(flatten)]
    ring: Ring,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Lookup<I> {
    /// Their ids.
    accounts: Vec<I>,
}

/// The rings of many accounts.
#[derive(Serialize, ToSchema)]
struct Accounts {
    #[serde(flatten)]
    heading: Heading,
    /// In the order that they were asked for.
    accounts: Vec<AccountInRing>,
}

#[derive(Serialize, ToSchema)]
struct AccountInRing {
    account: Id,
    #[serde(flatten)]
    ring: Ring,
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

/// The ring that an account is in, and its size.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    params(("id" = String, Path, description = "Any account"), InQuery, When),
    responses(
        (status = 200, body = Account),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn account(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Extension(latest): Extension<Arc<Latest>>,
    Path(id): Path<String>,
    Query(in_query): Query<InQuery>,
    Query(when): Query<When>,
) -> Result<Json<Account>, Problem> {
    let id = in_query.or(id)?;
    let (asked, naming) = (&[(naming.check("id", &id)?, id)], &naming);
    // A named epoch may have to be waited for, which must not hold up other requests.
    let Accounts { heading, mut accounts } = if when.is_latest() {
        let read =
            |job: Arc<Shared>| async move { look_up((&*job, &job.snapshot), naming, asked).await };
        latest.read(&workers, read).await?
    } else {
        let job = when.snapshot(&workers).await?;
        Box::pin(look_up((&job, &job), naming, asked)).await?
    };
    Ok(Json(Account { heading, ring: accounts.remove(0).ring }))
}

/// The rings of up to 10,000 accounts, all as of one epoch.
#[utoipa::path(
    post,
    path = "/v1/lookup",
    params(When),
    request_body = Lookup<String>,
    responses(
        (status = 200, body = Accounts),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn lookup(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Query(when): Query<When>,
    body: Bytes,
) -> Result<Response, Problem> {
    let rows = body.split(|&it| it == b',').take(LARGEST_PAGE).count();
    let _room = workers.room(rows * ROW_BYTES + 2 * body.len()).await?;
    let asked = asked_in(&body, &naming, LARGEST_PAGE)?;
    let job = when.snapshot(&workers).await?;
    let accounts = look_up((&job, &job), &naming, &asked).await?;
    // A client that fills a request, in ids or in bytes, has more to ask of the same epoch.
    if asked.len() == LARGEST_PAGE || body.len() >= FULL_BODY_BYTES {
        job.hold();
    }
    reply(asked.len(), accounts).await
}

async fn look_up(
    (job, snapshot): (&impl AsOf<Error = Problem>, &Snapshot),
    naming: &Naming,
    asked: &[Asked],
) -> Result<Accounts, Problem> {
    let codes = naming.codes(job, asked).await?;
    // It is the workers who say whether an epoch can be read, so they are asked even about nobody.
    let rings = rings_of(job, if codes.is_empty() { &[0] } else { &codes }).await?;
    let mut rings = Described::new(job, naming, &rings).await?;
    let in_ring = |(place, code): (usize, u64)| {
        rings.names.learn(code, &asked[place].1);
        AccountInRing { account: rings.names.of(code), ring: rings.get(place) }
    };
    let accounts = codes.into_iter().enumerate().map(in_ring).collect();
    Ok(Accounts { heading: Heading::new(snapshot, naming).await?, accounts })
}

fn asked_in(body: &[u8], naming: &Naming, most: usize) -> Result<Vec<Asked>, Problem> {
    let of_number = |Number(number)| (number, String::new());
    let of_text = |(place, id): (usize, String)| {
        Ok((naming.check(format_args!("accounts[{place}]"), &id)?, id))
    };
    match naming.0.are_numbers() {
        true => Ok(listed_in(body, most)?.into_iter().map(of_number).collect()),
        false => listed_in(body, most)?.into_iter().enumerate().map(of_text).collect(),
    }
}

fn listed_in<I: DeserializeOwned>(body: &[u8], most: usize) -> Result<Vec<I>, Problem> {
    let Json(Lookup { accounts }) =
        Json::from_bytes(body).map_err(|why| Problem::bad_request(why.body_text()))?;
    if accounts.len() > most {
        let why = format!("`accounts` has {} ids, and may have {most}", accounts.len());
        return Err(Problem::bad_request(why));
    }
    Ok(accounts)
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
    request_body = Lookup<String>,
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
    let asked = asked_in(&body, &naming, LARGEST_GROUP)?;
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
