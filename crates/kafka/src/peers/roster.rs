//! How peers find each other: each leaves a bookmark in the cluster, with its input and its name.
//!
//! A token sees only the bookmarks of inputs that it may send to. So the connector of `unlinks` leaves one
//! with each input that it clears.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use siphasher::sip::SipHasher13;
use tidewater_client::Client;

use crate::epochs::insist;
use crate::pairs::{CLEARED, UNLINKS, are_opposed};

const PREFIX: &str = "kafka-peer-";

#[derive(clap::Args)]
pub struct PeerFlags {
    /// Wait for the connector of this name, though it has never run, so that links and unlinks keep their order
    #[arg(long, value_name = "NAME")]
    beside: Vec<String>,
    /// Keep no order between links and unlinks with the connector of this name
    #[arg(long, value_name = "NAME")]
    pub independent_of: Vec<String>,
}

pub struct Roster<'a> {
    pub client: &'a Client,
    /// Of this connector.
    pub name: &'a str,
    pub input: &'a str,
    pub flags: &'a PeerFlags,
}

impl Roster<'_> {
    pub async fn enter(&self) -> Result<()> {
        self.set(&format!("{} {}", self.input, self.name)).await
    }

    pub async fn has_entered(&self) -> Result<bool> {
        let bookmarks = insist(async || self.client.bookmarks(PREFIX).await).await?;
        Ok(bookmarks.iter().any(|it| it.value.split_once(' ') == Some((self.input, self.name))))
    }

    pub async fn leave(&self) -> Result<()> {
        self.set("").await
    }

    /// Of all peers. A restored cluster may lack the bookmarks of those that are `known`.
    pub async fn names<'k>(
        &self,
        known: impl IntoIterator<Item = &'k String>,
    ) -> Result<BTreeSet<String>> {
        let bookmarks = insist(async || self.client.bookmarks(PREFIX).await).await?;
        let entries = bookmarks.iter().filter_map(|it| it.value.split_once(' '));
        let peers = entries.filter(|it| are_opposed(self.input, it.0)).map(|it| it.1.to_owned());
        let all = peers.chain(known.into_iter().cloned()).chain(self.flags.beside.iter().cloned());
        Ok(all.filter(|it| !self.flags.independent_of.contains(it)).collect())
    }

    async fn set(&self, value: &str) -> Result<()> {
        let hash = SipHasher13::new().hash(self.name.as_bytes());
        for input in CLEARED.into_iter().filter(|&it| [it, UNLINKS].contains(&self.input)) {
            let set = async || {
                let found = self.client.bookmark(&format!("{PREFIX}{hash:016x}@{input}")).await?;
                if found.value == value {
                    return Ok(());
                }
                self.client.set_bookmark(&found.next(value.to_owned())).await
            };
            match insist(set).await {
                // Another copy of this connector was first.
                Err(error) if error.code() == Some("conflict") => {}
                set => set.with_context(|| {
                    format!(
                        "cannot leave the bookmark that keeps `{input}` and `{UNLINKS}` in order"
                    )
                })?,
            }
        }
        Ok(())
    }
}
