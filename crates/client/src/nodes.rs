//! The nodes that a client knows of, and how it reaches them.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Method, RequestBuilder, Url};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::budget::Budget;
use crate::error::Error;
use crate::timings::{QUIET, SHORTEST_STAY, STALL_TIMEOUT, SURVEY_QUIETS};

pub(crate) const CLUSTER_HEADER: &str = "tidewater-cluster";
/// The version of the cluster's membership. A node that is behind the one it is sent does not serve.
pub(crate) const MEMBERSHIP_HEADER: &str = "tidewater-membership";
const NAME_HEADER: &str = "tidewater-name";
/// On a probe's reply or a `429`: the node is working through input.
pub(crate) const BUSY_HEADER: &str = "tidewater-busy";
/// On any reply: the node is short of processor time.
pub(crate) const SLOW_HEADER: &str = "tidewater-slow";
/// How many nodes are probed together. With half of them gone, all these seldom are.
const SCOUTED: usize = 8;

/// How to reach a cluster, and how long to keep trying.
#[derive(Clone)]
pub struct Options {
    /// The cluster's certificate authority, as PEM. With one, the client speaks TLS.
    pub ca: Option<Vec<u8>>,
    /// A read, write or admin token. It is only ever sent over TLS, so it needs `ca`.
    pub token: Option<String>,
    /// The `name` in the cluster's `cluster.toml`. With one, any other cluster refuses the client.
    pub name: Option<String>,
    /// How long one request may go without progress, over all its attempts. A batch is making
    /// progress while a node is working on it, or on the input ahead of it.
    pub stall_timeout: Duration,
    /// A node that is slow to reply, and then ignores a probe for this long, is passed over.
    /// Keep it above twice the round trip to the cluster. It stretches while batches are slow.
    pub quiet: Duration,
    /// Whether to ask every node for the version of the membership, before the first request. A new
    /// client has heard of no change of nodes, so a node that is restored from before one would serve it.
    pub surveys: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            ca: None,
            token: None,
            name: None,
            stall_timeout: STALL_TIMEOUT,
            quiet: QUIET,
            surveys: false,
        }
    }
}

/// Clones share their connections, and what they have learned.
#[derive(Clone)]
pub(crate) struct Nodes {
    http: reqwest::Client,
    urls: Arc<[Url]>,
    pub stall_timeout: Duration,
    pub quiet: Duration,
    /// The node that the next request tries first.
    preferred: Arc<AtomicUsize>,
    /// When the client last left a slow node, and how long it must stay, unless it has found a quick one.
    left_slow: Arc<Mutex<Option<(Instant, Duration)>>>,
    /// For each node, when it last showed that it is working through input.
    busy_at: Arc<[Mutex<Option<Instant>>]>,
    pub budget: Arc<Budget>,
    cluster: Arc<OnceLock<String>>,
    /// The latest version of its membership that any node has named.
    pub membership: Arc<AtomicU64>,
    /// Empty while a survey is due.
    surveyed: Arc<OnceCell<()>>,
}

/// What a node says to a probe.
pub(crate) enum Probed {
    /// Nothing in time, or that it is not serving.
    Silent,
    Idle,
    Busy,
}

impl Nodes {
    pub fn new(
        addresses: impl IntoIterator<Item: AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let scheme = if options.ca.is_some() { "https" } else { "http" };
        let urls = addresses.into_iter().map(|address| node_url(scheme, address.as_ref()));
        let urls: Arc<[Url]> = urls.collect::<Result<_, _>>()?;
        if urls.is_empty() {
            return Err(Error::BadOptions("give the address of at least one node".into()));
        }
        let Options { stall_timeout, quiet, .. } = options;
        let surveyed =
            Arc::new(OnceCell::new_with((!options.surveys || urls.len() == 1).then_some(())));
        let http = http_client(options)?;
        let (preferred, budget, cluster, membership) = Default::default();
        let busy_at = urls.iter().map(|_| Mutex::default()).collect();
        Ok(Self {
            http,
            urls,
            busy_at,
            stall_timeout,
            quiet,
            preferred,
            left_slow: Arc::default(),
            budget,
            cluster,
            membership,
            surveyed,
        })
    }

    /// The same nodes, but preferring one that is `steps` further down the list.
    pub fn shifted(&self, steps: usize) -> Self {
        let node = (self.preferred.load(Relaxed) + steps) % self.urls.len();
        Self { preferred: Arc::new(node.into()), left_slow: Arc::default(), ..self.clone() }
    }

    /// The same nodes and connections, knowing from now on whatever `other` knows of the cluster.
    pub fn informed_by(self, other: &Nodes) -> Self {
        let Nodes { cluster, membership, surveyed, .. } = other.clone();
        Self { cluster, membership, surveyed, ..self }
    }

    /// Learns the latest membership that any node knows of, unless that has been done or is not wanted.
    pub async fn survey(&self) {
        let ask = async |node| {
            let request =
                self.request(node, Method::GET, "/servingz").timeout(SURVEY_QUIETS * self.quiet);
            let reply = request.send().await.ok()?;
            let header = |name| reply.headers().get(name)?.to_str().ok();
            Some((header(CLUSTER_HEADER)?.to_owned(), header(MEMBERSHIP_HEADER)?.parse().ok()?))
        };
        let survey = async || {
            let heard =
                Vec::from_iter(join_all((0..self.count()).map(ask)).await.into_iter().flatten());
            // Among the nodes of several clusters, it is the first to answer a request that counts.
            if let Some((cluster, version)) = heard.iter().max()
                && heard.iter().all(|(other, _)| other == cluster)
                && self.check_cluster(cluster).is_ok()
            {
                self.membership.fetch_max(*version, Relaxed);
            }
        };
        self.surveyed.get_or_init(survey).await;
    }

    pub fn count(&self) -> usize {
        self.urls.len()
    }

    pub fn preferred(&self) -> usize {
        self.preferred.load(Relaxed)
    }

    pub fn prefer(&self, node: usize) {
        self.preferred.store(node, Relaxed);
    }

    /// `node` has acknowledged a batch. Later calls go elsewhere if it says that it `is_slow`.
    pub fn heed_speed(&self, node: usize, is_slow: bool) {
        let mut left = self.left_slow.lock().unwrap_or_else(PoisonError::into_inner);
        if !is_slow {
            *left = None;
        } else if self.preferred() == node && left.is_none_or(|(at, stay)| at.elapsed() >= stay) {
            *left = Some((Instant::now(), left.map_or(SHORTEST_STAY, |(_, stay)| 2 * stay)));
            self.pass_over(node);
        }
    }

    /// Whether the client has just left a slow node, whose last replies must not draw it back.
    pub fn has_just_left_slow(&self) -> bool {
        let left = self.left_slow.lock().unwrap_or_else(PoisonError::into_inner);
        left.is_some_and(|(at, _)| at.elapsed() < SHORTEST_STAY)
    }

    /// The node to try after `node`, which other calls will now prefer too.
    pub fn pass_over(&self, node: usize) -> usize {
        self.move_on(node, (node + stride(self.count())) % self.count())
    }

    fn move_on(&self, node: usize, next: usize) -> usize {
        // If another call has already moved on, its choice stands.
        let _ = self.preferred.compare_exchange(node, next, Relaxed, Relaxed);
        next
    }

    /// Moves on to the first to show that it is serving, of the next few that have not been `tried`.
    pub async fn scout(&self, node: usize, tried: &[usize]) -> Option<usize> {
        let (nodes, stride) = (self.count(), stride(self.count()));
        let ahead = (1..nodes).map(|steps| (node + steps * stride) % nodes);
        let probe = async |other| (other, self.probe(other, self.quiet).await);
        let mut probes: FuturesUnordered<_> =
            ahead.filter(|other| !tried.contains(other)).take(SCOUTED).map(probe).collect();
        loop {
            if let (next, Probed::Idle | Probed::Busy) = probes.next().await? {
                return Some(self.move_on(node, next));
            }
        }
    }

    pub async fn probe(&self, node: usize, timeout: Duration) -> Probed {
        let reply = self.request(node, Method::GET, "/servingz").timeout(timeout).send().await;
        match reply.ok().filter(|reply| reply.status().is_success()) {
            None => Probed::Silent,
            Some(reply) if reply.headers().contains_key(BUSY_HEADER) => {
                *self.busy_at(node) = Some(Instant::now());
                Probed::Busy
            }
            Some(_) => Probed::Idle,
        }
    }

    /// When `node` last showed, to any call, that it is working through input.
    pub fn busy_at(&self, node: usize) -> MutexGuard<'_, Option<Instant>> {
        self.busy_at[node].lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A request to `node`, which only this cluster will act on.
    pub fn request(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{}", self.urls[node], path.trim_start_matches('/'));
        let request = self.http.request(method, url);
        match self.cluster() {
            Some(cluster) => request
                .header(CLUSTER_HEADER, cluster)
                .header(MEMBERSHIP_HEADER, self.membership.load(Relaxed)),
            None => request,
        }
    }

    /// A node's address, to build escaped paths on.
    pub fn any_url(&self) -> Url {
        self.urls[0].clone()
    }

    pub fn cluster(&self) -> Option<&str> {
        self.cluster.get().map(String::as_str)
    }

    /// Remembers the first cluster id that it is given, and refuses any other.
    pub fn check_cluster(&self, found: &str) -> Result<(), Error> {
        match self.cluster.get_or_init(|| found.to_owned()) {
            expected if expected == found => Ok(()),
            expected => {
                Err(Error::ClusterChanged { expected: expected.clone(), found: found.into() })
            }
        }
    }
}

/// How far down the list to move on. Neighbours often fail together, and stepping through them one
/// by one would be slow, and bring every client to the first node beyond. This reaches all in turn.
fn stride(nodes: usize) -> usize {
    let reaches_all =
        |stride: &usize| (1..nodes).all(|step| !(step * stride).is_multiple_of(nodes));
    ((nodes * 3 / 8).max(1)..nodes).find(reaches_all).unwrap_or(1)
}

fn node_url(scheme: &str, address: &str) -> Result<Url, Error> {
    let url = Url::parse(&format!("{scheme}://{address}")).ok().filter(|url| url.path() == "/");
    url.ok_or_else(|| Error::BadOptions(format!("write `{address}` as HOST:PORT")))
}

fn http_client(options: Options) -> Result<reqwest::Client, Error> {
    let unusable = |what: &str| Error::BadOptions(format!("cannot use the {what}; check its file"));
    if options.token.is_some() && options.ca.is_none() {
        let why = "a token is sent only over TLS; give the cluster's ca.pem too, or no token";
        return Err(Error::BadOptions(why.into()));
    }
    let (mut builder, mut headers) = (reqwest::Client::builder().no_proxy(), HeaderMap::new());
    builder = builder.https_only(options.ca.is_some());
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
        headers.insert(AUTHORIZATION, value);
    }
    if let Some(name) = options.name {
        headers.insert(
            NAME_HEADER,
            name.as_bytes().try_into().map_err(|_| unusable("cluster's name"))?,
        );
    }
    builder.default_headers(headers).build().map_err(|_| unusable("certificate authority"))
}
