//! The console's page, and the two readings that it shows besides the status.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{Html, IntoResponse};
use serde::Serialize;
use tidewater_dataflow::{Engine, Milestone};
use tidewater_progress::{Graph, Holds, Location, Summary};
use utoipa::ToSchema;

use super::api::Api;
use crate::problem::Problem;
use crate::threads::on_spare_thread;

/// One reply holds everything, so the console needs neither other routes nor the internet.
const PAGE: &str = concat!(
    include_str!("../../console/index.html"),
    "<style>",
    include_str!("../../console/style.css"),
    "</style><script>",
    // From npm, unchanged. Each names its version in its first line.
    include_str!("../../console/d3/d3-dispatch.min.js"),
    include_str!("../../console/d3/d3-quadtree.min.js"),
    include_str!("../../console/d3/d3-timer.min.js"),
    include_str!("../../console/d3/d3-force.min.js"),
    "</script><script type=\"module\">",
    include_str!("../../console/elements.js"),
    include_str!("../../console/latency.js"),
    include_str!("../../console/timeline.js"),
    include_str!("../../console/dataflow.js"),
    include_str!("../../console/health.js"),
    include_str!("../../console/history.js"),
    include_str!("../../console/requests.js"),
    include_str!("../../console/sign_in.js"),
    include_str!("../../console/ids.js"),
    include_str!("../../console/marks.js"),
    include_str!("../../console/causes.js"),
    include_str!("../../console/downloads.js"),
    include_str!("../../console/ring.js"),
    include_str!("../../console/graph.js"),
    include_str!("../../console/alerts.js"),
    include_str!("../../console/main.js"),
    "</script>",
);
const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
    script-src 'unsafe-inline'; style-src 'unsafe-inline'; frame-ancestors 'none'";
const TIMED_EPOCHS: usize = 300;

/// How long a recent epoch took.
#[derive(Serialize, ToSchema)]
pub(super) struct Timing {
    epoch: u64,
    changes: u64,
    /// From when this node learned of the close until it announced. A client waits a little longer.
    latency_ms: f64,
    /// Where that time went. Empty if this node ran none of the epoch's workers.
    steps: Vec<Reached>,
}

/// When the job's outermost loop reached an iteration.
#[derive(Serialize, ToSchema)]
pub(super) struct Reached {
    /// Null for the completion of the epoch.
    iteration: Option<u32>,
    /// From when this node had fed all of the epoch to its workers.
    ms: f64,
}

/// One step of the job's dataflow.
#[derive(Serialize, ToSchema)]
pub(super) struct Operator {
    id: u32,
    name: String,
    /// How many loops enclose it.
    depth: usize,
    /// The earliest times that can still reach it. Null if it never waits, so none is worked out.
    frontier: Option<BTreeSet<String>>,
    /// The operators that it sends to.
    next: BTreeSet<u32>,
    /// The operators that it sends to at a later iteration.
    feedback: BTreeSet<u32>,
}

pub(super) async fn page() -> impl IntoResponse {
    ([(header::CONTENT_SECURITY_POLICY, POLICY)], Html(PAGE))
}

/// Read how long recent epochs took on this node
#[utoipa::path(
    get, path = "/v1/timings", operation_id = "get_timings",
    responses((status = 200, body = Vec<Timing>)),
)]
pub(super) async fn timings(State(api): State<Arc<Api>>) -> Json<Vec<Timing>> {
    let engine = api.gateway.events.engine().await;
    let ms = |time: Duration| time.as_micros() as f64 / 1000.0;
    let recent: Vec<_> = api.gateway.view.borrow().recent(TIMED_EPOCHS).collect();
    let timings = recent.into_iter().filter_map(|(announcement, latency)| {
        let timeline = engine.iter().flat_map(|engine| engine.timeline(announcement.epoch));
        let steps = timeline.map(|(milestone, at)| match milestone {
            Milestone::Reached(iteration) => Reached { iteration: Some(iteration), ms: ms(at) },
            Milestone::Closed | Milestone::Complete => Reached { iteration: None, ms: ms(at) },
        });
        let (epoch, changes) = (announcement.epoch.0, announcement.changes);
        Some(Timing { epoch, changes, latency_ms: ms(latency?), steps: steps.collect() })
    });
    Json(timings.collect())
}

/// Read the job's operators and their frontiers, as this node knows them
#[utoipa::path(
    get, path = "/v1/dataflow", operation_id = "get_dataflow",
    responses(
        (status = 200, body = Vec<Operator>),
        (status = 503, body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn dataflow(State(api): State<Arc<Api>>) -> Result<Json<Vec<Operator>>, Problem> {
    let engine = api.gateway.events.engine().await;
    let engine =
        engine.ok_or_else(|| Problem::unavailable("this node runs no workers just now"))?;
    // If the generation has ended meanwhile, this frees its state, which can take seconds.
    let described = on_spare_thread(move || describe(&engine)).await;
    Ok(Json(described.map_err(|_| Problem::no_thread())?))
}

fn describe(engine: &Engine) -> Vec<Operator> {
    let (graph, frontiers) = (engine.graph(), engine.frontiers());
    let describe = |operator: Location| {
        // A frontier is watched at one of an operator's inputs, which leads only to that operator.
        let watched = frontiers
            .iter()
            .filter(|(input, _)| reached(graph, *input, false).iter().all(|it| it.0 == operator));
        let times = watched.map(|(_, frontier)| frontier.times().iter().map(ToString::to_string));
        let targets = onward(graph, operator, false);
        let ids = |later| targets.iter().filter(|it| it.1 == later).map(|it| it.0.0).collect();
        Operator {
            id: operator.0,
            name: graph.name(operator).to_owned(),
            depth: graph.depth(operator),
            frontier: times.fold(None, |all: Option<BTreeSet<_>>, more| {
                Some(all.into_iter().flatten().chain(more).collect())
            }),
            next: ids(false),
            feedback: ids(true),
        }
    };
    graph.locations().filter(|&it| graph.holds(it) != Holds::Records).map(describe).collect()
}

/// The first operators on each path out of `from`, and whether the path advances an iteration.
fn onward(graph: &Graph, from: Location, later: bool) -> Vec<(Location, bool)> {
    let edges = graph.edges().filter(|edge| edge.0 == from);
    edges
        .flat_map(|(_, to, summary)| reached(graph, to, later || summary != Summary::SAME))
        .collect()
}

/// Like [`onward`], but `location` itself counts if it is an operator.
fn reached(graph: &Graph, location: Location, later: bool) -> Vec<(Location, bool)> {
    match graph.holds(location) {
        Holds::Records => onward(graph, location, later),
        Holds::Capabilities | Holds::Input => vec![(location, later)],
    }
}
