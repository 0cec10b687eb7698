//! The nodes that a client knows of, and how it reaches them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Url};

use crate::Error;
use crate::hedge::Hedge;
use crate::history::Newest;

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

/// Clones share their connections, and what they have learned.
#[derive(Clone)]
pub(crate) struct Nodes {
    pub http: reqwest::Client,
    pub urls: Arc<[Url]>,
    pub patience: Duration,
    pub quiet: Duration,
    /// The node that the next request tries first.
    pub preferred: Arc<AtomicUsize>,
    pub hedge: Arc<Hedge>,
    pub newest: Arc<Newest>,
    cluster: Arc<OnceLock<String>>,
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
        let Options { patience, quiet, .. } = options;
        let http = http_client(options)?;
        let (preferred, hedge, newest, cluster) = Default::default();
        Ok(Self { http, urls, patience, quiet, preferred, hedge, newest, cluster })
    }

    /// The same nodes, but preferring one that is `steps` further down the list.
    pub fn shifted(&self, steps: usize) -> Self {
        let node = (self.preferred.load(Relaxed) + steps) % self.urls.len();
        Self { preferred: Arc::new(node.into()), ..self.clone() }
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
