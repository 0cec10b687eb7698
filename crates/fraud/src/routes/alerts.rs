//! Alerts, as server-sent events and in pages.

use std::io::Write;

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::ACCEPT;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewater::{Epoch, Gathered, Path, Problem, Query, Replier, Start, Workers};
use tidewater_rings as graph;
use utoipa::{IntoParams, ToSchema};

use super::ids::{Id, Names, Naming};
use super::replies::{Heading, Ring, before_last_list};
use super::requests::{LARGEST_PAGE, Paging};
use super::stride::ID_OVERHEAD_BYTES;
use crate::alerts;
use crate::code::LONGEST_ID;

/// A page ends early before it holds so many ids. Either takes some 20 MiB at most.
const MOST_NUMBERS: usize = 1 << 21;
const MOST_TEXTS: usize = 1 << 16;
/// So many are gathered without taking room first, but not their texts.
const FEW_IDS: usize = MOST_TEXTS;
/// An alert has five lists of ids.
const MOST_IN_AN_ALERT: usize = 5 * alerts::LISTED;
const WRITTEN_NUMBER_BYTES: usize = 23;
/// The parameter of a media type with which a reader accepts [`Alert::left_as`]. Earlier releases ignore it.
const LEFT_ONCE: &str = "left=once";
/// A page remembers so many lists that it may not have to repeat. A short one is not worth it.
const MOST_REMEMBERED: usize = 32;
const SHORTEST_REMEMBERED: usize = 8;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Leave out an alert if it comes only from larger flagged rings, no member's flag has changed, and its
    /// ring is larger too or has no flagged member.
    max_size: Option<u64>,
    /// Give only the alerts whose ring has a flagged member, or if false, only the others.
    flagged: Option<bool>,
}

/// One page of an epoch's alerts.
#[derive(Serialize, ToSchema)]
struct Alerts {
    /// The cluster's id.
    cluster: String,
    #[serde(flatten)]
    heading: Heading,
    /// That of the epoch's announcement.
    chain: String,
    /// Whether a `load` was unfinished when the epoch closed, so that the rings may hold part of it.
    loading: bool,
    /// The value of `after` for the next page, at `/v1/alerts/{epoch}`, or null on the last.
    next: Option<String>,
    /// How many alerts all the pages have. Only the first of several pages says.
    #[serde(skip_serializing_if = "Option::is_none")]
    total: Option<u64>,
    /// In ascending order.
    rings: Vec<Alert>,
}

/// A ring whose members or flags have changed, and that has a flagged member, or an account from a ring
/// that had one in the epoch before. A list has at most 1,000, which are usually its smallest.
#[derive(Serialize, ToSchema)]
struct Alert {
    #[serde(flatten)]
    ring: Ring,
    /// Its flagged accounts. Of over 1,000, it keeps the newly flagged, and then those from the smallest rings.
    flagged_members: Vec<Id>,
    /// Its members whose flags this epoch has cleared. It is left out if there are none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    cleared: Vec<Id>,
    /// The flagged rings of the epoch before that it has accounts from.
    was: Vec<Id>,
    /// Its members that were in none of those.
    joined: Vec<Id>,
    /// Their members that it lacks.
    left: Vec<Id>,
    /// Only for a reader whose `Accept` has `left=once`. If present, `left` is empty here, and is that of the earlier
    /// alert in this place of `rings`, counting from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    left_as: Option<u64>,
    /// Whether any list has been cut short.
    truncated: bool,
}

/// The lists of `left` that a page has used last, each with its place. The parts that a large ring sheds share one.
#[derive(Clone, Default)]
struct Repeats(Vec<(Vec<u64>, usize)>);

impl Repeats {
    fn accepted_by(headers: &HeaderMap) -> Option<Self> {
        let mut words = headers.get(ACCEPT)?.to_str().ok()?.split([';', ',']);
        words.any(|it| it.trim() == LEFT_ONCE).then(Self::default)
    }

    /// Empties a list that an earlier alert has had, and returns the place of that.
    fn take(&mut self, left: &mut Vec<u64>, place: usize) -> Option<usize> {
        if let Some(found) = self.0.iter().position(|it| it.0 == *left) {
            self.0[..=found].rotate_right(1);
            left.clear();
            return Some(self.0[0].1);
        } else if left.len() >= SHORTEST_REMEMBERED {
            self.0.truncate(MOST_REMEMBERED - 1);
            self.0.insert(0, (left.clone(), place));
        }
        None
    }
}

/// Follow alerts
///
/// One event for each announced epoch, with `EPOCH:CHAIN` as its id, and with up to 10,000 alerts. If the
/// stream ends, resume on any node.
#[utoipa::path(
    get,
    path = "/v1/alerts",
    params(Start, Filter, ("Last-Event-ID" = Option<String>, Header, description = "The last id received, or just its epoch")),
    responses(
        (status = 200, body = Alerts, content_type = "text/event-stream"),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn follow_alerts(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Extension(replier): Extension<Replier>,
    Query(start): Query<Start>,
    Query(filter): Query<Filter>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let wishes = (filter, Repeats::accepted_by(&headers));
    let room = replier.clone();
    let first_page = move |epoch| {
        gather(
            (workers.clone(), room.clone()),
            naming.clone(),
            epoch,
            wishes.clone(),
            (None, LARGEST_PAGE),
        )
    };
    replier.events(&start, &headers, first_page).await
}

/// One epoch's alerts, in pages.
#[utoipa::path(
    get,
    path = "/v1/alerts/{epoch}",
    params(("epoch" = u64, Path), Filter, Paging),
    responses(
        (status = 200, body = Alerts),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn alerts_of_epoch(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Extension(replier): Extension<Replier>,
    Path(epoch): Path<u64>,
    Query(filter): Query<Filter>,
    Query(paging): Query<Paging>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let wishes = (filter, Repeats::accepted_by(&headers));
    let page = gather((workers, replier.clone()), naming, Epoch(epoch), wishes, paging.parse()?);
    replier.event(page).await
}

async fn gather(
    (workers, replier): (Workers, Replier),
    naming: Naming,
    epoch: Epoch,
    (filter, mut repeats): (Filter, Option<Repeats>),
    (after, limit): (Option<[u64; 1]>, usize),
) -> Result<Gathered, Problem> {
    let job = workers.stored_in(epoch).await?;
    let wanted = alerts::Wanted { max_size: filter.max_size, flagged: filter.flagged };
    let page = |most_ids| alerts::alerts(&job, wanted, after.map(|[ring]| ring), (limit, most_ids));
    let mut found = page(FEW_IDS).await?;
    if found.is_full && naming.0.are_numbers() {
        replier.make_room(MOST_NUMBERS * size_of::<(u64, u64)>()).await?;
        found = page(MOST_NUMBERS).await?;
    }
    if found.next.is_some() {
        job.hold_unless_recent();
    }
    let total = match (after, found.next) {
        (None, Some(_)) => Some(alerts::count_alerts(&job, wanted).await?),
        _ => None,
    };
    let ids = if naming.0.are_numbers() { Vec::new() } else { found.ids().collect() };
    if !ids.is_empty() {
        replier.make_room(ids.len() * (ID_OVERHEAD_BYTES + LONGEST_ID)).await?;
    }
    let (names, heading) = (naming.names(&job, ids).await?, Heading::new(&job, &naming).await?);
    let start = before_last_list(&Alerts {
        cluster: workers.cluster(),
        chain: heading.moment.chain.clone(),
        loading: heading.moment.loading,
        heading,
        next: found.next.map(|ring| ring.to_string()),
        total,
        rings: Vec::new(),
    });
    let listed = (found.bytes() / size_of::<u64>()).min(MOST_IN_AN_ALERT);
    let longest_alert = listed * names.longest().unwrap_or(0).max(WRITTEN_NUMBER_BYTES);
    let bytes = found.bytes() + names.bytes() + longest_alert;
    let rings = (0..).map_while(move |place| {
        let mut json = Vec::from_iter((place > 0).then_some(b','));
        let mut alert = found.get(place)?;
        let left_as = repeats.as_mut().and_then(|it| it.take(&mut alert.left, place));
        write((alert, left_as), (&naming, &names), &mut json);
        Some(json)
    });
    Ok(Gathered {
        bytes,
        pieces: Box::new([start].into_iter().chain(rings).chain([b"]}".to_vec()])),
    })
}

/// Appends the JSON of an [`Alert`].
fn write(
    (alert, left_as): (alerts::Alert, Option<usize>),
    (naming, names): (&Naming, &Names),
    json: &mut Vec<u8>,
) {
    let alerts::Alert {
        ring,
        size,
        kinds,
        flagged,
        flagged_members,
        cleared,
        was,
        joined,
        left,
        truncated,
    } = alert;
    let ring = Ring::new(graph::Ring { id: ring, size }, kinds, flagged, (naming, names));
    serde_json::to_writer(&mut *json, &ring).expect("a ring is plain data");
    json.pop();
    let lists =
        [("flagged_members", flagged_members), ("was", was), ("joined", joined), ("left", left)];
    let cleared = (!cleared.is_empty()).then_some(("cleared", cleared));
    for (name, codes) in lists.into_iter().chain(cleared) {
        [",\"", name, "\":"].iter().for_each(|it| json.extend_from_slice(it.as_bytes()));
        names.write_all(&codes, json);
    }
    if let Some(place) = left_as {
        write!(json, ",\"left_as\":{place}").expect("a vector takes any bytes");
    }
    write!(json, ",\"truncated\":{truncated}}}").expect("a vector takes any bytes");
}
