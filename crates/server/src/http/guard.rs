//! What every request passes through: the check of its token, and what every reply carries.

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use tokio::time::{Instant, timeout};

use super::api::Api;
use super::caller::Caller;
use super::connections::Connection;
use super::needs::Need;
use super::other_sites;
use crate::gateway::MAX_BODY_BYTES;
use crate::problem::{Outcome, Problem};
use crate::timings::CLIENT_IDLE;

const CLUSTER_HEADER: &str = "tidewater-cluster";
const MEMBERSHIP_HEADER: &str = "tidewater-membership";
const NAME_HEADER: &str = "tidewater-name";
/// Tells a producer that the node is working through input, so that it should not give up.
const BUSY_HEADER: &str = "tidewater-busy";
/// Tells a producer that another node would probably be quicker.
const SLOW_HEADER: &str = "tidewater-slow";

pub(super) async fn guard(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    let (method, arrived_at) = (request.method().clone(), Instant::now());
    let (mut head, body) = request.into_parts();
    let body = lingering(body, &head.headers);
    let need = Need::of(&api.job, route, &mut head).await;
    let mut response = match admit(&api, &connection, &need, &head).await {
        Ok(Some(caller)) => caller.run(&need, Request::from_parts(head, body), next).await,
        Ok(None) => next.run(Request::from_parts(head, body)).await,
        Err(problem) => problem.into_response(),
    };
    // Once a batch reaches the ledger its handler states the outcome. Before that, none is applied.
    if method == Method::PUT
        && let Some(problem) = response.extensions_mut().remove::<Problem>()
        && problem.outcome.is_none()
    {
        response = problem.with_outcome(Outcome::Refused).into_response();
    }
    if let Some(cluster) = HeaderValue::try_from(api.cluster()).ok().filter(|it| !it.is_empty()) {
        response.headers_mut().insert(CLUSTER_HEADER, cluster);
        let membership = api.gateway.view.borrow().health.membership;
        response.headers_mut().insert(MEMBERSHIP_HEADER, membership.into());
    }
    let is_early = response.extensions().get::<Problem>().is_some_and(|it| it.is_early);
    let may_be_busy = route == "/servingz" || response.status() == StatusCode::TOO_MANY_REQUESTS;
    if is_early || (may_be_busy && api.is_busy()) {
        response.headers_mut().insert(BUSY_HEADER, HeaderValue::from_static("true"));
    }
    if api.gateway.view.borrow().is_slow {
        response.headers_mut().insert(SLOW_HEADER, HeaderValue::from_static("true"));
    }
    if !connection.note_reply(response.status()) {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    if need == Need::Read && response.status().is_success() {
        api.metrics.answered_read(route, arrived_at.elapsed());
    }
    api.metrics.replied(route, response.status().as_u16());
    response
}

/// Gives the request's caller, if it needs a token.
async fn admit(
    api: &Arc<Api>,
    connection: &Connection,
    need: &Need,
    head: &Parts,
) -> Result<Option<Arc<Caller>>, Problem> {
    let caller = match &api.keyring {
        None => other_sites::refuse(&api.config, &head.method, &head.headers).map(|()| None)?,
        Some(_) if *need == Need::Nothing => None,
        Some(it) => Some(Caller::admit((api, it), need, head, connection.holder.address).await?),
    };
    if *need != Need::Nothing {
        connection.note_authorized_request();
    }
    check_name(api, &head.headers)?;
    check_cluster(api, &head.method, &head.headers)?;
    check_membership(api, &head.headers)?;
    Ok(caller)
}

/// A command that was given one cluster's folder must not change another on the same ports.
fn check_name(api: &Api, headers: &HeaderMap) -> Result<(), Problem> {
    let ours = &api.config.name;
    match headers.get(NAME_HEADER).map(|meant| String::from_utf8_lossy(meant.as_bytes())) {
        Some(meant) if meant.trim() != ours.trim() => Err(Problem::conflict(format!(
            "the node at this address has another cluster.toml, with the name `{ours}` and not \
             `{meant}`; check the addresses, and which cluster is running"
        ))),
        _ => Ok(()),
    }
}

/// A write that was meant for the cluster that this one has replaced must not land in this one.
/// The reply's header would tell the client, but only once the harm was done. A subscriber might long get no reply.
fn check_cluster(api: &Api, method: &Method, headers: &HeaderMap) -> Result<(), Problem> {
    let subscribes = headers.get(header::ACCEPT).is_some_and(|it| it == "text/event-stream");
    let Some(meant) = headers.get(CLUSTER_HEADER).filter(|_| !method.is_safe() || subscribes)
    else {
        return Ok(());
    };
    match api.cluster() {
        ours if ours.is_empty() => Err(Problem::unavailable("this node has not joined a cluster")),
        ours if meant == &ours => Ok(()),
        ours => Err(Problem::conflict(format!(
            "this is cluster {ours}, which knows nothing of what was sent before; start again"
        ))),
    }
}

/// A node that has gone back to before a change of nodes may take itself for a majority. It cannot
/// tell that from lagging a moment, so it only sends a client that knows better to another node.
fn check_membership(api: &Api, headers: &HeaderMap) -> Result<(), Problem> {
    let Some(heard) = headers.get(MEMBERSHIP_HEADER) else { return Ok(()) };
    let heard = heard.to_str().ok().and_then(|it| it.parse::<u64>().ok());
    let heard = heard.ok_or_else(|| Problem::bad_request("Tidewater-Membership is no number"))?;
    let is_behind = heard > api.gateway.view.borrow().health.membership;
    // Another cluster's versions mean nothing here.
    if is_behind && headers.get(CLUSTER_HEADER).is_none_or(|meant| meant == &api.cluster()) {
        return Err(Problem::unavailable(
            "this node has yet to hear of a change of nodes that you have heard of; try another \
             node; if this lasts, its disk may have been restored from before that change",
        ));
    }
    Ok(())
}

/// A body that, if dropped unread, is read and discarded for as long as it keeps arriving. Closing a
/// socket on a client that is still sending would reset it, and the client would never see why.
fn lingering(body: Body, headers: &HeaderMap) -> Body {
    struct Unread {
        rest: Option<BodyDataStream>,
        /// With `Expect: 100-continue`, nothing comes unless it is asked for.
        is_coming: bool,
    }
    impl Drop for Unread {
        fn drop(&mut self) {
            let rest = self.rest.take().filter(|_| self.is_coming);
            if let Some((rest, runtime)) = rest.zip(tokio::runtime::Handle::try_current().ok()) {
                runtime.spawn(discard(rest));
            }
        }
    }
    if body.is_end_stream() {
        return body;
    }
    let is_coming = !headers.contains_key(header::EXPECT);
    let unread = Unread { rest: Some(body.into_data_stream()), is_coming };
    Body::from_stream(futures_util::stream::unfold(unread, async |mut unread| {
        unread.is_coming = true;
        let chunk = unread.rest.as_mut()?.next().await;
        unread.is_coming = chunk.is_some();
        Some((chunk?, unread))
    }))
}

/// Reads enough that even a body that is too large gets its reply.
async fn discard(mut body: BodyDataStream) {
    let mut discarded = 0;
    while discarded < 4 * MAX_BODY_BYTES
        && let Ok(Some(Ok(chunk))) = timeout(CLIENT_IDLE, body.next()).await
    {
        discarded += chunk.len();
    }
}
