//! Refuses a query parameter that its route does not take.
//!
//! A misspelt parameter that was ignored would get the answer to another question: `?epcoh=0` would
//! be answered for the latest epoch. So a route takes exactly the parameters that `/openapi.json`
//! lists for it, and no handler runs for a request that has any other. A route needs no code of its
//! own for this, and one that is not described takes no parameters.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::OpenApi;
use utoipa::openapi::path::{ParameterIn, PathItem};

use crate::problem::Problem;

/// The names of the query parameters that each route takes, by path and then by method.
pub(super) struct Parameters(HashMap<String, HashMap<Method, Vec<String>>>);

impl Parameters {
    pub(super) fn described_in(description: &OpenApi) -> Parameters {
        let paths = description.paths.paths.iter();
        Parameters(paths.map(|(path, item)| (path.clone(), names_by_method(item))).collect())
    }

    fn taken_by(&self, path: &str, method: &Method) -> Option<&[String]> {
        let methods = self.0.get(path)?;
        // A `HEAD` with no handler of its own is served by the one for `GET`.
        let implied = || methods.get(&Method::GET).filter(|_| method == Method::HEAD);
        methods.get(method).or_else(implied).map(Vec::as_slice)
    }
}

fn names_by_method(item: &PathItem) -> HashMap<Method, Vec<String>> {
    let operations = [
        (Method::GET, &item.get),
        (Method::HEAD, &item.head),
        (Method::PUT, &item.put),
        (Method::POST, &item.post),
        (Method::PATCH, &item.patch),
        (Method::DELETE, &item.delete),
        (Method::OPTIONS, &item.options),
        (Method::TRACE, &item.trace),
    ];
    let described = operations.into_iter().filter_map(|(method, operation)| {
        let all = item.parameters.iter().chain(&operation.as_ref()?.parameters).flatten();
        let in_query = all.filter(|parameter| parameter.parameter_in == ParameterIn::Query);
        Some((method, in_query.map(|parameter| parameter.name.clone()).collect()))
    });
    described.collect()
}

/// Passes a request on to its route, unless it has a parameter that the route does not take.
pub(super) async fn check(
    State(parameters): State<Arc<Parameters>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let taken = parameters.taken_by(path.as_str(), request.method()).unwrap_or_default();
    let mut given = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());
    match given.find(|(name, _)| !taken.iter().any(|it| it == name)) {
        None => Ok(next.run(request).await),
        Some((name, _)) => {
            let list = match taken {
                [] => "none".to_owned(),
                names => format!("only `{}`", names.join("`, `")),
            };
            Err(Problem::bad_request(format!(
                "`{name}` is not a query parameter of this route; /openapi.json lists {list}"
            )))
        }
    }
}
