//! `tidewater ring`: one account's ring and its members.

use std::fmt::{self, Display};

use anyhow::Result;
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};
use tidewater::Target;
use tidewater::client::Client;

use super::record;

#[derive(clap::Args)]
pub struct Ring {
    /// The account's id.
    account: u64,
    /// As of this announced epoch. By default, the latest.
    #[arg(long)]
    epoch: Option<u64>,
    /// List at most this many members.
    #[arg(long, default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    target: Target,
    /// Print one JSON line.
    #[arg(long)]
    json: bool,
}

/// An account's ring, and some of its members, as of one epoch.
#[derive(Serialize, Deserialize)]
pub struct Found {
    #[serde(default)]
    account: String,
    epoch: u64,
    ring: String,
    pub size: u64,
    #[serde(default)]
    pub members: Vec<String>,
}

#[derive(Deserialize)]
struct Page {
    members: Vec<String>,
    next: Option<String>,
}

impl Ring {
    pub async fn run(self) -> Result<()> {
        let found = look_up(&self.target.client()?, self.account, self.epoch, self.limit).await?;
        record::print(&found, self.json)
    }
}

pub async fn look_up(
    client: &Client,
    account: u64,
    epoch: Option<u64>,
    limit: usize,
) -> Result<Found> {
    let query = epoch.map_or(String::new(), |epoch| format!("?epoch={epoch}"));
    let mut found: Found = client.get_json(&format!("/v1/accounts/{account}{query}")).await?;
    found.account = account.to_string();
    // Every page names the epoch of the first answer, so that they all fit together.
    let pages = format!("/v1/rings/{}/members?epoch={}", found.ring, found.epoch);
    let mut path = pages.clone();
    while found.members.len() < limit {
        let page: Page = client.get_json(&path).await?;
        found.members.extend(page.members);
        let Some(next) = page.next else { break };
        path = format!("{pages}&after={next}");
    }
    found.members.truncate(limit);
    Ok(found)
}

impl Display for Found {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { account, epoch, ring, size, members } = self;
        if *size == 1 {
            return write!(formatter, "As of epoch {epoch}, account {account} has no links.");
        }
        let count = HumanCount(*size);
        write!(
            formatter,
            "As of epoch {epoch}, account {account} is in ring {ring}, of {count} accounts:"
        )?;
        members.iter().try_for_each(|member| write!(formatter, "\n  {member}"))?;
        match size.saturating_sub(members.len() as u64) {
            0 => Ok(()),
            more => {
                write!(formatter, "\n  and {} more; raise --limit to list them", HumanCount(more))
            }
        }
    }
}
