//! Why two accounts are in one ring: a shortest path between them.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewater::{Moment, Problem, Query, Workers};
use utoipa::{IntoParams, ToSchema};

use super::requests::{Id, When};
use crate::history::paths::{Search, shortest_path};

/// The most links that one search reads. It keeps some tens of bytes for each.
const MOST_LINKS: usize = 1_000_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Ends {
    /// The account that the path begins with.
    #[param(value_type = String)]
    from: u64,
    /// The account that it ends with.
    #[param(value_type = String)]
    to: u64,
}

/// A shortest path.
#[derive(Serialize, ToSchema)]
pub struct ShortestPath {
    #[serde(flatten)]
    moment: Moment,
    /// Its accounts in order, with both ends, or null if those are in different rings.
    path: Option<Vec<Id>>,
}

/// A shortest path between two accounts.
#[utoipa::path(
    get,
    path = "/v1/paths",
    params(Ends, When),
    responses((status = 200, body = ShortestPath), (status = "default", body = Problem)),
)]
pub async fn path(
    State(workers): State<Workers>,
    Query(Ends { from, to }): Query<Ends>,
    Query(when): Query<When>,
) -> Result<Json<ShortestPath>, Problem> {
    let _turn = workers.long_read().await?;
    let snapshot = when.snapshot(&workers).await?;
    let path = match shortest_path(&snapshot, (from, to), MOST_LINKS).await? {
        Search::Path(path) => Some(path.into_iter().map(Id).collect()),
        Search::NoPath => None,
        Search::OverLimit => {
            return Err(Problem::search_limit(format!(
                "{from} and {to} are in one ring, but are too far apart for one search; export \
                 `links`, and search those"
            )));
        }
    };
    Ok(Json(ShortestPath { moment: snapshot.moment().await?, path }))
}
