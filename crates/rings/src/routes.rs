//! The job over HTTP: its feed and its look-ups.

use std::io::Write;

use axum::Json;
use axum::extract::State;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater::{Epoch, Job, Path, Problem, Query, Record, Router, Snapshot, WorkerId, Workers};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::change::{Change, LINKS};
use crate::dataflow::dataflow;
use crate::history::questions;
use crate::look_up::{AsOf, Feed};

const DEFAULT_PAGE: usize = 1000;
const LARGEST_PAGE: usize = 10_000;

/// The whole job, ready for a cluster.
pub fn job() -> Job {
    let routes = OpenApiRouter::new().routes(routes!(account)).routes(routes!(members));
    let routes = routes.routes(routes!(links));
    Job::new("rings", dataflow).input::<Change>(LINKS).feed(changes).routes(routes)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct When {
    /// An announced epoch. By default, the latest.
    epoch: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Paging {
    /// The `next` of the previous page. It is refused without that page's `epoch`.
    #[param(value_type = Option<String>)]
    after: Option<u64>,
    /// How many to return at most: 1,000 by default, and never over 10,000.
    limit: Option<usize>,
}

impl Paging {
    /// Checks a request for a page, and returns the page's size.
    fn check(&self, when: &When) -> Result<usize, Problem> {
        // Pages of different epochs would add up to a list that no epoch ever had.
        if self.after.is_some() && when.epoch.is_none() {
            return Err(Problem::bad_request(
                "`after` needs `epoch`: give the `epoch` of the first page with every later page",
            ));
        }
        match self.limit.unwrap_or(DEFAULT_PAGE) {
            0 => Err(Problem::bad_request("`limit` must be at least 1")),
            limit => Ok(limit.min(LARGEST_PAGE)),
        }
    }
}

/// An account's ring. Ids are strings, because JSON numbers cannot hold 64 bits.
#[derive(Serialize, ToSchema)]
struct Account {
    /// The epoch that this is true of.
    epoch: u64,
    /// The smallest account that it is connected to.
    ring: String,
    /// How many accounts the ring has.
    size: u64,
}

/// One page of a ring's members.
#[derive(Serialize, ToSchema)]
struct Members {
    /// The epoch that this is true of.
    epoch: u64,
    /// The ring's smallest account.
    ring: String,
    /// How many accounts the ring has in all.
    size: u64,
    /// In ascending order.
    members: Vec<String>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

/// One page of an account's links.
#[derive(Serialize, ToSchema)]
struct Links {
    /// The epoch that this is true of.
    epoch: u64,
    /// In ascending order of `to`.
    links: Vec<Link>,
    /// The value of `after` for the next page, or null on the last.
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Link {
    /// The account that was asked about.
    from: String,
    to: String,
    /// The sum of the link's deltas, which is above zero.
    sum: i64,
}

/// The ring that an account is in, and its size.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    params(("id" = String, Path, description = "Any account"), When),
    responses((status = 200, body = Account), (status = "default", body = Problem)),
)]
async fn account(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
) -> Result<Json<Account>, Problem> {
    let snapshot = workers.as_of(when.epoch.map(Epoch)).await?;
    let ring = questions::ring_of(&snapshot, id).await?;
    Ok(Json(Account { epoch: snapshot.epoch().0, ring: ring.id.to_string(), size: ring.size }))
}

/// A ring's members, in pages.
#[utoipa::path(
    get,
    path = "/v1/rings/{id}/members",
    params(("id" = String, Path, description = "The ring, or any account in it"), When, Paging),
    responses((status = 200, body = Members), (status = "default", body = Problem)),
)]
async fn members(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Json<Members>, Problem> {
    let limit = paging.check(&when)?;
    let snapshot = workers.as_of(when.epoch.map(Epoch)).await?;
    let ring = questions::ring_of(&snapshot, id).await?;
    // One more than a page shows whether there is another.
    let found = questions::members(&snapshot, ring, paging.after, limit + 1).await?;
    Ok(Json(Members {
        epoch: snapshot.epoch().0,
        ring: ring.id.to_string(),
        size: ring.size,
        members: found.iter().take(limit).map(u64::to_string).collect(),
        next: (found.len() > limit).then(|| found[limit - 1].to_string()),
    }))
}

/// An account's links, in pages.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/links",
    params(("id" = String, Path, description = "Any account"), When, Paging),
    responses((status = 200, body = Links), (status = "default", body = Problem)),
)]
async fn links(
    State(workers): State<Workers>,
    Path(id): Path<u64>,
    Query(when): Query<When>,
    Query(paging): Query<Paging>,
) -> Result<Json<Links>, Problem> {
    let limit = paging.check(&when)?;
    let snapshot = workers.as_of(when.epoch.map(Epoch)).await?;
    let found = questions::links_of(&snapshot, id, paging.after, limit + 1).await?;
    let link = |&(far, sum): &(u64, i64)| Link { from: id.to_string(), to: far.to_string(), sum };
    Ok(Json(Links {
        epoch: snapshot.epoch().0,
        links: found.iter().take(limit).map(link).collect(),
        next: (found.len() > limit).then(|| found[limit - 1].0.to_string()),
    }))
}

fn changes(snapshot: Snapshot) -> impl Stream<Item = Result<Vec<u8>, Problem>> {
    let header = stream::once(async { Ok(b"kind,subject,ring\n".to_vec()) });
    // Writing out a large feed would hold up every request that shares this thread.
    header
        .chain(questions::feed(snapshot).and_then(|part| tidewater::compute(move || Ok(csv(part)))))
}

fn csv(feed: Feed) -> Vec<u8> {
    let mut csv = Vec::new();
    for (kind, rows) in [("rename", feed.renames), ("move", feed.moves)] {
        for (subject, ring) in rows {
            writeln!(csv, "{kind},{subject},{ring}").expect("a vector takes any bytes");
        }
    }
    csv
}

impl AsOf for Snapshot {
    type Error = Problem;

    fn router(&self) -> Router {
        *Snapshot::router(self)
    }

    async fn ask<Q: Record + Sync, A: Record>(
        &self,
        worker: WorkerId,
        name: &str,
        question: &Q,
    ) -> Result<A, Problem> {
        Snapshot::ask(self, worker, name, question).await
    }

    async fn ask_all<Q: Record + Sync, A: Record>(
        &self,
        name: &str,
        question: &Q,
    ) -> Result<Vec<A>, Problem> {
        Snapshot::ask_all(self, name, question).await
    }

    fn forgotten(&self) -> Problem {
        Snapshot::forgotten(self)
    }
}
