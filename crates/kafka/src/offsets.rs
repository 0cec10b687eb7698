//! How far into the topic each announced epoch has read.
//!
//! Batches join epochs in their order, and each round says which epoch took the batch before it. A round
//! is written before its batch is sent, so once an epoch is announced, the progress log has every round
//! that it can hold. Only the last round's epoch may be missing there, and the intake learns that.

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::progress::{Progress, Reached};
use crate::round::{Applied, Link, Part, Round};
use crate::timings::{OFFSETS_TIMEOUT, POLL_EVERY};

/// Each topic, with an offset for each of its partitions. The main one is first.
pub type ByTopic = Vec<(String, Vec<i64>)>;

/// The last round that this process has proven to be applied.
#[derive(Clone, Copy)]
pub struct Settled {
    pub link: Link,
    /// How many batches there are, with its own.
    pub batches: u64,
    /// When the last of those was applied.
    pub applied: Applied,
}

pub struct Offsets<'a> {
    cluster: &'a str,
    /// Stays at the last round that the epoch last asked about can hold.
    progress: Progress<'a>,
    settled: watch::Receiver<Option<Settled>>,
    /// A round that was waited for in vain, and holds up no further announcement.
    overdue: Option<Link>,
}

impl<'a> Offsets<'a> {
    pub fn new(
        cluster: &'a str,
        progress: Progress<'a>,
        settled: watch::Receiver<Option<Settled>>,
    ) -> Self {
        Self { cluster, progress, settled, overdue: None }
    }

    /// For each partition, the first offset that is not in the output of `epoch`, if that is known.
    pub async fn of(&mut self, epoch: u64) -> Result<Option<ByTopic>> {
        let is_later = |applied| matches!(applied, Applied::In(it) if it > epoch);
        let deadline = Instant::now() + OFFSETS_TIMEOUT;
        loop {
            self.progress.go_back_while(is_later).await?;
            let reached = self.progress.follow_until(is_later).await?;
            if reached == Reached::Nothing {
                self.progress.catch_up().await?;
                continue;
            }
            // Another cluster's epochs say nothing of ours.
            let head = self.progress.head().filter(|it| it.round.cluster == self.cluster);
            let head = head.filter(|it| it.round.applied.is_by(epoch));
            let Some((round, link)) = head.map(|it| (&it.round, it.link)) else { return Ok(None) };
            match *self.settled.borrow_and_update() {
                _ if reached == Reached::Round => return Ok(before(round)),
                Some(it) if !round.has_batch() && it.batches <= round.sequence => {
                    return Ok(before(round));
                }
                Some(it) if it.link == link && is_later(it.applied) => {
                    return Ok(before(round));
                }
                Some(it) if it.link == link => {
                    return Ok(after(round).filter(|_| it.applied.is_by(epoch)));
                }
                // The batch is on its way, or the intake has yet to check that the log is whole.
                _ => {}
            }
            if self.overdue == Some(link) || Instant::now() > deadline {
                self.overdue = Some(link);
                return Ok(None);
            }
            // Another copy of the connector may settle it first, which only the log shows.
            timeout(POLL_EVERY, self.settled.changed()).await.ok();
        }
    }
}

/// The offsets that the output reflects before the batch of `round`. While a floor waits, it reflects none exactly.
fn before(round: &Round) -> Option<ByTopic> {
    let mirror = round.main.mirror_before.as_ref().or(round.main.mirror.as_ref());
    mirror.is_none_or(|it| it.waiting().is_empty()).then(|| each(round, Part::starts))
}

fn after(round: &Round) -> Option<ByTopic> {
    round
        .main
        .mirror
        .as_ref()
        .is_none_or(|it| it.waiting().is_empty())
        .then(|| each(round, Part::ends))
}

pub fn each(round: &Round, offsets: fn(&Part) -> Vec<i64>) -> ByTopic {
    round.parts().map(|it| (it.topic.clone(), offsets(it))).collect()
}
