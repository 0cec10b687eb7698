//! The job over HTTP: its feed, its exports, and the routes that analysts use.

mod accounts;
mod feed;
mod paths;
mod requests;
mod rings;

use tidewater::{Job, Reads};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::change::{Change, LINKS};
use crate::dataflow::dataflow;
use crate::history::whole::{all_links, all_rings};

/// The whole job, ready for a cluster.
pub fn job() -> Job {
    let routes = OpenApiRouter::new()
        .routes(routes!(accounts::account))
        .routes(routes!(accounts::links))
        .routes(routes!(accounts::lookup))
        .routes(routes!(accounts::hubs))
        .routes(routes!(rings::rings))
        .routes(routes!(rings::members))
        .routes(routes!(rings::ring_links))
        .routes(routes!(paths::path));
    Job::new("rings", dataflow)
        .input::<Change>(LINKS)
        .feed(feed::changes)
        .export("rings", ["account", "ring"], all_rings)
        .export("links", ["from", "to", "sum"], all_links)
        .longer_history(Reads::LookUps)
        .longer_history(Reads::Feeds)
        .read_routes(routes)
}
