//! `tidewater ring`: one account's ring and its members.

use std::fmt::{self, Display};

use anyhow::{Context, Result};
use indicatif::HumanCount;
use serde::Serialize;
use tidewater::Target;
use tidewater::client::rings::{Account, Muted};

use super::record;

#[derive(clap::Args)]
pub struct Ring {
    /// The account's id.
    account: String,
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
#[derive(Serialize)]
struct Found {
    epoch: u64,
    #[serde(flatten)]
    account: Account<String>,
    members: Vec<String>,
}

impl Ring {
    pub async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        let rings = |epoch| client.rings(epoch).with_text_ids();
        let mut read = rings(self.epoch).lookup(std::slice::from_ref(&self.account)).await?;
        let (mut pages, mut members) = (rings(Some(read.epoch)).members(self.account), Vec::new());
        while members.len() < self.limit
            && let Some(page) = pages.next(self.limit - members.len()).await?
        {
            members.extend(page.found);
        }
        let account = read.found.pop().context("the node's reply lacks the account")?;
        record::print(&Found { epoch: read.epoch, account, members }, self.json)
    }
}

impl Display for Found {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, account: Account { account, ring, size, flagged, muted, .. }, members } =
            self;
        // An id may hold characters that a terminal would act on.
        let (account, ring) = (account.escape_debug(), ring.escape_debug());
        if *size == 1 {
            let flag = if *flagged > 0 { " It is flagged." } else { "" };
            let state = match muted {
                Some(Muted::Ignored) => "is ignored, so its links connect nothing",
                Some(Muted::OverLimit) => "is over its limit, so its links connect nothing",
                None => "has no links that connect",
            };
            return write!(formatter, "As of epoch {epoch}, account {account} {state}.{flag}");
        }
        let count = HumanCount(*size);
        let flags =
            if *flagged > 0 { format!(", {flagged} of them flagged") } else { String::new() };
        write!(
            formatter,
            "As of epoch {epoch}, account {account} is in ring {ring}, of {count} accounts{flags}:"
        )?;
        members.iter().try_for_each(|member| write!(formatter, "\n  {}", member.escape_debug()))?;
        match size.saturating_sub(members.len() as u64) {
            0 => Ok(()),
            more => {
                write!(formatter, "\n  and {} more; raise --limit to list them", HumanCount(more))
            }
        }
    }
}
