//! Holds a batch until the cluster has the peers' batches that its round follows.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::{Context, Result};
use tidewater::Job;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::cannot_follow;
use super::log::Log;
use crate::batches::Batches;
use crate::broker::Brokers;
use crate::pairs::UNLINKS;
use crate::round::{Applied, Round};
use crate::timings::{COMPLAIN_EVERY, POLL_EVERY};

pub struct Precedence<'a> {
    brokers: &'a Brokers,
    job: &'a Job,
    ignored: &'a [String],
    /// With each peer's log, how many of its batches have been waited for.
    peers: Mutex<BTreeMap<String, (Log<'a>, u64)>>,
}

impl<'a> Precedence<'a> {
    pub fn new(brokers: &'a Brokers, job: &'a Job, ignored: &'a [String]) -> Self {
        Self { brokers, job, ignored, peers: Mutex::default() }
    }

    /// Returns once the batch of `round` may be sent, as one of `ours`.
    pub async fn wait(&self, round: &Round, ours: &Batches<'_>) -> Result<()> {
        let mut peers = self.peers.lock().await;
        for (name, &count) in round.follows.iter().filter(|it| !self.ignored.contains(it.0)) {
            let waited = async {
                let (log, awaited) = match peers.entry(name.clone()) {
                    Entry::Occupied(it) => it.into_mut(),
                    Entry::Vacant(it) => it.insert((Log::open(self.brokers, name).await?, 0)),
                };
                if *awaited < count && !ours.is_used(round, round.sequence).await? {
                    let applied = self.wait_for(log, count, Batches { name, ..*ours }).await?;
                    if ours.input_name == UNLINKS {
                        ours.wait_for_close(applied).await?;
                    }
                    *awaited = count;
                }
                anyhow::Ok(())
            };
            waited.await.with_context(|| cannot_follow(name))?;
        }
        Ok(())
    }

    /// Waits for the first `count` batches of the peer that is `named`, and says when they were applied.
    async fn wait_for(&self, log: &mut Log<'_>, count: u64, named: Batches<'_>) -> Result<Applied> {
        let head = log.head().await?.context("its progress is gone")?;
        if named.client.cluster() == Some(&head.cluster) && count <= head.sequence {
            return Ok(head.applied);
        }
        // The peer is filling a restored cluster, which its log does not show.
        let input_name = &head.mapping.input;
        let input = self.job.inputs().get(input_name).context("this job lacks its input")?;
        let (theirs, mut complained) = (Batches { input_name, input, ..named }, Instant::now());
        while !theirs.absent(&head, count.saturating_sub(2)..count).await?.is_empty() {
            if complained.elapsed() >= COMPLAIN_EVERY {
                eprintln!(
                    "waiting for the connector `{}` to send this cluster its earlier batches",
                    theirs.name
                );
                complained = Instant::now();
            }
            sleep(POLL_EVERY).await;
        }
        Ok(Applied::Unknown)
    }
}
