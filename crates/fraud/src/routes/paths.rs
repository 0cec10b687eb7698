//! Why an account is in its ring: a shortest path to another account, or to any that is flagged.

use axum::extract::State;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tidewater::{Problem, Query, Workers};
use tidewater_rings::{Search, shortest_path};
use utoipa::{IntoParams, ToSchema};

use super::ids::{Id, Naming};
use super::replies::Heading;
use super::requests::{MOST_LINKS, When};
use crate::reads::path_to_flagged;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Ends {
    /// The account that the path begins with.
    from: String,
    /// The account that it ends with.
    to: Option<String>,
    /// In place of `to`: end with the nearest flagged account.
    #[serde(default)]
    to_flagged: bool,
}

/// A shortest path.
#[derive(Serialize, ToSchema)]
pub struct ShortestPath {
    #[serde(flatten)]
    heading: Heading,
    /// Its accounts in order, with both ends, or null if there is no such path.
    path: Option<Vec<Id>>,
}

/// A shortest path between two accounts, or from one to the nearest that is flagged.
#[utoipa::path(
    get,
    path = "/v1/paths",
    params(Ends, When),
    responses(
        (status = 200, body = ShortestPath),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn path(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Query(Ends { from, to, to_flagged }): Query<Ends>,
    Query(when): Query<When>,
) -> Result<Json<ShortestPath>, Problem> {
    if to.is_some() == to_flagged {
        return Err(Problem::bad_request("give either `to` or `to_flagged=true`"));
    }
    naming.check("from", &from)?;
    to.iter().try_for_each(|to| naming.check("to", to).map(drop))?;
    let _turn = workers.long_read().await?;
    let job = when.snapshot(&workers).await?;
    let start = naming.code(&job, "from", &from).await?;
    let search = match &to {
        Some(to) => {
            shortest_path(&job, (start, naming.code(&job, "to", to).await?), MOST_LINKS).await?
        }
        None => path_to_flagged(&job, start, MOST_LINKS).await?,
    };
    // Two texts that no row has named may have got one code.
    let are_distinct = !naming.0.are_numbers() && to.as_ref().is_some_and(|to| *to != from);
    let path = match search {
        Search::Path(path) if path.len() > 1 || !are_distinct => {
            let mut names = naming.names(&job, path.clone()).await?;
            names.learn(start, &from);
            Some(names.of_all(&path))
        }
        Search::Path(_) | Search::NoPath => None,
        Search::OverLimit => {
            let to = to.as_deref().unwrap_or("a flagged account");
            return Err(Problem::search_limit(format!(
                "{from} and {to} are in one ring, but are too far apart for one search; export \
                 `links`, and search those"
            )));
        }
    };
    Ok(Json(ShortestPath { heading: Heading::new(&job, &naming).await?, path }))
}
