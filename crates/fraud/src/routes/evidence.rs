//! All that is known of one ring, as one document to file with a freeze.
//!
//! Its members have a bound but its links have none, so those are read as the reply is sent.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use tidewater::{Path, Problem, Query, Replier, Snapshot, Workers, compute};
use tidewater_rings::{self as graph, EndFilter};
use utoipa::ToSchema;

use super::ids::{Id, Naming};
use super::replies::{Described, Heading, Link, Ring, before_last_list};
use super::requests::{InQuery, When};
use crate::reads;

const MOST_MEMBERS: u64 = 100_000;
/// How many members' links are asked for together, and how many of those links.
const MEMBERS_AT_A_TIME: usize = 1 << 12;
const LINKS_AT_A_TIME: usize = 1 << 15;

/// A ring, whole.
#[derive(Serialize, ToSchema)]
struct Evidence {
    /// The cluster's id.
    cluster: String,
    #[serde(flatten)]
    heading: Heading,
    /// That of the epoch's announcement.
    chain: String,
    /// Whether a `load` was unfinished when the epoch closed, so that the ring may hold part of it.
    loading: bool,
    #[serde(flatten)]
    ring: Ring,
    /// In ascending order.
    members: Vec<Id>,
    /// Those of them that are flagged.
    flagged_members: Vec<Id>,
    /// Each link that connects them, once.
    links: Vec<Link>,
}

/// The links that have yet to be written.
struct Rest {
    job: Snapshot,
    naming: Naming,
    members: Vec<u64>,
    /// The place of the first member that may have more, and the last link that was written.
    place: usize,
    after: Option<(u64, u64)>,
}

/// A ring of up to 100,000 members, with its flags and its links.
#[utoipa::path(
    get,
    path = "/v1/rings/{id}/evidence",
    params(("id" = String, Path, description = "The ring, or any account in it"), InQuery, When),
    responses(
        (status = 200, body = Evidence),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn evidence(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Extension(replier): Extension<Replier>,
    Path(id): Path<String>,
    Query(in_query): Query<InQuery>,
    Query(when): Query<When>,
) -> Result<Response, Problem> {
    let id = in_query.or(id)?;
    naming.check("id", &id)?;
    let _turn = workers.long_read().await?;
    let job = when.snapshot(&workers).await?;
    let (ring, described) = Described::of_account(&job, &naming, &id).await?;
    if ring.size > MOST_MEMBERS {
        return Err(Problem::ring_too_large(format!(
            "the ring of {id} has {} members, and evidence is given for up to {MOST_MEMBERS}; read its \
             members and links in pages, or ask for the path to a flagged account",
            ring.size
        )));
    }
    let members = graph::members(&job, ring, None, ring.size as usize).await?;
    let names = naming.members(&job, ring, &members, &id).await?;
    let flagged_members = names.of_all(&reads::flagged_among(&job, &members).await?);
    let heading = Heading::new(&job, &naming).await?;
    let start = Evidence {
        cluster: workers.cluster(),
        chain: heading.moment.chain.clone(),
        loading: heading.moment.loading,
        heading,
        ring: described,
        members: names.of_all(&members),
        flagged_members,
        links: Vec::new(),
    };
    let start = compute(move || Ok(before_last_list(&start))).await;
    let rest = Rest { job, naming, members, place: 0, after: None };
    let links = stream::try_unfold(rest, Rest::write_some);
    replier.long(stream::iter([start]).chain(links).chain(stream::iter([Ok(b"]}".to_vec())]))).await
}

impl Rest {
    async fn write_some(mut self) -> Result<Option<(Vec<u8>, Self)>, Problem> {
        let Some(members) = self.members[self.place..].chunks(MEMBERS_AT_A_TIME).next() else {
            return Ok(None);
        };
        let (job, mut is_first) = (&self.job, self.after.is_none());
        let held =
            graph::links_from(job, members, EndFilter::Upward, self.after, LINKS_AT_A_TIME).await?;
        let links = Link::all(job, &self.naming, &reads::describe(job, &held).await?).await?;
        self.after = held.last().map(|last| (last.0, last.1)).or(self.after);
        self.place += if held.len() < LINKS_AT_A_TIME { members.len() } else { 0 };
        if self.place < self.members.len() {
            job.hold();
        }
        let write = move || {
            let mut json = Vec::new();
            for link in links {
                json.extend((!std::mem::take(&mut is_first)).then_some(b','));
                serde_json::to_writer(&mut json, &link).expect("a link is plain data");
            }
            Ok(json)
        };
        Ok(Some((compute(write).await?, self)))
    }
}
