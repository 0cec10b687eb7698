//! The rings job's look-ups and lists.

use std::fmt::Display;
use std::marker::PhantomData;
use std::ops::RangeInclusive;

use futures_util::{StreamExt, TryStreamExt, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;

use super::replies::{Account, AccountId, Evidence, Hub, Id, Link, Read, Ring};
use crate::batch::Batch;
use crate::call::{Call, Kind};
use crate::error::{Error, parse};
use crate::failover::fetch;
use crate::nodes::Nodes;

/// The most that one request may ask for.
const LARGEST_PAGE: usize = 10_000;
/// A body may have 1 MiB, and no id takes over 2 KiB of it.
const FULL_BODY_BYTES: usize = (1 << 20) - 2048;
const LOOKUPS_AT_A_TIME: usize = 8;

/// Reads the rings job as of one epoch: see [`Client::rings`](crate::Client::rings).
#[derive(Clone)]
pub struct Rings<I = Id> {
    nodes: Nodes,
    epoch: Option<u64>,
    allowed_ids: Vec<String>,
    ids: PhantomData<fn() -> I>,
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
    pub(crate) fn new(nodes: Nodes, epoch: Option<u64>) -> Self {
        Self { nodes, epoch, allowed_ids: Vec::new(), ids: PhantomData }
    }

    /// The same reads, with ids as text. That works in any cluster.
    pub fn with_text_ids(self) -> Rings<String> {
        Rings {
            nodes: self.nodes,
            epoch: self.epoch,
            allowed_ids: self.allowed_ids,
            ids: PhantomData,
        }
    }
}

impl<I: AccountId> Rings<I> {
    /// The ring of each account, in the same order. Any number may be given, and all are of one epoch.
    pub async fn lookup(&self, accounts: &[I::Given]) -> Result<Read<Vec<Account<I>>>, Error> {
        self.lookup_assuming(accounts, &[]).await
    }

    /// The same reads, but vouching that these `ids` of assumed links are real, though they look like missing values
    /// or rounded numbers. `*` stands for all.
    #[must_use]
    pub fn allowing_ids(self, ids: &[String]) -> Self {
        Self { allowed_ids: ids.into(), ..self }
    }

    /// [`Rings::lookup`], as if up to 100 more `links` existed. Nothing is stored.
    pub async fn lookup_assuming(
        &self,
        mut accounts: &[I::Given],
        links: &[[I::Given; 2]],
    ) -> Result<Read<Vec<Account<I>>>, Error> {
        let start = start_of_body(links, &self.allowed_ids);
        let mut all = self.lookup_page(take_body(&start, &mut accounts)).await?;
        let pinned = Self { epoch: Some(all.epoch), ..self.clone() };
        let bodies =
            std::iter::from_fn(|| (!accounts.is_empty()).then(|| take_body(&start, &mut accounts)));
        let pages = Vec::from_iter(bodies.map(|body| pinned.lookup_page(body)));
        let mut pages = stream::iter(pages).buffered(LOOKUPS_AT_A_TIME);
        while let Some(page) = pages.try_next().await? {
            all.found.extend(page.found);
        }
        Ok(all)
    }

    /// The rings of those `sizes`, which begin at 2 or more, with the largest first.
    pub fn largest(&self, sizes: RangeInclusive<u64>) -> Pages<Ring<I>> {
        self.pages(format!("/v1/rings?min_size={}&max_size={}", sizes.start(), sizes.end()))
    }

    /// The same, but only those that have a flagged member. Their sizes may begin at 1.
    pub fn flagged(&self, sizes: RangeInclusive<u64>) -> Pages<Ring<I>> {
        self.pages(format!("{}&flagged=true", self.largest(sizes).path))
    }

    /// The members of an account's ring, in ascending order.
    pub fn members(&self, account: I::Given) -> Pages<I> {
        self.pages(about("rings", account, "members"))
    }

    /// Those of them that are of one kind.
    pub fn members_of_kind(&self, account: I::Given, kind: &str) -> Pages<I> {
        self.pages(format!("{}kind={}", self.members(account).path, escaped(kind)))
    }

    /// An account's own links, whether they connect or not.
    pub fn links(&self, account: I::Given) -> Pages<Link<I>> {
        self.pages(about("accounts", account, "links"))
    }

    /// All the links of an account's ring, each once.
    pub fn ring_links(&self, account: I::Given) -> Pages<Link<I>> {
        self.pages(about("rings", account, "links"))
    }

    /// The 100 accounts with the most links.
    pub async fn hubs(&self) -> Result<Read<Vec<Hub<I>>>, Error> {
        self.read("/v1/hubs?", Kind::Read).await
    }

    /// A shortest path, with both its ends, unless they are in different rings.
    pub async fn path(&self, from: I::Given, to: I::Given) -> Result<Read<Option<Vec<I>>>, Error> {
        self.read(&format!("/v1/paths?from={}&to={}", escaped(from), escaped(to)), Kind::Read).await
    }

    /// A shortest path to any flagged account, unless the ring has none.
    pub async fn path_to_flagged(&self, from: I::Given) -> Result<Read<Option<Vec<I>>>, Error> {
        self.read(&format!("/v1/paths?from={}&to_flagged=true", escaped(from)), Kind::Read).await
    }

    /// An account's whole ring. Above 100,000 members, the error's code is `ring-too-large`.
    pub async fn evidence(&self, account: I::Given) -> Result<Evidence<I>, Error> {
        self.read(&about("rings", account, "evidence"), Kind::Read).await
    }

    async fn lookup_page(&self, body: Vec<u8>) -> Result<Read<Vec<Account<I>>>, Error> {
        let body = Batch::json(body);
        let reply = self.fetch("/v1/lookup?", Kind::Post(body)).await?;
        // The pages of one look-up share a task, which could parse only a million accounts a second.
        tokio::task::spawn_blocking(move || parse(&reply)).await.expect("parsing does not panic")
    }

    fn pages<T>(&self, path: String) -> Pages<T> {
        let rings = Rings::new(self.nodes.clone(), self.epoch);
        Pages { rings, path, after: Some(String::new()), items: PhantomData }
    }

    async fn read<T: DeserializeOwned>(&self, path: &str, kind: Kind<'_>) -> Result<T, Error> {
        parse(&self.fetch(path, kind).await?)
    }

    async fn fetch(&self, path: &str, kind: Kind<'_>) -> Result<bytes::Bytes, Error> {
        let epoch = self.epoch.map_or(String::new(), |epoch| format!("&epoch={epoch}"));
        fetch(&self.nodes, Call { path: format!("{path}{epoch}"), kind }).await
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

/// The body of a look-up, up to its first account. An earlier release refuses even an empty `assuming`.
fn start_of_body(links: &[[impl Display; 2]], allowed_ids: &[String]) -> String {
    let links = Vec::from_iter(links.iter().map(|it| it.each_ref().map(ToString::to_string)));
    let lists =
        [("assuming", serde_json::json!(links)), ("allow_ids", serde_json::json!(allowed_ids))];
    let given = lists.iter().filter(|it| it.1 != serde_json::json!([]));
    format!(
        r#"{{{}"accounts":["#,
        String::from_iter(given.map(|(name, list)| format!(r#""{name}":{list},"#)))
    )
}

/// The body of a look-up of as many of the first `accounts` as fit, which it takes away.
fn take_body(start: &str, accounts: &mut &[impl Display]) -> Vec<u8> {
    let (mut body, mut count) = (start.as_bytes().to_vec(), 0);
    while count < LARGEST_PAGE
        && body.len() < FULL_BODY_BYTES
        && let Some(account) = accounts.split_off_first()
    {
        body.extend((count > 0).then_some(b','));
        serde_json::to_writer(&mut body, &format_args!("{account}")).expect("an id is plain text");
        count += 1;
    }
    [&body[..], b"]}"].concat()
}

/// A route about one account, up to where more parameters may follow. URLs drop `.` and `..` from paths.
fn about(collection: &str, account: impl Display, what: &str) -> String {
    match account.to_string().as_str() {
        dots @ ("." | "..") => format!("/v1/{collection}/-/{what}?id={dots}&"),
        id => format!("/v1/{collection}/{}/{what}?", escaped(id)),
    }
}

fn escaped(text: impl Display) -> String {
    utf8_percent_encode(&text.to_string(), NON_ALPHANUMERIC).to_string()
}
