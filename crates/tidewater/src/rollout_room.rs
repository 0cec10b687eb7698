//! Refuses a rolling upgrade during which neither build might have the nodes to hold the state.
//!
//! The command judges this, and not the nodes, since those may be of a release that does not.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures_util::future::join_all;
use serde::Deserialize;
use tidewater_server::{Config, fewest_nodes};

use crate::Target;
use crate::timing::FIRST_CONTACT_TIMEOUT;

#[derive(Deserialize)]
struct Status {
    memory: Memory,
    generations: Vec<Generation>,
}

#[derive(Deserialize)]
struct Memory {
    /// If a replica had as few nodes as it may. It is 0 on a node that has not measured the state.
    needed_bytes: u64,
    limit_bytes: u64,
}

#[derive(Deserialize)]
struct Generation {
    nodes: Vec<u32>,
}

/// Fails unless the state fits on half of a majority, and on the nodes that the trial leaves to the old build.
pub(crate) async fn check(config: &Config) -> Result<()> {
    let nodes = Vec::from_iter(config.nodes.iter().filter(|it| !it.removed));
    let voters = nodes.len() as u32;
    let on_trial = fewest_nodes(voters, config.replicas);
    let of_one_build = (voters / 2 + 1).div_ceil(2).min(voters - on_trial);
    ensure!(
        of_one_build > 0,
        "the new build's trial would leave the old one no node, so nothing was changed; leave out --rolling"
    );
    let ask = nodes.iter().map(async |node| {
        let client = Target::admin_of(config, vec![node.http.to_string()]).ok()?;
        client.with_stall_timeout(FIRST_CONTACT_TIMEOUT).get_json::<Status>("/v1/status").await.ok()
    });
    let all = Vec::from_iter(join_all(ask).await.into_iter().flatten());
    ensure!(!all.is_empty(), "no node says how much memory the job needs; see `status`");
    let needed = all.iter().fold(0, |most, it| it.memory.needed_bytes.max(most));
    let limit = all.iter().fold(u64::MAX, |least, it| it.memory.limit_bytes.min(least));
    // Among hundreds of nodes, a replica has only a few.
    let members = all.iter().flat_map(|it| &it.generations).map(|it| it.nodes.len() as u32).max();
    let workers_on = |nodes: u32| u64::from(config.workers.div_ceil(nodes.max(1)));
    let usual = members.unwrap_or(on_trial).min(on_trial);
    let needed = needed * workers_on(of_one_build) / workers_on(usual);
    ensure!(
        of_one_build >= usual || needed <= limit,
        "during a rolling upgrade one build may have only {of_one_build} of the nodes, each of which could then \
         need {} of memory, and the limit is {}, so nothing was changed; raise their --memory, or leave \
         out --rolling",
        ByteSize(needed),
        ByteSize(limit)
    );
    Ok(())
}
