//! The rings job's reads, with ids as numbers.

use std::marker::PhantomData;
use std::ops::RangeInclusive;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::batch::Batch;
use crate::call::{Call, Kind};
use crate::error::{Error, parse};
use crate::failover::fetch;
use crate::nodes::Nodes;

/// The most that one request may ask for.
const LARGEST_PAGE: usize = 10_000;
const LOOKUPS_AT_A_TIME: usize = 4;

/// Reads the rings job as of one epoch: see [`Client::rings`](crate::Client::rings).
#[derive(Clone)]
pub struct Rings {
    pub(crate) nodes: Nodes,
    pub(crate) epoch: Option<u64>,
}

/// What was read, and the epoch that it is true of.
#[derive(Clone, Debug, Deserialize)]
pub struct Read<T> {
    /// An announced epoch.
    pub epoch: u64,
    /// When it closed, in RFC 3339.
    pub closed_at: Option<String>,
    /// What was asked for.
    #[serde(alias = "accounts", alias = "rings", alias = "hubs")]
    #[serde(alias = "members", alias = "links", alias = "path")]
    pub found: T,
    next: Option<String>,
}

/// An account or a ring. In JSON it is a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

/// An account, and the ring that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The account.
    pub account: Id,
    /// The smallest account that it is connected to.
    pub ring: Id,
    /// How many accounts the ring has.
    pub size: u64,
}

/// Accounts that are connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring {
    /// The smallest of them.
    pub ring: Id,
    /// How many they are.
    pub size: u64,
}

/// An account with many links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hub {
    /// The account.
    pub account: Id,
    /// How many links it has.
    pub degree: u64,
    /// Whether its links join accounts into rings.
    pub connects: bool,
}

/// A link that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// One of its accounts.
    pub from: Id,
    /// The other.
    pub to: Id,
    /// The sum of its deltas.
    pub sum: i64,
}

/// A long list. All its pages are of the first one's epoch.
pub struct Pages<T> {
    rings: Rings,
    /// With its query, which may be empty.
    path: String,
    /// What to add to that for the next page, unless the last has been read.
    after: Option<String>,
    items: PhantomData<T>,
}

impl Rings {
    /// The ring of each account, in the same order. Any number may be given, and all are of one epoch.
    pub async fn lookup(&self, accounts: &[u64]) -> Result<Read<Vec<Account>>, Error> {
        let (first, rest) = accounts.split_at(accounts.len().min(LARGEST_PAGE));
        let mut all = self.lookup_page(first).await?;
        let pinned = Self { epoch: Some(all.epoch), ..self.clone() };
        let pages = Vec::from_iter(rest.chunks(LARGEST_PAGE).map(|some| pinned.lookup_page(some)));
        let mut pages = stream::iter(pages).buffered(LOOKUPS_AT_A_TIME);
        while let Some(page) = pages.try_next().await? {
            all.found.extend(page.found);
        }
        Ok(all)
    }

    /// The rings of those `sizes`, which begin at 2 or more, with the largest first.
    pub fn largest(&self, sizes: RangeInclusive<u64>) -> Pages<Ring> {
        self.pages(format!("/v1/rings?min_size={}&max_size={}", sizes.start(), sizes.end()))
    }

    /// The members of an account's ring, in ascending order.
    pub fn members(&self, account: u64) -> Pages<Id> {
        self.pages(format!("/v1/rings/{account}/members?"))
    }

    /// An account's own links.
    pub fn links(&self, account: u64) -> Pages<Link> {
        self.pages(format!("/v1/accounts/{account}/links?"))
    }

    /// All the links of an account's ring, each once.
    pub fn ring_links(&self, account: u64) -> Pages<Link> {
        self.pages(format!("/v1/rings/{account}/links?"))
    }

    /// The 100 accounts with the most links.
    pub async fn hubs(&self) -> Result<Read<Vec<Hub>>, Error> {
        self.read("/v1/hubs?", Kind::Read).await
    }

    /// A shortest path, with both its ends, unless they are in different rings.
    pub async fn path(&self, from: u64, to: u64) -> Result<Read<Option<Vec<Id>>>, Error> {
        self.read(&format!("/v1/paths?from={from}&to={to}"), Kind::Read).await
    }

    async fn lookup_page(&self, accounts: &[u64]) -> Result<Read<Vec<Account>>, Error> {
        #[derive(Serialize)]
        struct Lookup {
            accounts: Vec<Id>,
        }
        let lookup = Lookup { accounts: accounts.iter().copied().map(Id).collect() };
        let body = serde_json::to_vec(&lookup).expect("ids are plain data").into();
        self.read("/v1/lookup?", Kind::Post(Batch { content_type: "application/json", body })).await
    }

    fn pages<T>(&self, path: String) -> Pages<T> {
        Pages { rings: self.clone(), path, after: Some(String::new()), items: PhantomData }
    }

    async fn read<T: DeserializeOwned>(
        &self,
        path: &str,
        kind: Kind<'_>,
    ) -> Result<Read<T>, Error> {
        let epoch = self.epoch.map_or(String::new(), |epoch| format!("&epoch={epoch}"));
        parse(&fetch(&self.nodes, Call { path: format!("{path}{epoch}"), kind }).await?)
    }
}

impl<T: DeserializeOwned> Pages<T> {
    /// The next page, of at most `limit` items and never over 10,000, or `None` after the last.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Read<Vec<T>>>, Error> {
        let Some(after) = &self.after else { return Ok(None) };
        let path = format!("{}{after}&limit={limit}", self.path);
        let page: Read<Vec<T>> = self.rings.read(&path, Kind::Read).await?;
        self.rings.epoch = Some(page.epoch);
        self.after = page.next.as_ref().map(|next| format!("&after={next}"));
        Ok(Some(page))
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer)?.parse().map(Id).map_err(serde::de::Error::custom)
    }
}
