//! The HTTP API that every node serves. `docs/api.md` describes it for users.

mod announcements;
mod batches;
mod connections;
mod console;
mod epochs;
mod extract;
mod guard;
mod limits;
mod nodes;
mod problem;
mod status;

use std::sync::Arc;
use std::time::Duration;

use axum::http::{Uri, header};
use axum::routing::get;
use axum::{Router, middleware};
use bytes::Bytes;
use tidewater_cluster::{Node, NodeId, Reply, Ticket};
use tidewater_progress::Epoch;
use tokio::sync::watch;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Info, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::connections::serve;
pub use self::extract::{Path, Query};
use self::limits::Limits;
use self::problem::Code;
pub use self::problem::Problem;
use crate::events::Events;
use crate::metrics::Metrics;
use crate::view::View;
use crate::{Config, Job, Workers};

/// How long a request waits for a node in doubt, which is about as long as an election takes.
const DOUBT_PATIENCE: Duration = Duration::from_secs(2);

/// What every handler can reach.
pub(crate) struct Api {
    job: Job,
    pub(crate) config: Config,
    node: NodeId,
    events: Events,
    view: watch::Receiver<View>,
    /// Whether the node has been told to stop, and is finishing the requests in hand.
    stopping: watch::Receiver<bool>,
    metrics: Arc<Metrics>,
    pub(crate) limits: Limits,
}

impl Api {
    pub(crate) fn new(
        job: Job,
        config: Config,
        node: NodeId,
        events: Events,
        view: watch::Receiver<View>,
        stopping: watch::Receiver<bool>,
        metrics: Arc<Metrics>,
    ) -> Arc<Api> {
        Arc::new(Api { job, config, node, events, view, stopping, metrics, limits: Limits::new() })
    }

    /// Makes a request of the node, and waits for its answer.
    pub(crate) async fn request(
        &self,
        request: impl FnOnce(&mut Node, Duration) -> Ticket + Send + 'static,
    ) -> Result<Reply, Problem> {
        Ok(self.events.request(request).await.ok_or_else(Problem::stopping)??)
    }

    /// Reads the view once it can be trusted about `epoch`, or about which epoch is the latest.
    /// An announcement is never retracted, so for one that it has seen a node needs no majority.
    pub(crate) async fn settle<T>(
        &self,
        epoch: Option<Epoch>,
        read: impl FnOnce(&View) -> T,
    ) -> Result<T, Problem> {
        let doubt = |view: &View| {
            let known =
                view.health.secret.is_some() && epoch.is_some_and(|it| view.has_announced(it));
            view.health.doubt.filter(|_| !known)
        };
        let mut view = self.view.clone();
        tokio::time::timeout(DOUBT_PATIENCE, view.wait_for(|it| doubt(it).is_none())).await.ok();
        let view = view.borrow();
        doubt(&view).map_or_else(|| Ok(read(&view)), |it| Err(Problem::unavailable(it.to_string())))
    }

    /// The cluster's id. It is known on any node that has something to say.
    fn cluster(&self) -> String {
        self.view.borrow().health.cluster.map(|id| id.to_string()).unwrap_or_default()
    }

    fn router(self: &Arc<Api>) -> Router {
        let (router, description) = OpenApiRouter::new()
            .routes(routes!(batches::put))
            .routes(routes!(epochs::close))
            .routes(routes!(epochs::changes))
            .routes(routes!(announcements::subscribe))
            .routes(routes!(status::status))
            .routes(routes!(nodes::change))
            .routes(routes!(console::timings))
            .routes(routes!(console::dataflow))
            .routes(routes!(status::metrics))
            .routes(routes!(status::healthz))
            .routes(routes!(status::readyz))
            .merge(self.job.routes.clone())
            .split_for_parts();
        let description =
            ([(header::CONTENT_TYPE, "application/json")], self.describe(description));
        router
            .route("/openapi.json", get(description))
            .route("/", get(console::page))
            .fallback(async |uri: Uri| {
                Problem::not_found(format!("nothing is at {}; see /openapi.json", uri.path()))
            })
            .method_not_allowed_fallback(async || {
                Problem::new(Code::WrongMethod, "this path takes another method; see /openapi.json")
            })
            .layer(middleware::from_fn_with_state(self.clone(), guard::guard))
            .with_state(Workers(self.clone()))
    }

    /// Completes the description that was gathered from the handlers.
    fn describe(&self, mut openapi: OpenApi) -> Bytes {
        let inputs = self.job.inputs.iter();
        let inputs = inputs.map(|(name, input)| format!("`{name}` ({})", input.columns.join(",")));
        openapi.info = Info::new(format!("Tidewater: {}", self.job.name), "1".to_owned());
        openapi.info.description = Some(format!("Inputs: {}.", Vec::from_iter(inputs).join(", ")));
        if self.config.tokens.is_some() {
            let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
            openapi.components.get_or_insert_default().add_security_scheme("token", bearer);
            openapi.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
        }
        openapi.to_pretty_json().expect("a description is plain data").into()
    }
}
