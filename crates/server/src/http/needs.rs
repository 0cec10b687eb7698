//! Which right each request needs. A route that is not listed here needs `read` for a `GET`, and
//! otherwise `admin`, so a new one is closed until somebody opens it.

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::Method;
use axum::http::request::Parts;
use tidewater_ledger::Rights;

use crate::job::Job;

/// Routes that reveal nothing of the data, and that probes and browsers reach with no token.
const PUBLIC: [&str; 5] = ["/", "/healthz", "/servingz", "/readyz", "/openapi.json"];
/// Routes that say how far the cluster has come. Senders and monitors need them. Their handlers withhold
/// whatever tells of an account from a token that may not read.
const PROGRESS: [&str; 6] = [
    "/metrics",
    "/v1/admission",
    "/v1/announcements",
    "/v1/bookmarks",
    "/v1/closing",
    "/v1/status",
];
/// Begins the routes that are used before there is a cluster.
pub(super) const FORMING: &str = "/v1/formation";
const SENDING: [&str; 2] =
    ["/v1/inputs/{input}/batches/{producer}/{sequence}", "/v1/inputs/{input}/check"];
const SECURITY: [&str; 2] = ["/v1/audit", "/v1/tokens"];

#[derive(PartialEq)]
pub(super) enum Need {
    Nothing,
    AnyToken,
    Read,
    Send(String),
    SendToAll,
    Close,
    Admin,
}

impl Need {
    /// That of a request which has matched `route`.
    pub(super) async fn of(job: &Job, route: &str, head: &mut Parts) -> Need {
        // A name that is no input's gets as far as its handler's error only with the right to them all.
        let send = |input: Option<&str>| match input.filter(|&it| job.inputs.contains_key(it)) {
            Some(input) => Need::Send(input.to_owned()),
            None => Need::SendToAll,
        };
        match head.method {
            _ if SECURITY.contains(&route) => Need::Admin,
            Method::GET | Method::HEAD if PUBLIC.contains(&route) => Need::Nothing,
            Method::GET | Method::HEAD if PROGRESS.contains(&route) => Need::AnyToken,
            Method::GET | Method::HEAD => Need::Read,
            Method::POST if job.read_paths.contains(route) => Need::Read,
            _ if SENDING.contains(&route) => {
                let path = RawPathParams::from_request_parts(head, &()).await;
                send(path.iter().flatten().find(|it| it.0 == "input").map(|it| it.1))
            }
            // A false bookmark would make a `load` of another input skip its rows.
            _ if route == "/v1/bookmarks" => {
                let mut query = form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes());
                let name = query.find(|it| it.0 == "name").unwrap_or_default().1;
                send(name.rsplit_once('@').map(|it| it.1))
            }
            _ if route == "/v1/epochs/{epoch}/close" => Need::Close,
            _ => Need::Admin,
        }
    }

    pub(super) fn is_met_by(&self, rights: &Rights, job: &Job) -> bool {
        match self {
            _ if rights.admin => true,
            Need::Nothing | Need::AnyToken => true,
            Need::Read => rights.read,
            Need::Send(input) => rights.send.contains(input),
            Need::SendToAll => job.inputs.keys().all(|input| rights.send.contains(input)),
            Need::Close => rights.close,
            Need::Admin => false,
        }
    }

    /// Which tokens meet it.
    pub(super) fn advice(&self) -> String {
        let (role, right) = match self {
            Need::Nothing | Need::AnyToken => return "read.token, or any other token".into(),
            Need::Read => ("read", "read".into()),
            Need::Send(input) => ("write", format!("send to `{input}`")),
            Need::SendToAll => ("write", "send to every input".into()),
            Need::Close => ("write", "close epochs".into()),
            Need::Admin => ("admin", "administer".into()),
        };
        format!("{role}.token, or another token that may {right}")
    }
}
