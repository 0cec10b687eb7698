//! The handle to a cluster.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Method, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::failover::Call;
use crate::{Announcements, Error, Producer};

/// How to reach a cluster, and how long to keep trying.
#[derive(Clone)]
pub struct Options {
    /// The cluster's certificate authority, as PEM. With one, the client speaks TLS.
    pub ca: Option<Vec<u8>>,
    /// A read, write or admin token.
    pub token: Option<String>,
    /// How long one request may take, over all its attempts.
    pub patience: Duration,
    /// A node that is slow to reply, and then ignores a probe for this long, is passed over.
    /// Keep it above twice the round trip to the cluster.
    pub quiet: Duration,
}

impl Default for Options {
    fn default() -> Self {
        // A cluster may take 30 seconds to recover, after a fault that itself lasts a while.
        let patience = Duration::from_secs(120);
        Self { ca: None, token: None, patience, quiet: Duration::from_millis(100) }
    }
}

/// A connection to a cluster through any of its nodes. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) http: reqwest::Client,
    pub(crate) nodes: Arc<[Url]>,
    pub(crate) patience: Duration,
    pub(crate) quiet: Duration,
    /// The node that the next request tries first.
    pub(crate) preferred: Arc<AtomicUsize>,
    cluster: Arc<OnceLock<String>>,
}

/// The part of `GET /v1/status` that programs act on. For the rest, use [`Client::get_json`].
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The epoch that new batches join.
    pub open_epoch: u64,
    /// The latest announced epoch.
    pub announced_epoch: Option<u64>,
    /// How often epochs close by themselves, unless they close only on request.
    pub epoch_every_ms: Option<u64>,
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
        let scheme = if options.ca.is_some() { "https" } else { "http" };
        let nodes = addresses.into_iter().map(|address| node_url(scheme, address.as_ref()));
        let nodes: Arc<[Url]> = nodes.collect::<Result<_, _>>()?;
        if nodes.is_empty() {
            return Err(Error::BadOptions("give the address of at least one node".into()));
        }
        let Options { patience, quiet, .. } = options;
        let http = http_client(options)?;
        Ok(Self {
            http,
            nodes,
            patience,
            quiet,
            preferred: Arc::default(),
            cluster: Arc::default(),
        })
    }

    /// A client that prefers a node `steps` further down the list. Use several to spread a load.
    #[must_use]
    pub fn shifted(&self, steps: usize) -> Self {
        let node = (self.preferred.load(Relaxed) + steps) % self.nodes.len();
        Self { preferred: Arc::new(node.into()), ..self.clone() }
    }

    /// The same client, but giving up on a request after `patience`.
    #[must_use]
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// How many nodes this client knows of.
    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// The cluster's id, once any node has told it.
    pub fn cluster(&self) -> Option<&str> {
        self.cluster.get().map(String::as_str)
    }

    /// A sender of batches to `input`. No two producers may share a `name`.
    pub fn producer(&self, input: &str, name: &str) -> Producer {
        Producer::new(self.clone(), input, name)
    }

    /// Fixes the contents of `epoch` for good.
    pub async fn close(&self, epoch: u64) -> Result<(), Error> {
        self.fetch(Call::new(Method::POST, format!("/v1/epochs/{epoch}/close"))).await.map(drop)
    }

    /// Says that producer `part` of `parts` has finished with `epoch`. It closes once all have.
    pub async fn close_part(&self, epoch: u64, part: u64, parts: u64) -> Result<(), Error> {
        let path = format!("/v1/epochs/{epoch}/close?part={part}/{parts}");
        self.fetch(Call::new(Method::POST, path)).await.map(drop)
    }

    /// Every announcement from epoch `from`, or else from the latest. Needs a Tokio runtime.
    pub fn announcements(&self, from: Option<u64>) -> Announcements {
        Announcements::follow(self, from)
    }

    /// The cluster's state.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get_json("/v1/status").await
    }

    /// The feed of an announced epoch, as CSV.
    pub async fn changes(&self, epoch: u64) -> Result<Bytes, Error> {
        self.get(&format!("/v1/epochs/{epoch}/changes")).await
    }

    /// The body at any path, such as `/metrics`.
    pub async fn get(&self, path: &str) -> Result<Bytes, Error> {
        self.fetch(Call::new(Method::GET, path.to_owned())).await
    }

    /// The JSON at any path, such as a job's own look-up: `/v1/accounts/7?epoch=3`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        parse(&self.get(path).await?)
    }

    /// Posts JSON to any path, such as `/v1/nodes`. It may arrive more than once.
    pub async fn post(&self, path: &str, json: &serde_json::Value) -> Result<Bytes, Error> {
        let mut call = Call::new(Method::POST, path.to_owned());
        call.batch =
            Some(crate::Batch { content_type: "application/json", body: json.to_string().into() });
        self.fetch(call).await
    }

    pub(crate) async fn fetch(&self, call: Call) -> Result<Bytes, Error> {
        self.call(&call, reqwest::Response::bytes).await.map_err(|failure| failure.error)
    }

    /// Remembers the first cluster id that it is given, and refuses any other.
    pub(crate) fn check_cluster(&self, found: &str) -> Result<(), Error> {
        match self.cluster.get_or_init(|| found.to_owned()) {
            expected if expected == found => Ok(()),
            expected => {
                Err(Error::ClusterChanged { expected: expected.clone(), found: found.into() })
            }
        }
    }
}

pub(crate) fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(json).map_err(|error| Error::BadReply(error.to_string()))
}

fn node_url(scheme: &str, address: &str) -> Result<Url, Error> {
    let url = Url::parse(&format!("{scheme}://{address}")).ok().filter(|url| url.path() == "/");
    url.ok_or_else(|| Error::BadOptions(format!("write `{address}` as HOST:PORT")))
}

fn http_client(options: Options) -> Result<reqwest::Client, Error> {
    let unusable = |what: &str| Error::BadOptions(format!("cannot use the {what}; check its file"));
    let mut builder = reqwest::Client::builder().no_proxy();
    if let Some(pem) = options.ca {
        let authorities = Certificate::from_pem_bundle(&pem).ok().filter(|found| !found.is_empty());
        for authority in authorities.ok_or_else(|| unusable("certificate authority"))? {
            builder = builder.add_root_certificate(authority);
        }
    }
    if let Some(token) = options.token {
        let mut value =
            HeaderValue::try_from(format!("Bearer {token}")).map_err(|_| unusable("token"))?;
        value.set_sensitive(true);
        builder = builder.default_headers(HeaderMap::from_iter([(AUTHORIZATION, value)]));
    }
    builder.build().map_err(|_| unusable("certificate authority"))
}
