//! The handle to a cluster.

use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::announcements::Announcements;
use crate::batch::Batch;
use crate::bookmark::{Bookmark, Page};
use crate::call::{Call, Kind};
use crate::doubts::Doubts;
use crate::error::{Error, parse};
use crate::export::{Exported, Format, export, path_of};
use crate::failover::fetch;
use crate::follower::Follower;
use crate::history::{History, Position, subscribe_after};
use crate::kept::KeptAnnouncements;
use crate::nodes::{Nodes, Options};
use crate::producer::Producer;
use crate::rings::{Alerts, Rings};
use crate::tokens::Tokens;

/// A connection to a cluster through any of its nodes. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    nodes: Nodes,
    history: History,
    doubts: Doubts,
}

/// The part of `GET /v1/status` that programs act on. For the rest, use [`Client::get_json`].
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The epoch that new batches join.
    pub open_epoch: u64,
    /// The epoch that they join instead, while earlier ones that a salvage has reopened are not closed again.
    #[serde(default)]
    pub reopened_until: Option<u64>,
    /// The latest announced epoch.
    pub announced_epoch: Option<u64>,
    /// How often epochs close by themselves, unless they close only on request.
    pub epoch_every_ms: Option<u64>,
    /// How many producers with lasting names have ever sent a batch. Sessions do not count.
    #[serde(default)]
    pub producer_names: u64,
    /// How many workers one replica has.
    #[serde(default)]
    pub workers: u64,
    /// What the cluster shares with those that it was salvaged or restored from.
    #[serde(default)]
    pub lineage: Option<String>,
}

impl Client {
    /// A client for the nodes at these `HOST:PORT` addresses, without credentials.
    pub fn new(addresses: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, Error> {
        Self::with_options(addresses, Options::default())
    }

    /// A client for the nodes at these `HOST:PORT` addresses. Nothing is sent until it is used.
    pub fn with_options(
        addresses: impl IntoIterator<Item: AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let nodes = Nodes::new(addresses, options)?;
        Ok(Self { nodes, history: History::default(), doubts: Doubts::default() })
    }

    /// A client that prefers a node `steps` further down the list. Use several to spread a load.
    #[must_use]
    pub fn shifted(&self, steps: usize) -> Self {
        Self { nodes: self.nodes.shifted(steps), ..self.clone() }
    }

    /// This client, on its own connections, but sharing what `other` learns of the cluster's id and
    /// membership. Both must be for the same cluster.
    #[must_use]
    pub fn informed_by(self, other: &Client) -> Self {
        Self { nodes: self.nodes.informed_by(&other.nodes), ..self }
    }

    /// The same client, but giving up on a request after `stall_timeout` without progress.
    #[must_use]
    pub fn with_stall_timeout(mut self, stall_timeout: Duration) -> Self {
        self.nodes.stall_timeout = stall_timeout;
        self
    }

    /// How many nodes this client knows of.
    pub fn node_count(&self) -> usize {
        self.nodes.count()
    }

    /// The cluster's id, once any node has told it.
    pub fn cluster(&self) -> Option<&str> {
        self.nodes.cluster()
    }

    /// The latest version of the cluster's membership that this client has heard of.
    pub fn membership(&self) -> u64 {
        self.nodes.membership.load(Relaxed)
    }

    /// Takes up a [`membership`](Self::membership) that was heard of before this client was made, from
    /// the same cluster. A machine that was restored from before that version then does not serve it.
    pub fn remember_membership(&self, version: u64) {
        self.nodes.membership.fetch_max(version, Relaxed);
    }

    /// A sender of batches to `input`. No two producers may share a `name`.
    ///
    /// The cluster keeps each name for good, and rations them after the first million. If you would
    /// have to make one up, use [`Client::session`].
    pub fn producer(&self, input: &str, name: &str) -> Producer {
        Producer::new(self.nodes.clone(), self.doubts.clone(), input, name)
    }

    /// A sender of batches to `input` whose name is made up, and costs the cluster nothing once its
    /// batches are forgotten. That ends the session, so after 300 epochs without a batch, make
    /// another: this one's batches then fail with the code `gone`.
    pub async fn session(&self, input: &str) -> Result<Producer, Error> {
        let mut unique = [0; 16];
        getrandom::fill(&mut unique).expect("the system has random numbers");
        let (began, unique) = (self.status().await?.open_epoch, u128::from_le_bytes(unique));
        let cluster = self.cluster().unwrap_or_default();
        Ok(self.producer(input, &format!("session~{began}~{cluster}~{unique:032x}")))
    }

    /// Fixes the contents of `epoch` for good.
    pub async fn close(&self, epoch: u64) -> Result<(), Error> {
        let path = format!("/v1/epochs/{epoch}/close");
        fetch(&self.nodes, Call { path, kind: Kind::Commit }).await.map(drop)
    }

    /// Says that producer `part` of `parts` has finished with `epoch`. It closes once all have.
    pub async fn close_part(&self, epoch: u64, part: u64, parts: u64) -> Result<(), Error> {
        let path = format!("/v1/epochs/{epoch}/close?part={part}/{parts}");
        fetch(&self.nodes, Call { path, kind: Kind::Commit }).await.map(drop)
    }

    /// Closes `epoch` with a time of the caller's, to replay history, or votes for that as one `part` of
    /// so many. `at` is RFC 3339, or `now` to end a replay.
    pub async fn close_at(
        &self,
        epoch: u64,
        part: Option<(u64, u64)>,
        at: &str,
    ) -> Result<(), Error> {
        let part = part.map_or(String::new(), |(part, parts)| format!("&part={part}/{parts}"));
        let path = self.with_query(&format!("/v1/epochs/{epoch}/close"), &[("at", at)]) + &part;
        fetch(&self.nodes, Call { path, kind: Kind::Commit }).await.map(drop)
    }

    /// Closes `epoch`, `at` that time or with none, unless a producer's vote waits for other votes or for
    /// batches. The error's code is then `conflict`.
    pub async fn close_unless_voted(&self, epoch: u64, at: Option<&str>) -> Result<(), Error> {
        let query =
            Vec::from_iter(at.map(|at| ("at", at)).into_iter().chain([("unless_voted", "true")]));
        let path = self.with_query(&format!("/v1/epochs/{epoch}/close"), &query);
        fetch(&self.nodes, Call { path, kind: Kind::Commit }).await.map(drop)
    }

    /// Fails as closing the open epoch would, `at` that time or with none. It closes nothing.
    pub async fn check_close_at(&self, at: Option<&str>) -> Result<(), Error> {
        let path = self.with_query("/v1/closing", at.map(|at| ("at", at)).as_slice());
        self.get_json(&path).await.map(|_: serde::de::IgnoredAny| ())
    }

    /// The bookmark with this `name`. If there is none, its version is 0 and its value is empty.
    pub async fn bookmark(&self, name: &str) -> Result<Bookmark, Error> {
        let found = self.bookmarks(name).await?.into_iter().find(|it| it.name == name);
        Ok(found.unwrap_or(Bookmark { name: name.to_owned(), version: 0, value: String::new() }))
    }

    /// The bookmarks whose names begin with `prefix`, in the order of their names.
    pub async fn bookmarks(&self, prefix: &str) -> Result<Vec<Bookmark>, Error> {
        let (mut found, mut after) = (Vec::new(), String::new());
        loop {
            let path = self.with_query("/v1/bookmarks", &[("prefix", prefix), ("after", &after)]);
            let Page { bookmarks, next, .. } = self.get_json(&path).await?;
            found.extend(bookmarks);
            let Some(next) = next else { return Ok(found) };
            after = next;
        }
    }

    /// Saves the [next](Bookmark::next) version of a bookmark. If someone else has saved that version
    /// first, the error's code is `conflict`.
    pub async fn set_bookmark(&self, bookmark: &Bookmark) -> Result<(), Error> {
        let Bookmark { name, version, value } = bookmark;
        let query = [("name", &**name), ("version", &version.to_string()), ("value", value)];
        let mut path = self.with_query("/v1/bookmarks", &query);
        // A node that this call gives up on may yet apply its copy, after the name has been used again.
        if *version == 1 || value.is_empty() {
            let read = self.with_query("/v1/bookmarks", &[("prefix", name)]);
            let Page { deletions, .. } = self.get_json(&read).await?;
            path.extend(deletions.map(|it| format!("&deletions={it}")));
        }
        fetch(&self.nodes, Call { path, kind: Kind::Commit }).await.map(drop)
    }

    fn with_query(&self, path: &str, parameters: &[(&str, &str)]) -> String {
        let mut url = self.nodes.any_url();
        url.query_pairs_mut().extend_pairs(parameters);
        format!("{path}?{}", url.query().unwrap_or(""))
    }

    /// Every announcement from epoch `from`, or else from the latest. Needs a Tokio runtime.
    ///
    /// They continue the history that this client has heard so far, or else they end in
    /// [`Error::HistoryChanged`].
    pub fn announcements(&self, from: Option<u64>) -> Announcements {
        Announcements::follow(&self.nodes, &self.history, from)
    }

    /// The same, but it passes over those that the cluster no longer keeps. Their numbers show the gap.
    pub fn kept_from(&self, epoch: u64) -> KeptAnnouncements {
        KeptAnnouncements::new(self.nodes.clone(), self.history.clone(), epoch)
    }

    /// Holds the cluster to an announcement that was heard before this client was made.
    pub fn remember(&self, position: &Position) -> Result<(), Error> {
        self.history.advance(position)
    }

    /// Succeeds once a node has confirmed the newest announcement that this client has heard or
    /// remembers. If that one is too old to compare, the error's code is `gone`.
    pub async fn check_history(&self) -> Result<(), Error> {
        self.history.check(&self.nodes).await
    }

    /// Whether the cluster's history holds `position`, which may have been heard with another token. If
    /// it is too old to compare, the error's code is `gone`.
    pub async fn has_in_history(&self, position: &Position) -> Result<bool, Error> {
        match subscribe_after(&self.nodes, position).await {
            Err(Error::HistoryChanged { .. }) => Ok(false),
            compared => compared.map(|_| true),
        }
    }

    /// The cluster's state.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get_json("/v1/status").await
    }

    /// The feed of an announced epoch, as CSV.
    pub async fn changes(&self, epoch: u64) -> Result<Bytes, Error> {
        self.get(&format!("/v1/epochs/{epoch}/changes")).await
    }

    /// The rows of an `output` whose first column is `key`, as CSV, as of an announced `epoch` or the latest.
    pub async fn rows(
        &self,
        output: &str,
        key: impl ToString,
        epoch: Option<u64>,
    ) -> Result<Bytes, Error> {
        let epoch = epoch.map_or(String::new(), |epoch| format!("&epoch={epoch}"));
        let key = utf8_percent_encode(&key.to_string(), NON_ALPHANUMERIC).to_string();
        self.get(&format!("{}?key={key}{epoch}", path_of(&self.nodes, output))).await
    }

    /// The rings job's look-ups and lists, as of an announced `epoch`, or each as of the latest.
    pub fn rings(&self, epoch: Option<u64>) -> Rings {
        Rings::new(self.nodes.clone(), epoch)
    }

    /// The rings job's alerts, for each epoch that [`Client::announcements`] would give. With `max_size`,
    /// those that concern only larger rings are left out.
    pub fn alerts(&self, from: Option<u64>, max_size: Option<u64>) -> Alerts {
        Alerts::new(self.nodes.clone(), self.announcements(from), max_size)
    }

    /// Writes the whole output `name`, as of an announced `epoch` or the latest, to what `create` gives.
    /// If a fault breaks that off, it calls `create` again and starts over. Writes block this task.
    pub async fn export<W: Write>(
        &self,
        name: &str,
        epoch: Option<u64>,
        format: Format,
        create: impl FnMut() -> io::Result<W>,
    ) -> Result<Exported<W>, Error> {
        export(&self.nodes, (name, epoch, format), create).await
    }

    /// A snapshot of an `output` that has a feed, such as `rings`, and then every epoch's changes.
    /// A caller that already has a copy says which epoch it comes `after`.
    pub fn follow(&self, output: &str, after: Option<Position>) -> Follower {
        let (nodes, history) = (self.nodes.clone(), self.history.clone());
        Follower { nodes, history, output: output.to_owned(), position: after, announcements: None }
    }

    /// The cluster's tokens and its audit log.
    pub fn tokens(&self) -> Tokens {
        Tokens(self.nodes.clone())
    }

    /// The body at any path, such as `/metrics`.
    pub async fn get(&self, path: &str) -> Result<Bytes, Error> {
        fetch(&self.nodes, Call::read(path)).await
    }

    /// The JSON at any path, such as a job's own look-up: `/v1/accounts/7?epoch=3`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        parse(&self.get(path).await?)
    }

    /// Posts JSON to any path, such as `/v1/nodes`. It may arrive more than once.
    pub async fn post(&self, path: &str, json: &serde_json::Value) -> Result<Bytes, Error> {
        let body = Batch::json(json.to_string());
        fetch(&self.nodes, Call { path: path.to_owned(), kind: Kind::Post(body) }).await
    }
}
