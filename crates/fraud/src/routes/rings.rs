//! Reading rings: the list of them all, and one ring's members and links.

use std::ops::RangeInclusive;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewater::{Path, Problem, Query, Workers};
use tidewater_rings as graph;
use utoipa::{IntoParams, ToSchema};

use super::ids::{Id, Naming};
use super::replies::{Described, Heading, Link, Ring};
use super::requests::{InQuery, Page, Paging, When, reply};
use crate::code::codes_of_kind;
use crate::flagged_rings::flagged_rings;
use crate::reads;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Leave out the rings with fewer accounts. It is 2 by default, and only with `flagged` may it be 1.
    min_size: Option<u64>,
    /// Leave out the rings with more accounts.
    max_size: Option<u64>,
    /// If true, leave out the rings that have no flagged member.
    #[serde(default)]
    flagged: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfKind {
    /// Only the members of this kind.
    kind: Option<String>,
}

/// One page of the list of rings.
#[derive(Serialize, ToSchema)]
struct Rings {
    #[serde(flatten)]
    heading: Heading,
    /// The largest come first, and rings of one size are in ascending order.
    rings: Vec<Ring>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

/// One page of a ring's members.
#[derive(Serialize, ToSchema)]
struct Members {
    #[serde(flatten)]
    heading: Heading,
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
    heading: Heading,
    /// Each link once, from its smaller account, in ascending order. Any page may be short or empty.
    links: Vec<Link>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

/// The rings, largest first, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings",
    params(Filter, When, Paging),
    responses(
        (status = 200, body = Rings),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn rings(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Query(filter): Query<Filter>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let sizes = filter.min_size.unwrap_or(2)..=filter.max_size.unwrap_or(u64::MAX);
    if *sizes.start() < 2 && !filter.flagged {
        let why = "`min_size` must be at least 2, since every id that has no links is a ring of 1";
        return Err(Problem::bad_request(why));
    } else if sizes.is_empty() {
        let why = format!("`max_size` must be at least `min_size`, which is {}", sizes.start());
        return Err(Problem::bad_request(why));
    }
    let page = Page::new(&workers, when, paging).await?;
    let (job, after) = (&page.snapshot, page.after.map(|[size, id]| graph::Ring { id, size }));
    let mut found = match filter.flagged {
        true => flagged_rings(job, sizes, after, page.limit + 1).await?,
        false => graph::largest_rings(job, sizes, after, page.limit + 1).await?,
    };
    let next = page.cut(&mut found, |ring| [ring.size, ring.id]);
    let described = Described::new(job, &naming, &found, []).await?;
    let rings = (0..found.len()).map(|place| described.get(place)).collect();
    reply(found.len(), Rings { heading: Heading::new(job, &naming).await?, rings, next }).await
}

/// A ring's members, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings/{id}/members",
    params(("id" = String, Path, description = "The ring, or any account in it"), InQuery, OfKind, When, Paging),
    responses(
        (status = 200, body = Members),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn members(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Path(id): Path<String>,
    Query(in_query): Query<InQuery>,
    Query(kind): Query<OfKind>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let id = in_query.or(id)?;
    naming.check("id", &id)?;
    let wanted = kind.codes(&naming)?;
    let page = Page::new(&workers, when, paging).await?;
    let (job, after) =
        (&page.snapshot, page.after.map(|[id]| id).max(wanted.start().checked_sub(1)));
    let (ring, described, _) = Described::of_account(job, &naming, &id).await?;
    let mut found = graph::members(job, ring, after, page.limit + 1).await?;
    found.retain(|code| wanted.contains(code));
    let next = page.cut(&mut found, |&id| [id]);
    let members = naming.members(job, ring, &found, &id).await?.of_all(&found);
    let heading = Heading::new(job, &naming).await?;
    reply(found.len(), Members { heading, ring: described, members, next }).await
}

/// A ring's links, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings/{id}/links",
    params(("id" = String, Path, description = "The ring, or any account in it"), InQuery, When, Paging),
    responses(
        (status = 200, body = RingLinks),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn ring_links(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Path(id): Path<String>,
    Query(in_query): Query<InQuery>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Response, Problem> {
    let id = in_query.or(id)?;
    naming.check("id", &id)?;
    let _turn = workers.long_read().await?;
    let page = Page::<2>::new(&workers, when, paging).await?;
    let (job, after) = (&page.snapshot, page.after.map(Into::into));
    let ring = graph::ring_of(job, naming.code(job, "id", &id).await?).await?;
    let (found, last) = graph::links_in(job, ring, after, page.limit).await?;
    let links = Link::all(job, &naming, &reads::describe(job, &found).await?).await?;
    let next = last.map(|last| page.next(last.into()));
    reply(found.len(), RingLinks { heading: Heading::new(job, &naming).await?, links, next }).await
}

impl OfKind {
    fn codes(&self, naming: &Naming) -> Result<RangeInclusive<u64>, Problem> {
        let (Some(kind), kinds) = (&self.kind, naming.0.kinds()) else { return Ok(0..=u64::MAX) };
        kinds.iter().position(|it| it == kind).map(codes_of_kind).ok_or_else(|| {
            Problem::bad_request(match kinds {
                [] => "`kind` cannot be given, since this cluster's ids have no kinds".to_owned(),
                _ => format!("`kind` must be one of `{}`", kinds.join(",")),
            })
        })
    }
}
