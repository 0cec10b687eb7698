//! What the routes share: the choice of an epoch, pages, and long replies.

use axum::Json;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater::{Epoch, Problem, Snapshot, Workers};
use utoipa::IntoParams;

const DEFAULT_PAGE: usize = 1000;
pub const LARGEST_PAGE: usize = 10_000;
/// About what a row takes while its page is gathered and written.
pub const ROW_BYTES: usize = 384;
/// The most links that one search reads. It keeps some tens of bytes for each.
pub const MOST_LINKS: usize = 1_000_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct When {
    /// An announced epoch. By default, the latest.
    epoch: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The `next` of the previous page. It is refused without that page's `epoch`.
    after: Option<String>,
    /// How many to return at most: 1,000 by default, and never over 10,000.
    limit: Option<usize>,
}

/// How to name the accounts `.` and `..`, which browsers and HTTP libraries drop from a path.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct InQuery {
    /// The account, if the path has `-` in its place. The ids `.` and `..` need this.
    id: Option<String>,
}

/// A request for one page of a list whose items are ordered by `N` numbers.
pub struct Page<const N: usize> {
    pub snapshot: Snapshot,
    pub after: Option<[u64; N]>,
    pub limit: usize,
    _room: Box<dyn Send + Sync>,
}

impl When {
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch.map(Epoch)
    }

    pub async fn snapshot(&self, workers: &Workers) -> Result<Snapshot, Problem> {
        workers.as_of(self.epoch()).await
    }
}

impl InQuery {
    /// The account that a request is about.
    pub fn or(self, in_path: String) -> Result<String, Problem> {
        match self.id {
            Some(_) if in_path != "-" => Err(Problem::bad_request(
                "with `id`, the path must have `-` in place of the account",
            )),
            id => Ok(id.unwrap_or(in_path)),
        }
    }
}

impl Paging {
    /// What the page comes after, and its limit.
    pub fn parse<const N: usize>(self) -> Result<(Option<[u64; N]>, usize), Problem> {
        let parse = |text: String| {
            let numbers: Option<Vec<u64>> = text.split('-').map(|it| it.parse().ok()).collect();
            let why = || Problem::bad_request("`after` must be the `next` of the page before");
            numbers.and_then(|it| it.try_into().ok()).ok_or_else(why)
        };
        match self.limit.unwrap_or(DEFAULT_PAGE) {
            0 => Err(Problem::bad_request("`limit` must be at least 1")),
            limit => Ok((self.after.map(parse).transpose()?, limit.min(LARGEST_PAGE))),
        }
    }
}

impl<const N: usize> Page<N> {
    pub async fn new(workers: &Workers, when: When, paging: Paging) -> Result<Self, Problem> {
        let (after, limit) = paging.parse()?;
        // Pages of different epochs would add up to a list that no epoch ever had.
        if after.is_some() && when.epoch.is_none() {
            return Err(Problem::bad_request(
                "`after` needs `epoch`: give the `epoch` of the first page with every later page",
            ));
        }
        let room = Box::new(workers.room(limit * ROW_BYTES).await?);
        Ok(Self { snapshot: when.snapshot(workers).await?, after, limit, _room: room })
    }

    /// Cuts `items`, which has one more than a page if there is another, and returns `next`.
    pub fn cut<T>(&self, items: &mut Vec<T>, key: impl Fn(&T) -> [u64; N]) -> Option<String> {
        let last = (items.len() > self.limit).then(|| key(&items[self.limit - 1]));
        items.truncate(self.limit);
        last.map(|last| self.next(last))
    }

    /// The `next` of a page that ends with `last`. The epoch is held for the page that follows.
    pub fn next(&self, last: [u64; N]) -> String {
        self.snapshot.hold();
        last.map(|number| number.to_string()).join("-")
    }
}

pub fn json_in<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    Json::from_bytes(body).map(|it| it.0).map_err(|why| Problem::bad_request(why.body_text()))
}

/// A reply with so many `rows`. A long one is written where it holds up no other request.
pub async fn reply(
    rows: usize,
    body: impl Serialize + Send + 'static,
) -> Result<Response, Problem> {
    let write = move || Ok(Json(body).into_response());
    if rows > DEFAULT_PAGE { tidewater::compute(write).await } else { write() }
}
