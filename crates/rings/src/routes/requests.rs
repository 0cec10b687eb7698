//! What the routes share: ids, the choice of an epoch, pages, and long replies.

use std::fmt;

use axum::Json;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater::{Epoch, Problem, Snapshot, Workers};
use utoipa::{IntoParams, ToSchema};

const DEFAULT_PAGE: usize = 1000;
pub const LARGEST_PAGE: usize = 10_000;
/// A larger JSON number may have been rounded on its way here.
const LARGEST_EXACT_NUMBER: u64 = (1 << 53) - 1;

/// An account or a ring. It is a string, because JSON numbers cannot hold 64 bits.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = String)]
pub struct Id(pub u64);

#[derive(Serialize, ToSchema)]
pub struct Link {
    pub from: Id,
    pub to: Id,
    /// The sum of the link's deltas, which is above zero.
    pub sum: i64,
}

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

/// A request for one page of a list whose items are ordered by `N` numbers.
pub struct Page<const N: usize> {
    pub snapshot: Snapshot,
    pub after: Option<[u64; N]>,
    pub limit: usize,
}

impl When {
    pub async fn snapshot(&self, workers: &Workers) -> Result<Snapshot, Problem> {
        workers.as_of(self.epoch.map(Epoch)).await
    }
}

impl<const N: usize> Page<N> {
    pub async fn new(workers: &Workers, when: When, paging: Paging) -> Result<Self, Problem> {
        let parse = |text: String| {
            let numbers: Option<Vec<u64>> = text.split('-').map(|it| it.parse().ok()).collect();
            let why = || Problem::bad_request("`after` must be the `next` of the page before");
            numbers.and_then(|it| it.try_into().ok()).ok_or_else(why)
        };
        let after = paging.after.map(parse).transpose()?;
        // Pages of different epochs would add up to a list that no epoch ever had.
        if after.is_some() && when.epoch.is_none() {
            return Err(Problem::bad_request(
                "`after` needs `epoch`: give the `epoch` of the first page with every later page",
            ));
        }
        let limit = match paging.limit.unwrap_or(DEFAULT_PAGE) {
            0 => return Err(Problem::bad_request("`limit` must be at least 1")),
            limit => limit.min(LARGEST_PAGE),
        };
        Ok(Self { snapshot: when.snapshot(workers).await?, after, limit })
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

/// A reply with so many `rows`. A long one is written where it holds up no other request.
pub async fn reply(
    rows: usize,
    body: impl Serialize + Send + 'static,
) -> Result<Response, Problem> {
    let write = move || Ok(Json(body).into_response());
    if rows > DEFAULT_PAGE { tidewater::compute(write).await } else { write() }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(IdVisitor)
    }
}

struct IdVisitor;

impl de::Visitor<'_> for IdVisitor {
    type Value = Id;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an unsigned 64-bit id, as a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
        text.parse().map(Id).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Id, E> {
        let why = || E::custom("a number this large may have been rounded; send it as a string");
        (number <= LARGEST_EXACT_NUMBER).then_some(Id(number)).ok_or_else(why)
    }
}
