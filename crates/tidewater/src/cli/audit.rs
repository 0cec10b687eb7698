//! `audit`: prints the administrators' actions and every node's refusals, in the order of their times.

use std::collections::BTreeSet;
use std::io::{self, Write};

use anyhow::Result;
use futures_util::{StreamExt, stream};

use crate::Target;
use crate::client::AuditEntry;
use crate::target::nodes_of;
use crate::timing::AUDIT_PATIENCE;

const NODES_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Audit {
    #[command(flatten)]
    target: Target,
    /// Print each entry as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Audit {
    pub(super) async fn run(self) -> Result<()> {
        let client = self.target.client()?;
        let first = client.tokens().audit().await?;
        let mut entries = BTreeSet::from_iter(first.actions.into_iter().chain(first.refusals));
        let ask = async |address| {
            let node = Target { to: vec![address], ..self.target.clone() }.client()?;
            anyhow::Ok(node.with_stall_timeout(AUDIT_PATIENCE).tokens().audit().await?)
        };
        let nodes = stream::iter(nodes_of(&client).await?);
        let mut logs = nodes.map(async |it| (it.id, ask(it.address).await)).buffered(NODES_AT_ONCE);
        while let Some((node, log)) = logs.next().await {
            match log {
                Ok(log) => {
                    entries.extend(log.refusals);
                    if let more @ 1.. = log.unlisted_refusals {
                        eprintln!("warning: node {node} has refused {more} more than it lists");
                    }
                }
                Err(error) => eprintln!("warning: node {node}'s refusals are missing: {error:#}"),
            }
        }
        for entry in entries {
            let line = if self.json { serde_json::to_string(&entry)? } else { describe(entry) };
            writeln!(io::stdout(), "{line}")?;
        }
        Ok(())
    }
}

/// A stranger chooses the request, so nothing in it may steer a terminal.
fn describe(AuditEntry { at, node, from, token, request, status }: AuditEntry) -> String {
    let request = request.escape_debug().to_string().replace("\\\"", "\"");
    format!("{at} node {node} {from} {} {status} {request}", token.as_deref().unwrap_or("-"))
}
