//! Reading rings: the list of them all, and one ring's members and links.

use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewater::{Moment, Path, Problem, Query, Workers};
use utoipa::{IntoParams, ToSchema};

use super::requests::{Id, Link, Page, Paging, When, reply};
use crate::history::questions;
use crate::look_up;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Sizes {
    /// Leave out the rings with fewer accounts. It is 2 by default, and at least.
    min_size: Option<u64>,
    /// Leave out the rings with more accounts.
    max_size: Option<u64>,
}

/// One page of the list of rings.
#[derive(Serialize, ToSchema)]
struct Rings {
    #[serde(flatten)]
    moment: Moment,
    /// The largest come first, and rings of one size are in ascending order.
    rings: Vec<Ring>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Ring {
    /// The ring's smallest account.
    ring: Id,
    /// How many accounts the ring has in all.
    size: u64,
}

/// One page of a ring's members.
#[derive(Serialize, ToSchema)]
struct Members {
    #[serde(flatten)]
    moment: Moment,
    #[serde(flatten)]
    ring: Ring,
    /// In ascending order.
    members: Vec<Id>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

/// One page of a ring's links.
#[derive(Serialize, ToSchema)]
struct RingLinks {
    #[serde(flatten)]
    moment: Moment,
    /// Each link once, from its smaller account, in ascending order. Any page may be short or empty.
    links: Vec<Link>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

impl From<look_up::Ring> for Ring {
    fn from(ring: look_up::Ring) -> Self {
        Self { ring: Id(ring.id), size: ring.size }
    }
}

/// The rings, largest first, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings",
    params(Sizes, When, Paging),
    responses((status = 200, body = Rings), (status = "default", body = Problem)),
)]
pub async fn rings(
    State(workers): State<Workers>,
    Query(sizes): Query<Sizes>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let sizes = sizes.min_size.unwrap_or(2)..=sizes.max_size.unwrap_or(u64::MAX);
    if *sizes.start() < 2 {
        let why = "`min_size` must be at least 2, since every id that has no links is a ring of 1";
        return Err(Problem::bad_request(why));
    } else if sizes.is_empty() {
        let why = format!("`max_size` must be at least `min_size`, which is {}", sizes.start());
        return Err(Problem::bad_request(why));
    }
    let page = Page::new(&workers, when, paging).await?;
    let after = page.after.map(|[size, id]| look_up::Ring { id, size });
    let mut found = questions::largest_rings(&page.snapshot, sizes, after, page.limit + 1).await?;
    let next = page.cut(&mut found, |ring| [ring.size, ring.id]);
    let rings = found.iter().copied().map(Ring::from).collect();
    reply(found.len(), Rings { moment: page.snapshot.moment().await?, rings, next }).await
}

/// A ring's members, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings/{id}/members",
    params(("id" = String, Path, description = "The ring, or any account in it"), When, Paging),
    responses((status = 200, body = Members), (status = "default", body = Problem)),
)]
pub async fn members(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let page = Page::new(&workers, when, paging).await?;
    let (ring, after) = (questions::ring_of(&page.snapshot, id).await?, page.after.map(|[id]| id));
    let mut found = questions::members(&page.snapshot, ring, after, page.limit + 1).await?;
    let next = page.cut(&mut found, |&id| [id]);
    let (moment, members) =
        (page.snapshot.moment().await?, found.iter().copied().map(Id).collect());
    reply(found.len(), Members { moment, ring: ring.into(), members, next }).await
}

/// A ring's links, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings/{id}/links",
    params(("id" = String, Path, description = "The ring, or any account in it"), When, Paging),
    responses((status = 200, body = RingLinks), (status = "default", body = Problem)),
)]
pub async fn ring_links(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let _turn = workers.long_read().await?;
    let page = Page::<2>::new(&workers, when, paging).await?;
    let (ring, after) = (questions::ring_of(&page.snapshot, id).await?, page.after.map(Into::into));
    let (found, last) = questions::links_in(&page.snapshot, ring, after, page.limit).await?;
    let next = last.map(|last| page.next(last.into()));
    let links = found.iter().map(|&(from, to, sum)| Link { from: Id(from), to: Id(to), sum });
    let links = links.collect();
    reply(found.len(), RingLinks { moment: page.snapshot.moment().await?, links, next }).await
}
