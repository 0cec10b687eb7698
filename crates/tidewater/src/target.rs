//! The flags that say which cluster a command talks to.

use std::path::{Path, PathBuf};
use std::{env, fs};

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
    /// A client for every node of a configuration, with the administrator's credentials.
    pub(crate) fn admin_of_all(config: &Config) -> Result<Client> {
        let nodes = config.nodes.iter().filter(|node| !node.removed);
        Target::admin_of(config, nodes.map(|node| node.http.to_string()).collect())
    }

    /// A client for these nodes, with the administrator's credentials from the folder that `init`
    /// wrote. If another cluster has those addresses, it refuses every request.
    pub(crate) fn admin_of(config: &Config, to: Vec<String>) -> Result<Client> {
        let file = |name| config.tokens.as_ref().map(|_| read(&config.dir.join(name))).transpose();
        let (ca, token) = (file("ca.pem")?.map(String::into_bytes), file("admin.token")?);
        let name = Some(config.name.clone());
        Ok(Client::with_options(to, Options { ca, token, name, ..Options::default() })?)
    }

    /// A client for a node's probes, which need no token.
    pub(crate) fn prober_of(config: &Config, address: String) -> Result<Client> {
        let ca = config.tokens.as_ref().map(|_| read(&config.dir.join("ca.pem"))).transpose()?;
        let options = Options { ca: ca.map(String::into_bytes), ..Options::default() };
        Ok(Client::with_options([address], options)?)
    }

    /// The nodes that were named, or else the default one.
    pub fn addresses(&self) -> Vec<String> {
        if self.to.is_empty() { vec![format!("127.0.0.1:{DEFAULT_PORT}")] } else { self.to.clone() }
    }

    /// A client for the cluster. Nothing is sent until it is used.
    pub fn client(&self) -> Result<Client> {
        let ca = self.ca.as_deref().map(read).transpose()?.map(String::into_bytes);
        // There is no flag for the token itself: every user of a machine can read its arguments.
        let token = self.token_file.as_deref().map(read).transpose()?;
        let token = token.or_else(|| Some(env::var("TIDEWATER_TOKEN").ok()?.trim().to_owned()));
        let token = token.filter(|token| !token.is_empty());
        Ok(Client::with_options(self.addresses(), Options { ca, token, ..Options::default() })?)
    }
}

fn read(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    Ok(text?.trim().to_owned())
}
