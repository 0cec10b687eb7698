//! The flags that say which cluster a command talks to.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use tidewater_server::Config;
use tidewater_server::rows::Ids;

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
        Ok(Client::with_options(to, Options { ca, token, name, ..options() })?)
    }

    /// A client for a node's probes, which need no token. Another cluster's node refuses them.
    pub(crate) fn prober_of(config: &Config, address: String) -> Result<Client> {
        let ca = config.tokens.as_ref().map(|_| read(&config.dir.join("ca.pem"))).transpose()?;
        // Nodes read the file as they start, and a salvage may have replaced it since.
        let name = Some(Config::load(&config.path())?.name);
        let options = Options { ca: ca.map(String::into_bytes), name, ..Options::default() };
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
        Ok(Client::with_options(self.addresses(), Options { ca, token, ..options() })?)
    }
}

/// A command keeps nothing from one run to the next, so it must ask what has changed.
fn options() -> Options {
    Options { surveys: true, ..Options::default() }
}

fn read(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    Ok(text?.trim().to_owned())
}

/// What the ids of the client's cluster are.
pub async fn ids_of(client: &Client) -> Result<Ids> {
    #[derive(serde::Deserialize)]
    struct Status {
        #[serde(default)]
        ids: Ids,
    }
    Ok(client.get_json::<Status>("/v1/status").await?.ids)
}

/// A node, as the status describes it.
#[derive(serde::Deserialize)]
pub struct Node {
    pub id: u32,
    pub address: String,
    pub state: String,
}

pub async fn nodes_of(client: &Client) -> Result<Vec<Node>> {
    #[derive(serde::Deserialize)]
    struct Status {
        nodes: Vec<Node>,
    }
    Ok(client.get_json::<Status>("/v1/status").await?.nodes)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::Router;
    use axum::http::{HeaderMap, StatusCode};
    use tokio::net::TcpListener;

    use super::*;

    /// A node that is at this version of the membership, and gives that as its answer to everything.
    async fn node_at(version: u64) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let reply = async move |headers: HeaderMap| {
            let heard = headers.get("tidewater-membership").map(|it| it.to_str().unwrap());
            let status = match heard.is_some_and(|it| it.parse::<u64>().unwrap() > version) {
                true => StatusCode::SERVICE_UNAVAILABLE,
                false => StatusCode::OK,
            };
            let version = version.to_string();
            (
                status,
                [("tidewater-cluster", "a".to_owned()), ("tidewater-membership", version.clone())],
                version,
            )
        };
        tokio::spawn(async move { axum::serve(listener, Router::new().fallback(reply)).await });
        address
    }

    #[tokio::test]
    async fn a_command_passes_over_a_node_that_is_restored_from_before_a_change_of_nodes() {
        let to = [node_at(0).await, "127.0.0.1:1".into(), node_at(3).await];
        let patient = Options { quiet: Duration::from_secs(10), ..options() };
        let connect = || Client::with_options(&to, patient.clone()).unwrap();
        let first = connect();
        for client in [connect().informed_by(&first), first] {
            assert_eq!(client.get_json::<u64>("/v1/status").await.unwrap(), 3);
        }
    }
}
