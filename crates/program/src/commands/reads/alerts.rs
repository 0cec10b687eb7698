//! `tidewater alerts`: each alert, as soon as it is final.

use std::io::{self, Write};

use anyhow::Result;
use tidewater::Target;
use tidewater::client::Position;
use tidewater::client::rings::{Alert, AlertPage};

use super::post::Post;

/// How many of a list's ids are printed in words.
const SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Alerts {
    /// The first epoch. By default, the latest announced, or with `--post` the one after that.
    #[arg(long, value_name = "EPOCH")]
    from: Option<u64>,
    /// To resume: the chain of the epoch before `--from`. If the cluster has another, that is an error.
    #[arg(long, value_name = "CHAIN", requires = "from")]
    after: Option<String>,
    /// Leave out the alerts that concern only rings with more accounts than this, or unflagged parts that
    /// split off them.
    #[arg(long)]
    max_size: Option<u64>,
    /// Stop after so many epochs.
    #[arg(long)]
    count: Option<u64>,
    #[command(flatten)]
    target: Target,
    /// Print a line of JSON for each page of an epoch's alerts. On an epoch's last, `next` is null.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    post: Post,
}

impl Alerts {
    pub async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        if let Some(chain) = self.after {
            let before = self.from.and_then(|from| from.checked_sub(1));
            let epoch = before
                .ok_or_else(|| anyhow::anyhow!("with `--after`, `--from` must be 1 or more"))?;
            client.remember(&Position { epoch, chain })?;
        }
        if self.post.url.is_some() {
            return self.post.run(client, self.from, self.max_size, self.count).await;
        }
        let mut alerts = client.alerts(self.from, self.max_size).with_text_ids();
        let mut epochs = 0;
        while Some(epochs) != self.count {
            let page = alerts.next().await?;
            epochs += u64::from(page.next.is_none());
            let text =
                if self.json { serde_json::to_string(&page)? + "\n" } else { in_words(&page) };
            io::stdout().write_all(text.as_bytes())?;
        }
        Ok(())
    }
}

fn in_words(page: &AlertPage<String>) -> String {
    let mut text = String::new();
    for Alert { ring, flagged_members, cleared, joined, left, truncated, .. } in &page.rings {
        let (epoch, id, size, flagged) =
            (page.epoch, ring.ring.escape_debug(), ring.size, ring.flagged);
        let load = if page.loading { ", during a load" } else { "" };
        text += &format!("epoch {epoch}{load}: ring {id}, of size {size}, has {flagged} flagged\n");
        let lists = [
            ("flagged", flagged_members),
            ("cleared", cleared),
            ("joined", joined),
            ("left", left),
        ];
        for (name, ids) in lists {
            let shown =
                Vec::from_iter(ids.iter().take(SHOWN).map(|it| it.escape_debug().to_string()));
            let rest = match ids.len() - shown.len() {
                0 if shown.is_empty() => continue,
                0 => String::new(),
                more => format!(", and {}{more} more", if *truncated { "at least " } else { "" }),
            };
            text += &format!("  {name}: {}{rest}\n", shown.join(" "));
        }
    }
    text
}
