//! A request on a cluster that has tokens: who makes it, and whether they still may.
//!
//! A request can last for days, so its token is checked not only when it arrives, but at each piece of its
//! body, before its batch goes to the ledger, and at each piece of a read's reply. A read is also checked
//! every second that it waits, be it for its handler or for its client.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::Value;
use tidewater_ledger::AuditEntry;
use tokio::time::sleep;

use super::api::Api;
use super::needs::{FORMING, Need};
use crate::problem::{Code, Problem};
use crate::security::{Identity, Keyring, fit_for_log};
use crate::timings::KEEP_ALIVE;

/// The routes whose bodies the audit log shows, once their handlers have found them well formed.
const AUDITED_BODIES: [&str; 5] =
    ["/v1/backups", "/v1/build", "/v1/clocks/set-back", "/v1/nodes", "/v1/tokens"];
/// A revocation stops a reply within so many bytes.
const CHECKED_BYTES: usize = 256 << 10;
/// `form` repeats this many times a second. It changes no cluster until `/v1/formation` is posted.
const POLLED: &str = "/v1/formation/restore";
/// In the audit log, for a caller that hung up before the reply. It is nginx's number.
const HUNG_UP: u16 = 499;

/// A request that its token has allowed. Handlers find it among the request's extensions.
pub(super) struct Caller {
    visit: Visit,
    keyring: Arc<Keyring>,
    pub(super) identity: Identity,
    /// Why a later check failed.
    refusal: OnceLock<Problem>,
}

/// What the audit log says of a request.
struct Visit {
    api: Arc<Api>,
    from: IpAddr,
    method: Method,
    uri: Uri,
}

/// An administrator's request. It is logged even if it is dropped, since it may yet take effect.
struct Action {
    caller: Arc<Caller>,
    is_logged: bool,
}

impl Caller {
    pub(super) async fn admit(
        (api, keyring): (&Arc<Api>, &Arc<Keyring>),
        need: &Need,
        head: &Parts,
        from: IpAddr,
    ) -> Result<Arc<Caller>, Problem> {
        let (method, uri) = (head.method.clone(), head.uri.clone());
        let visit = Visit { api: api.clone(), from, method, uri };
        let credentials = head.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let identity = match credentials.and_then(|it| it.split_once(' ')) {
            Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => {
                keyring.identify(secret.trim()).await?
            }
            _ => None,
        };
        let Some(mut identity) = identity else {
            let why = format!("no valid token; send `Authorization: Bearer` and {}", need.advice());
            api.audit.add_refusal(visit.entry(None, "", StatusCode::UNAUTHORIZED.as_u16()));
            return Err(Problem::new(Code::Unauthorized, why));
        };
        if head.extensions.get().map_or("", MatchedPath::as_str).starts_with(FORMING) {
            identity.waive_lease_if_configured();
        }
        let caller = Caller { visit, keyring: keyring.clone(), identity, refusal: OnceLock::new() };
        caller.check().await.inspect_err(|problem| {
            if problem.may_pass() && caller.identity.rights.admin && caller.visit.is_action(need) {
                let status = StatusCode::SERVICE_UNAVAILABLE.as_u16();
                drop(api.audit.add_action(caller.entry("", status)));
            }
        })?;
        let Identity { name, rights, .. } = &caller.identity;
        if !need.is_met_by(rights, &api.job) {
            let why = format!("the token `{name}` does not allow this; use {}", need.advice());
            api.audit.add_refusal(caller.entry("", StatusCode::FORBIDDEN.as_u16()));
            return Err(Problem::new(Code::Forbidden, why));
        }
        Ok(Arc::new(caller))
    }

    /// Succeeds if the token is still in force.
    pub(super) async fn check(&self) -> Result<(), Problem> {
        self.keyring.check(&self.identity).await.inspect_err(|problem| {
            if self.refusal.set(problem.clone()).is_ok() && !problem.may_pass() {
                self.visit.api.audit.add_refusal(self.entry("", StatusCode::UNAUTHORIZED.as_u16()));
            }
        })
    }

    /// Waits until the token is no longer in force.
    async fn refused(&self) -> Problem {
        loop {
            sleep(KEEP_ALIVE).await;
            if let Err(problem) = self.check().await {
                return problem;
            }
        }
    }

    /// Has the request's handler reply, for as long as the token is in force.
    pub(super) async fn run(
        self: Arc<Self>,
        need: &Need,
        request: Request,
        next: Next,
    ) -> Response {
        let mut request = request.map(|it| if it.is_end_stream() { it } else { self.checked(it) });
        request.extensions_mut().insert(self.clone());
        let is_read = self.visit.method.is_safe() || *need == Need::Read;
        let mut response = match self.visit.is_action(need) {
            true => Action { caller: self.clone(), is_logged: false }.run(request, next).await,
            false if is_read => tokio::select! {
                biased;
                response = next.run(request) => response,
                problem = self.refused() => return problem.into_response(),
            },
            false => next.run(request).await,
        };
        if response.status() == StatusCode::FORBIDDEN {
            self.visit.api.audit.add_refusal(self.entry("", response.status().as_u16()));
        }
        // The reply to a write says what became of it, which a revocation does not alter.
        if is_read {
            self.check().await.ok();
            response.extensions_mut().insert(self.clone());
        }
        if let Some(problem) = self.refusal.get() {
            return problem.clone().into_response();
        }
        match response.size_hint().exact() {
            Some(bytes) if !is_read || bytes <= CHECKED_BYTES as u64 => return response,
            Some(bytes) => _ = response.headers_mut().insert(header::CONTENT_LENGTH, bytes.into()),
            None => {}
        }
        response.map(|body| self.checked(body))
    }

    /// The end is checked too, since a client can hold that back after its last piece.
    fn checked(self: &Arc<Self>, body: Body) -> Body {
        let start = (self.clone(), Bytes::new(), body.into_data_stream());
        Body::from_stream(stream::try_unfold(start, async |(caller, left, mut rest)| {
            let piece = if left.is_empty() { rest.try_next().await? } else { Some(left) };
            caller.check().await.map_err(axum::Error::new)?;
            Ok::<_, axum::Error>(piece.map(|mut left| {
                (left.split_to(left.len().min(CHECKED_BYTES)), (caller, left, rest))
            }))
        }))
    }

    fn entry(&self, body: &str, status: u16) -> AuditEntry {
        self.visit.entry(Some(&self.identity.name), body, status)
    }
}

/// Whether a request may be told of accounts. It has no caller on a cluster that has no tokens.
pub(super) fn may_read(caller: Option<&Arc<Caller>>) -> bool {
    caller.is_none_or(|it| Need::Read.is_met_by(&it.identity.rights, &it.visit.api.job))
}

/// JSON without the spaces and repeated items that could push the rest out of an audit entry.
fn in_brief(json: &[u8]) -> String {
    let Ok(mut value) = serde_json::from_slice::<Value>(json) else { return String::new() };
    value.sort_all_objects();
    let fields: Vec<&mut Value> = match &mut value {
        Value::Object(fields) => fields.values_mut().collect(),
        Value::Array(fields) => fields.iter_mut().collect(),
        _ => Vec::new(),
    };
    for list in fields.into_iter().filter_map(Value::as_array_mut) {
        let mut seen = HashSet::new();
        list.retain(|item| seen.insert(item.to_string()));
    }
    value.to_string()
}

impl Visit {
    fn is_action(&self, need: &Need) -> bool {
        *need == Need::Admin && !self.method.is_safe() && self.uri.path() != POLLED
    }

    /// The query is left out, since that is where other systems' clients put their secrets.
    fn entry(&self, token: Option<&str>, body: &str, status: u16) -> AuditEntry {
        AuditEntry {
            at: SystemTime::now().into(),
            node: self.api.node,
            from: self.from.to_string(),
            token: token.map(str::to_owned),
            request: fit_for_log(format!("{} {} {body}", self.method, self.uri.path()).trim_end()),
            status,
        }
    }
}

impl Action {
    async fn run(mut self, request: Request, next: Next) -> Response {
        let copy = Arc::new(Mutex::new(Vec::<u8>::new()));
        let request = request.map(|body| {
            let path = self.caller.visit.uri.path();
            let is_hand_over = path.starts_with("/v1/tokens/") && path.ends_with("/producers");
            if !AUDITED_BODIES.contains(&path) && !is_hand_over {
                return body;
            }
            let copy = copy.clone();
            Body::from_stream(body.into_data_stream().inspect_ok(move |it| copy.lock().extend(it)))
        });
        let response = next.run(request).await;
        let body = in_brief(&copy.lock());
        // A handler gives `503` only for a body that is well formed, and the action may yet take effect.
        let is_unsure = response.status() == StatusCode::SERVICE_UNAVAILABLE
            && self.caller.refusal.get().is_none();
        let body = if response.status().is_success() || is_unsure { &body } else { "" };
        self.is_logged = true;
        let entry = self.caller.entry(body, response.status().as_u16());
        let logged = self.caller.visit.api.audit.add_action(entry);
        // The reply to `form` confirms nothing: the ledger does not exist yet.
        if !response.status().is_success() || self.caller.visit.uri.path() == FORMING {
            return response;
        }
        logged.await.map(|()| response).into_response()
    }
}

impl Drop for Action {
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.is_logged, tokio::runtime::Handle::try_current()) {
            let _inside = runtime.enter();
            drop(self.caller.visit.api.audit.add_action(self.caller.entry("", HUNG_UP)));
        }
    }
}
