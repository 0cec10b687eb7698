//! Following alerts. Each epoch's are fetched once it is announced, so they are as ordered as that.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

use super::replies::{AccountId, Alert, Id};
use crate::announcements::{Announcement, Announcements};
use crate::call::{Call, Kind};
use crate::error::{Error, parse};
use crate::failover::fetch;
use crate::history::Position;
use crate::nodes::Nodes;

/// An alert's lists may take 90 kB, so pages are kept well below the most that a node gives.
const PAGE: usize = 1000;

/// Alerts as they become final: see [`Client::alerts`](crate::Client::alerts).
pub struct Alerts<I = Id> {
    nodes: Nodes,
    announcements: Announcements,
    max_size: u64,
    /// The epoch that is being read, and the query for its next page.
    unfinished: Option<(Announcement, String)>,
    ids: PhantomData<I>,
}

/// Some of an epoch's alerts. Every epoch has at least one page, which may be empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlertPage<I = Id> {
    /// An announced epoch.
    pub epoch: u64,
    /// When it closed, in RFC 3339.
    pub closed_at: Option<String>,
    /// The chain that it was announced with.
    pub chain: String,
    /// Whether a `load` was unfinished when it closed, so that the rings may hold only part of it.
    pub loading: bool,
    /// The alerts.
    pub rings: Vec<Alert<I>>,
    /// It is `None` on the epoch's last page.
    pub next: Option<String>,
}

impl<I> AlertPage<I> {
    /// On an epoch's last page, what to store in order to [resume](crate::Client::remember) after it.
    pub fn position(&self) -> Option<Position> {
        self.next.is_none().then(|| Position { epoch: self.epoch, chain: self.chain.clone() })
    }
}

impl Alerts {
    pub(crate) fn new(nodes: Nodes, announcements: Announcements, max_size: Option<u64>) -> Self {
        let max_size = max_size.unwrap_or(u64::MAX);
        Self { nodes, announcements, max_size, unfinished: None, ids: PhantomData }
    }

    /// The same, with ids as text. That works in any cluster.
    pub fn with_text_ids(self) -> Alerts<String> {
        let Self { nodes, announcements, max_size, unfinished, ids: _ } = self;
        Alerts { nodes, announcements, max_size, unfinished, ids: PhantomData }
    }
}

impl<I: AccountId> Alerts<I> {
    /// Waits for the next page. It is safe to cancel, and no error skips a page.
    pub async fn next(&mut self) -> Result<AlertPage<I>, Error> {
        let (Announcement { epoch, chain, .. }, after) = match &mut self.unfinished {
            Some(unfinished) => unfinished,
            none => none.insert((self.announcements.next().await?, String::new())),
        };
        let path = format!("/v1/alerts/{epoch}?max_size={}&limit={PAGE}{after}", self.max_size);
        let call = Call { path, kind: Kind::ReadAs { accept: "application/json; left=once" } };
        let mut page: AlertPage<I> = parse(&fetch(&self.nodes, call).await?)?;
        for place in 0..page.rings.len() {
            if let Some(earlier) =
                page.rings[place].left_as.take().and_then(|it| page.rings.get(it))
            {
                page.rings[place].left = earlier.left.clone();
            }
        }
        if page.chain != *chain {
            return Err(Error::HistoryChanged { epoch: *epoch });
        }
        match &page.next {
            Some(next) => *after = format!("&after={next}"),
            None => self.unfinished = None,
        }
        Ok(page)
    }
}
