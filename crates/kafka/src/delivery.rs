//! Sends the batch of a round that counts, and proves that the cluster then has everything up to it.

use std::cell::{Cell, RefCell};

use anyhow::{Result, bail, ensure};
use tokio::sync::watch;

use crate::advice::START_AFRESH;
use crate::batches::{Batches, Verdict};
use crate::broker::{Group, Partition};
use crate::last_epoch::LastEpoch;
use crate::moving;
use crate::offsets::{self, Settled};
use crate::round::{Applied, Entry, Part, Round};
use crate::sieve::Sifted;

pub struct Delivery<'a> {
    pub cluster: &'a str,
    pub lineage: Option<String>,
    pub batches: Batches<'a>,
    pub rejected: Partition<'a>,
    /// These two are told of each round that is applied.
    pub settled: watch::Sender<Option<Settled>>,
    pub group: Group,
    pub last_epoch: RefCell<LastEpoch>,
    /// The ends of each topic at some poll, and an epoch that was open after it.
    pub polled: RefCell<(Vec<Vec<i64>>, u64)>,
    /// Whether the cluster is known to have no epoch that a salvage has reopened.
    pub is_past_salvage: Cell<bool>,
}

impl Delivery<'_> {
    /// Delivers the head of the progress `log`.
    pub async fn settle(
        &self,
        Entry { round, link }: &Entry,
        sifted: Sifted,
        log: &Partition<'_>,
    ) -> Result<()> {
        let mut applied = match self.send(round, sifted).await? {
            Verdict::Applied(epoch) if round.has_batch() => {
                epoch.map_or(Applied::Unknown, Applied::In)
            }
            Verdict::Applied(_) => self.rule_out_restore(round).await.map(|()| round.applied)?,
            Verdict::Absent => bail!(restored()),
            Verdict::OtherRows | Verdict::Forgotten => bail!(
                "the cluster holds other records under the id of the last round in {log}, or later batches, since Kafka has lost part of that topic, or another connector has this name; {START_AFRESH}"
            ),
        };
        if applied == Applied::Unknown || round.cluster != self.cluster {
            applied = Applied::By(self.batches.open_epoch().await?);
        }
        self.settled.send_replace(Some(Settled {
            link: *link,
            batches: round.next_sequence(),
            applied,
        }));
        self.group.note(offsets::each(round, Part::ends));
        Ok(())
    }

    /// Fails if the cluster lacks either producer's last batch before `round`.
    pub async fn rule_out_restore(&self, round: &Round) -> Result<()> {
        let last_two = round.sequence.saturating_sub(2)..round.sequence;
        ensure!(self.batches.absent(round, last_two).await?.is_empty(), restored());
        Ok(())
    }

    /// A batch that may overrule a row is held until the epoch of the batch before it has closed.
    pub async fn send(&self, round: &Round, mut sifted: Sifted) -> Result<Verdict> {
        if !round.has_batch() {
            return Ok(Verdict::Applied(None));
        }
        let (keys, polled) = (std::mem::take(&mut sifted.keys), std::mem::take(&mut sifted.polled));
        let mut batch = sifted.report(&self.rejected).await?;
        if round.keyed_from == Some(round.sequence)
            && !self.batches.is_used(round, round.sequence).await?
        {
            moving::begin(self.batches.client, self.batches.name, &round.main.mapping.input)
                .await?;
        }
        if !self.is_past_salvage.get() {
            if let Some(verdict) = self.batches.send_to_old_epoch(round, &batch).await? {
                return Ok(verdict);
            }
            self.is_past_salvage.set(true);
        }
        let mut before =
            if round.cluster == self.cluster { round.applied } else { Applied::Unknown };
        let is_admitted = self.last_epoch.borrow().admits(round.sequence, &keys);
        if !is_admitted && !self.batches.is_used(round, round.sequence).await? {
            before = Applied::By(self.batches.wait_for_close(before).await?);
        }
        if round.gives_pairs() && !keys.overruled.is_empty() {
            batch = batch.begun_in(self.open_since(round, polled).await?);
        }
        let verdict = self.batches.send(round, &batch).await?;
        if let Verdict::Applied(Some(epoch)) = verdict {
            self.last_epoch.borrow_mut().note(round.sequence, before, epoch, keys);
        }
        Ok(verdict)
    }

    /// An epoch that was open after all records of `round` were written. Its unlinks need beat nothing later, so a
    /// backlog does not wait for a close at each batch. The topics had these ends when they were last `polled`.
    async fn open_since(&self, round: &Round, polled: Vec<Vec<i64>>) -> Result<u64> {
        let (ends, epoch) = self.polled.borrow().clone();
        let is_within = |(place, part): (usize, &Part)| {
            let mut spans = part.spans.iter().enumerate();
            spans.all(|(index, it)| {
                ends.get(place).and_then(|it| it.get(index)) >= Some(&it.offsets.end)
            })
        };
        if round.parts().enumerate().all(is_within) {
            return Ok(epoch);
        }
        let epoch = self.batches.open_epoch().await?;
        self.polled.replace((polled, epoch));
        Ok(epoch)
    }
}

fn restored() -> String {
    format!(
        "the cluster lacks records that it has acknowledged, so it was restored from a copy; put its latest disks back, or {START_AFRESH}"
    )
}
