//! axum's extractors, rejecting with a [`Problem`] where axum would with plain text.

use axum::extract::{self, FromRequestParts};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;

use crate::problem::Problem;

/// The parameters in a route's path.
#[derive(Debug)]
pub struct Path<T>(pub T);

/// The parameters after the `?`. The route's description must list them, under `params` and with
/// `parameter_in = Query`: a request that has any other gets `400`.
#[derive(Debug)]
pub struct Query<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|it| Path(it.0)).map_err(|it| Problem::bad_request(it.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = extract::Query::try_from_uri(&parts.uri);
        query.map(|it| Query(it.0)).map_err(|it| Problem::bad_request(it.body_text()))
    }
}
