//! `replace-keys`: gives a cluster new credentials, and keeps all else that its folder says.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_server::{Config, durable};

use crate::formation::FormedNote;

#[derive(clap::Args)]
pub struct ReplaceKeys {
    /// The folder with the cluster's current cluster.toml. It is only read
    dir: PathBuf,
    /// A new folder, for the same configuration with a new authority, keys and tokens
    new_dir: PathBuf,
}

impl ReplaceKeys {
    pub(super) fn run(self) -> Result<()> {
        let (old, dir) = (Config::load(&self.dir.join("cluster.toml"))?, self.new_dir.display());
        ensure!(old.tokens.is_some(), "the cluster in {} has no keys", self.dir.display());
        ensure!(!self.new_dir.exists(), "{dir} already exists; choose another folder");
        durable::create_dir_all(&self.new_dir).with_context(|| format!("cannot create {dir}"))?;
        let mut new = Config { dir: self.new_dir.clone(), ..old.clone() };
        tidewater_server::secure(&mut new)?;
        if FormedNote::of(&old).exists() {
            FormedNote::of(&new).leave()?;
        }
        // Last, so that a folder that was left unfinished starts no node.
        new.save()?;
        println!("Wrote {}, with a new authority, keys and tokens.", new.path().display());
        println!("Stop every node. Start node I on its own data, with cluster.toml, ca.pem,");
        println!("node-I.pem and node-I.key from {dir}. Give every client ca.pem and a new token.");
        Ok(())
    }
}
