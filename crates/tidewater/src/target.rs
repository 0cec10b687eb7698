//! The flags that say which cluster a command talks to.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewater_server::Config;

use crate::client::{Client, Options};
use crate::layout::DEFAULT_PORT;

/// Where a cluster is, and the credentials for it. Flatten this into a command of your own.
#[derive(clap::Args, Clone, Default)]
pub struct Target {
    /// Some or all of the cluster's nodes [default: 127.0.0.1:7400]
    #[arg(long, env = "TIDEWATER_TO", value_name = "HOST:PORT,…", value_delimiter = ',')]
    pub to: Vec<String>,
    /// The cluster's ca.pem, if it uses TLS
    #[arg(long, env = "TIDEWATER_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// A file that holds a token, such as read.token. Or put the token itself in $TIDEWATER_TOKEN
    #[arg(long, env = "TIDEWATER_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
}

impl Target {
    /// Every node of a configuration, with the administrator's credentials.
    pub(crate) fn admin_of_all(config: &Config) -> Target {
        let nodes = config.nodes.iter().filter(|node| !node.removed);
        Target::admin_of(config, nodes.map(|node| node.http.to_string()).collect())
    }

    /// These nodes, with the administrator's credentials from the folder that `init` wrote.
    pub(crate) fn admin_of(config: &Config, to: Vec<String>) -> Target {
        let file = |name| config.tokens.as_ref().map(|_| config.dir.join(name));
        Target { to, ca: file("ca.pem"), token_file: file("admin.token") }
    }

    /// The nodes that were named, or else the default one.
    pub fn addresses(&self) -> Vec<String> {
        if self.to.is_empty() { vec![format!("127.0.0.1:{DEFAULT_PORT}")] } else { self.to.clone() }
    }

    /// A client for the cluster. Nothing is sent until it is used.
    pub fn client(&self) -> Result<Client> {
        let read = |path: &Path| {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let ca = self.ca.as_deref().map(read).transpose()?.map(String::into_bytes);
        // There is no flag for the token itself: every user of a machine can read its arguments.
        let token = self.token_file.as_deref().map(read).transpose()?;
        let token = token.or_else(|| std::env::var("TIDEWATER_TOKEN").ok());
        let token = token.map(|token| token.trim().to_owned());
        Ok(Client::with_options(self.addresses(), Options { ca, token, ..Options::default() })?)
    }
}
