//! Keeps two connectors from feeding links and unlinks in no order. Each leaves a bookmark in the cluster, with its
//! input and its name.
//!
//! A token sees only the bookmarks of inputs that it may send to. So a connector that sends unlinks leaves one with
//! each input that they clear.

use anyhow::{Context, Result, bail};
use siphasher::sip::SipHasher13;
use tidewater_client::{Client, insist};

use crate::pairs::{CLEARED, UNLINKS, are_opposed};

const PREFIX: &str = "kafka-peer-";

pub struct Roster<'a> {
    pub client: &'a Client,
    /// Of this connector.
    pub name: &'a str,
    pub input: &'a str,
}

impl Roster<'_> {
    /// The input and the name of each other connector.
    pub async fn others(&self) -> Result<Vec<(String, String)>> {
        let bookmarks = insist(async || self.client.bookmarks(PREFIX).await).await?;
        let entries = bookmarks.iter().filter_map(|it| it.value.split_once(' '));
        Ok(entries.filter(|it| it.1 != self.name).map(|it| (it.0.into(), it.1.into())).collect())
    }

    /// Makes this connector known. Fails if another's rows do not commute with its own, unless that one is `excused`.
    /// A restored cluster may lack the bookmarks of those that are `known`.
    pub async fn enter(
        &self,
        known: Vec<String>,
        excused: &[String],
        has_begun: bool,
    ) -> Result<()> {
        // First, so that of two which start together at least one sees the other.
        self.set(&format!("{} {}", self.input, self.name)).await?;
        let others = self.others().await?.into_iter().filter(|it| are_opposed(self.input, &it.0));
        let mut names = others.map(|it| it.1).chain(known);
        let Some(name) = names.find(|it| !excused.contains(it)) else { return Ok(()) };
        if !has_begun {
            self.set("").await?;
        }
        bail!(
            "the connector `{name}` feeds this cluster too, and links and unlinks keep their order only within one connector; stop both, and give that of the links `--also INPUT=TOPIC` for the other's topic, or if `{name}` is retired, or the order does not matter, give `--independent-of {name}`"
        )
    }

    async fn set(&self, value: &str) -> Result<()> {
        let hash = SipHasher13::new().hash(self.name.as_bytes());
        for input in
            CLEARED.into_iter().filter(|&it| it == self.input || are_opposed(it, self.input))
        {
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
