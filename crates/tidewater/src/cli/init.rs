//! `init`: lays out a new cluster.

use std::path::PathBuf;

use anyhow::Result;
use tidewater_server::Address;

use crate::layout::Layout;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("machines").args(["nodes", "hosts"]).required(true))]
pub struct Init {
    /// The folder for cluster.toml and any credentials
    dir: PathBuf,
    #[command(flatten)]
    layout: Layout,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
}

impl Init {
    pub(super) fn run(self) -> Result<()> {
        let config = self.layout.create(&self.dir)?;
        let (path, dir, last) = (config.path(), self.dir.display(), config.nodes.len() - 1);
        if self.json {
            let http: Vec<&Address> = config.nodes.iter().map(|node| &node.http).collect();
            println!("{}", serde_json::json!({ "config": path, "http": http }));
            return Ok(());
        }
        let program = super::program::program();
        println!("Wrote {}: {} nodes, {} workers.", path.display(), last + 1, config.workers);
        if let zones @ 2.. = config.zones().len() {
            println!(
                "They are in {zones} zones, and the number of replicas is {}.",
                config.replicas
            );
        }
        if config.is_loopback() {
            println!("Start them all with: {program} up {dir}");
        } else {
            println!("On each host, with I from 0 to {last}, run:");
            println!("  {program} node --config {} --id I --data PATH", path.display());
            println!("Then, here, once: {program} form {dir}");
        }
        if config.tokens.is_some() {
            println!("Node I needs cluster.toml, ca.pem, node-I.pem and node-I.key from {dir}.");
            println!("A client needs ca.pem, and a token from `token add`. Keep ca.key offline.");
        }
        Ok(())
    }
}
