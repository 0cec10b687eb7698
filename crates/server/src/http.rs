//! The HTTP API that every node serves. `docs/api.md` describes it for users.

mod announcements;
mod api;
mod audit;
mod backups;
mod batches;
mod bookmarks;
mod builds;
mod caller;
mod clocks;
mod connections;
mod console;
mod downloads;
mod epochs;
mod extract;
mod formation;
mod framing;
mod guard;
mod holding;
mod known_ranks;
mod meaning;
mod metered;
mod needs;
mod nodes;
mod oldest_epoch;
mod order;
mod other_sites;
mod outbox;
mod outputs;
mod panics;
mod parameters;
mod questions;
mod replier;
mod resending;
mod resent_order;
mod status;
mod tokens;
mod trace;
mod upload;

use std::sync::Arc;

use axum::http::{HeaderValue, Uri, header};
use axum::response::Response;
use axum::routing::get;
use axum::{Router, middleware};
use bytes::Bytes;
use tokio::net::TcpListener;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Info, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::announcements::Start;
pub(crate) use self::api::Api;
pub use self::extract::{Path, Query};
use self::parameters::Parameters;
pub use self::replier::{Gathered, Replier};
use crate::job::Workers;
use crate::problem::{Code, Problem};
use crate::security::Tls;

/// Serves clients until the node is told to stop, and its requests have finished.
pub(crate) async fn serve(listener: TcpListener, tls: Option<Tls>, api: Arc<Api>) {
    connections::serve(listener, tls, router(&api), api).await;
}

fn router(api: &Arc<Api>) -> Router {
    let job_routes = api.job.routes.clone().layer(middleware::from_fn(panics::catch_in_route));
    let job_routes =
        job_routes.layer(middleware::from_fn_with_state(api.clone(), questions::read_body));
    let (router, description) = OpenApiRouter::new()
        .routes(routes!(batches::put))
        .routes(routes!(batches::check))
        .routes(routes!(batches::ask))
        .routes(routes!(bookmarks::list, bookmarks::set))
        .routes(routes!(epochs::close))
        .routes(routes!(epochs::ask))
        .routes(routes!(epochs::changes))
        .routes(routes!(clocks::set_back))
        .routes(routes!(outputs::export))
        .routes(routes!(outputs::changes))
        .routes(routes!(announcements::subscribe))
        .routes(routes!(status::status))
        .routes(routes!(formation::read, formation::form))
        .routes(routes!(formation::restore))
        .routes(routes!(backups::begin))
        .routes(routes!(backups::read))
        .routes(routes!(nodes::change))
        .routes(routes!(tokens::list, tokens::add))
        .routes(routes!(tokens::revoke))
        .routes(routes!(tokens::hand_over))
        .routes(routes!(audit::read))
        .routes(routes!(builds::read, builds::change))
        .routes(routes!(builds::count_resumes, builds::resume))
        .routes(routes!(console::timings))
        .routes(routes!(console::dataflow))
        .routes(routes!(trace::read))
        .routes(routes!(status::metrics))
        .routes(routes!(status::healthz))
        .routes(routes!(status::servingz))
        .routes(routes!(status::readyz))
        .layer(middleware::from_fn_with_state(api.clone(), questions::read_posted_body))
        .merge(job_routes.with_state(Workers(api.gateway.clone())))
        .split_for_parts();
    let parameters = Arc::new(Parameters::described_in(&description));
    let description = ([(header::CONTENT_TYPE, "application/json")], describe(api, description));
    router
        .route("/openapi.json", get(description))
        .route("/", get(console::page))
        .route_layer(middleware::from_fn_with_state(parameters, parameters::check))
        .fallback(async |uri: Uri| {
            Problem::not_found(format!("nothing is at {}; see /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async || {
            Problem::new(Code::WrongMethod, "this path takes another method; see /openapi.json")
        })
        .layer(middleware::from_fn(framing::refuse_unframed))
        .layer(middleware::from_fn_with_state(api.clone(), downloads::count))
        .layer(middleware::from_fn_with_state(api.clone(), guard::guard))
        .layer(middleware::map_response(forbid_caching))
        .with_state(api.clone())
}

/// Browsers and proxies would keep a `410` for good, though another cluster may come to this address.
async fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// Completes the description that was gathered from the handlers.
fn describe(api: &Api, mut openapi: OpenApi) -> Bytes {
    let inputs = api.job.inputs.iter();
    let inputs = inputs.map(|(name, input)| format!("`{name}` ({})", input.columns.join(",")));
    openapi.info = Info::new(format!("Tidewater: {}", api.job.name), "1".to_owned());
    openapi.info.description = Some(format!("Inputs: {}.", Vec::from_iter(inputs).join(", ")));
    if api.config.tokens.is_some() {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        openapi.components.get_or_insert_default().add_security_scheme("token", bearer);
        openapi.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    }
    openapi.to_pretty_json().expect("a description is plain data").into()
}
