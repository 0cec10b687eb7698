//! All that is known of one ring, as one document to file with a freeze.
//!
//! Its members are named, and its links are read, as the reply is sent.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use tidewater::{Path, Problem, Query, Replier, Snapshot, Workers, compute};
use tidewater_rings::{self as graph, EndFilter};
use utoipa::ToSchema;

use super::ids::{Id, Naming};
use super::replies::{Described, Heading, Link, Ring};
use super::requests::{InQuery, When};
use super::stride::Stride;
use crate::reads;
use crate::standing::Muted;

const MOST_MEMBERS: u64 = 100_000;
/// How many members' links are asked for together.
const MEMBERS_AT_A_TIME: usize = 1 << 12;
/// After so much of a list, the reply may wait for its client, and so holds its epoch.
const SLOW_BYTES: usize = 1 << 16;
/// What follows the last item of each of the document's lists.
const ENDS: [&str; 3] = [r#"],"flagged_members":["#, r#"],"links":["#, "]}"];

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
    /// Why the account is alone, and its links are not listed, if it is ignored or over its limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    muted: Option<Muted>,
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
    stride: Stride,
}

/// A list of members, written as far as `place`.
struct List {
    job: Snapshot,
    naming: Naming,
    /// The ring, and the account that was asked about.
    of: (graph::Ring, String),
    codes: Vec<u64>,
    place: usize,
    stride: Stride,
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
    let (ring, described, muted) = Described::of_account(&job, &naming, &id).await?;
    if ring.size > MOST_MEMBERS {
        return Err(Problem::ring_too_large(format!(
            "the ring of {id} has {} members, and evidence is given for up to {MOST_MEMBERS}; read its \
             members and links in pages, or ask for the path to a flagged account",
            ring.size
        )));
    }
    let members = graph::members(&job, ring, None, ring.size as usize).await?;
    let flagged = reads::flagged_among(&job, &members).await?;
    let heading = Heading::new(&job, &naming).await?;
    let start = Evidence {
        cluster: workers.cluster(),
        chain: heading.moment.chain.clone(),
        loading: heading.moment.loading,
        heading,
        ring: described,
        muted,
        members: Vec::new(),
        flagged_members: Vec::new(),
        links: Vec::new(),
    };
    let start = serde_json::to_string(&start).expect("a reply is plain data");
    let start = start.strip_suffix(&ENDS.concat()).expect("it ends with its lists");
    let text = |text: &str| stream::iter([Ok(text.as_bytes().to_vec())]);
    let [listed, flagged] = [members.clone(), flagged].map(|codes| {
        let (job, naming, of) = (job.clone(), naming.clone(), (ring, id.clone()));
        let list = List { job, naming, of, codes, place: 0, stride: Stride::default() };
        stream::try_unfold(list, List::write_some)
    });
    let rest = Rest { job, naming, members, place: 0, after: None, stride: Stride::default() };
    let links = stream::try_unfold(rest, Rest::write_some);
    let lists = [listed.boxed(), flagged.boxed(), links.boxed()].into_iter().zip(ENDS);
    let lists = Vec::from_iter(lists.map(|(list, end)| list.chain(text(end))));
    let document = text(start).chain(stream::iter(lists).flatten()).boxed();
    replier.long(document).await
}

/// Some items of a list, as JSON.
async fn write(
    items: Vec<impl Serialize + Send + 'static>,
    mut is_first: bool,
) -> Result<Vec<u8>, Problem> {
    let write = move || {
        let mut json = Vec::new();
        for item in items {
            json.extend((!std::mem::take(&mut is_first)).then_some(b','));
            serde_json::to_writer(&mut json, &item).expect("an item is plain data");
        }
        Ok(json)
    };
    compute(write).await
}

impl List {
    async fn write_some(mut self) -> Result<Option<(Vec<u8>, Self)>, Problem> {
        let Some(codes) = self.codes[self.place..].chunks(self.stride.ids()).next() else {
            return Ok(None);
        };
        let names = self.naming.members(&self.job, self.of.0, codes, &self.of.1).await?;
        let json = write(names.of_all(codes), self.place == 0).await?;
        self.stride.note(names.longest());
        self.place += codes.len();
        if json.len() >= SLOW_BYTES {
            self.job.hold();
        }
        Ok(Some((json, self)))
    }
}

impl Rest {
    async fn write_some(mut self) -> Result<Option<(Vec<u8>, Self)>, Problem> {
        let Some(members) = self.members[self.place..].chunks(MEMBERS_AT_A_TIME).next() else {
            return Ok(None);
        };
        let (job, is_first, most) = (&self.job, self.after.is_none(), self.stride.ids() / 2);
        let held = graph::links_from(job, members, EndFilter::Upward, self.after, most).await?;
        let links = Link::all(job, &self.naming, &reads::describe(job, &held).await?).await?;
        self.stride.note(links.iter().map(Link::longest_text).max());
        self.after = held.last().map(|last| (last.0, last.1)).or(self.after);
        self.place += if held.len() < most { members.len() } else { 0 };
        if self.place < self.members.len() {
            job.hold();
        }
        Ok(Some((write(links, is_first).await?, self)))
    }
}
