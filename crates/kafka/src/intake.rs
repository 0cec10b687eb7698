//! From the topic to the cluster, one round at a time: fetch, write down the round, send it.
//!
//! A round is followed by another only once its batch, and the one before, are proven to be applied.

use anyhow::{Context, Result, bail, ensure};
use tidewater_client::{Client, Error};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::advice::START_AFRESH;
use crate::batches::{Batches, Verdict};
use crate::broker::{Brokers, Partition};
use crate::input::Input;
use crate::offsets::{Offsets, Settled};
use crate::offsets_only;
use crate::overrides::Overrides;
use crate::progress::Progress;
use crate::round::{Applied, Entry, Round};
use crate::sieve::{Sieve, Sifted};
use crate::source::Source;
use crate::timings::REFRESH_EVERY;

/// A cluster remembers no more ids than this, so a salvage can have freed none further back.
const REMEMBERED_BATCHES: u64 = 1_000_000;

pub struct Intake<'a> {
    client: &'a Client,
    input: &'a dyn Input,
    cluster: &'a str,
    brokers: &'a Brokers,
    source: Source<'a>,
    progress: Progress<'a>,
    batches: Batches<'a>,
    sieve: Sieve<'a>,
    settled: watch::Sender<Option<Settled>>,
    refreshed: Instant,
    continues_from: Option<&'a str>,
    /// Whether the last step failed.
    has_failed: bool,
}

impl<'a> Intake<'a> {
    pub async fn open(
        brokers: &'a Brokers,
        client: &'a Client,
        input: &'a dyn Input,
        topic: &'a str,
        name: &'a str,
        overrides: &'a Overrides,
    ) -> Result<Self> {
        let intake = Self {
            client,
            input,
            cluster: client.cluster().context("the cluster did not give its id")?,
            brokers,
            source: Source::open(brokers, topic, &overrides.nothing_lost_before).await?,
            progress: Progress::open(Partition::own(brokers, &format!("{name}.progress")).await?)
                .await?,
            batches: Batches::new(client, input, name),
            sieve: Sieve {
                input,
                topic,
                rejected: Partition::own(brokers, &format!("{name}.rejected")).await?,
                set_aside_before: &overrides.set_aside_before,
            },
            settled: watch::Sender::new(None),
            refreshed: Instant::now(),
            continues_from: overrides.continue_from.as_deref(),
            has_failed: false,
        };
        intake.recall_membership();
        Ok(intake)
    }

    /// Keeps a machine that was restored from before a change of nodes from passing for the cluster.
    fn recall_membership(&self) {
        if let Some(head) = self.progress.head().filter(|it| it.round.cluster == self.cluster) {
            self.client.remember_membership(head.round.membership);
        }
    }

    /// Returns once the progress log is about this cluster, which a new log or a salvage delays.
    pub async fn claim_cluster(&mut self) -> Result<()> {
        while self.progress.head().is_none_or(|head| head.round.cluster != self.cluster) {
            self.step().await?;
        }
        Ok(())
    }

    /// Follows this intake, to tell how far each epoch has read.
    pub fn offsets(&self) -> Offsets<'a> {
        Offsets::new(self.progress.clone(), self.settled.subscribe())
    }

    pub async fn run(mut self) -> Result<()> {
        loop {
            self.step().await?;
        }
    }

    /// Goes on from the head. Another connector's progress can look like a fault, and so can a leader
    /// that has been replaced. So a failure counts only if it comes again, and the head has stayed.
    async fn step(&mut self) -> Result<()> {
        self.recall_membership();
        let head = self.progress.head().cloned();
        let settled = *self.settled.borrow();
        let result = match (&head, settled) {
            (None, _) => self.begin().await,
            (Some(head), Some(it)) if it.link == head.link => self.advance(head, it.applied).await,
            (Some(head), _) => self.resume(head).await,
        };
        let is_first_failure = !std::mem::replace(&mut self.has_failed, result.is_err());
        if result.as_ref().is_err_and(|error| !error.is::<Error>()) {
            self.brokers.forget_leaders();
            self.progress.catch_up().await?;
            if is_first_failure || self.progress.head().map(|it| it.link) != head.map(|it| it.link)
            {
                return Ok(());
            }
        }
        result
    }

    async fn begin(&mut self) -> Result<()> {
        let mut round = self.source.first_round(self.cluster).await?;
        if let Some(name) = self.continues_from {
            let batches = Batches::new(self.client, self.input, name);
            offsets_only::skip_applied(&mut round, name, self.brokers, &batches).await?;
        }
        ensure!(
            !self.batches.is_used(&round, 0).await?,
            "the cluster has batches from a connector of this name, but {} has no record of them, so these are other brokers or that topic was lost; if no record now in `{}` was ever applied, give a new --name, and otherwise {START_AFRESH}",
            self.progress.log(),
            round.topic
        );
        self.progress.propose(&round).await
    }

    /// Writes the round after `head`, and sends it if it counts.
    async fn advance(&mut self, head: &Entry, applied: Applied) -> Result<()> {
        let is_due = self.refreshed.elapsed() > REFRESH_EVERY;
        if is_due {
            self.source.refresh().await?;
            self.refreshed = Instant::now();
        }
        let (spans, records) =
            self.source.read_after(&head.round, self.input.batch_records()).await?;
        let round = head.successor(self.cluster, self.client.membership(), applied, spans);
        // An empty round records that the batch before it is applied, so a restart need not ask.
        if !is_due && !head.round.has_batch() && round == head.repeat() {
            return Ok(());
        }
        let sifted = self.sieve.sift(&round, records)?;
        self.sieve.refuse_unreadable(&sifted)?;
        self.progress.propose(&round).await?;
        match self.progress.head().filter(|head| head.round == round).cloned() {
            Some(ours) => self.settle(&ours, sifted).await,
            None => Ok(()),
        }
    }

    /// Takes up a round whose writer may have died before sending it, or long after.
    async fn resume(&mut self, head: &Entry) -> Result<()> {
        let round = &head.round;
        self.source.recognize(round)?;
        ensure!(
            !self.batches.is_used(round, round.next_sequence()).await?,
            "the cluster has batches that {} does not record, so Kafka has lost the end of that topic, and which records are applied is unknown; {START_AFRESH}",
            self.progress.log()
        );
        if round.cluster != self.cluster {
            self.fill_salvaged_cluster(head).await?;
        }
        self.rule_out_restore(round).await?;
        self.settle(head, self.reread(round).await?).await
    }

    async fn reread(&self, round: &Round) -> Result<Sifted> {
        self.sieve.sift(round, self.source.reread(round).await?)
    }

    /// Sends the head's batch, and proves that the cluster then has everything up to it.
    async fn settle(&self, Entry { round, link }: &Entry, sifted: Sifted) -> Result<()> {
        let mut applied = match self.send(round, sifted).await? {
            Verdict::Applied(epoch) if round.has_batch() => {
                epoch.map_or(Applied::Unknown, Applied::In)
            }
            Verdict::Applied(_) => self.rule_out_restore(round).await.map(|()| round.applied)?,
            Verdict::Absent => bail!(restored()),
            Verdict::OtherRows | Verdict::Forgotten => bail!(
                "the cluster holds other records under the id of the last round in {}, or later batches, since Kafka has lost part of that topic, or another connector has this name; {START_AFRESH}",
                self.progress.log()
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
        Ok(())
    }

    /// Fails if the cluster lacks either producer's last batch before `round`.
    async fn rule_out_restore(&self, round: &Round) -> Result<()> {
        let last_two = round.sequence.saturating_sub(2)..round.sequence;
        ensure!(self.batches.absent(round, last_two).await?.is_empty(), restored());
        Ok(())
    }

    /// Sends again, oldest first and under their old ids, the batches before `head` that a salvaged
    /// cluster lacks. The log goes on naming the old cluster until this is done.
    async fn fill_salvaged_cluster(&self, head: &Entry) -> Result<()> {
        let (round, old) = (&head.round, &head.round.cluster);
        let recent =
            round.next_sequence().saturating_sub(REMEMBERED_BATCHES)..round.next_sequence();
        let absent = self.batches.absent(round, recent.clone()).await?;
        ensure!(
            absent.len() < recent.clone().count() || self.batches.is_used(round, 0).await?,
            "this connector has fed `{}` to cluster {old}, and this cluster has none of that; to feed it from the start, give a new --name",
            round.topic
        );
        let cannot_tell = format!(
            "this connector has fed `{}` to cluster {old}, and cannot tell how much of that this cluster has; {START_AFRESH}",
            round.topic
        );
        let reaches_back = recent.start == 0 || absent.first() != Some(&recent.start);
        ensure!(reaches_back, cannot_tell);

        // Only an odd batch shows that the cluster's ids are this log's. Without one, the rows must.
        let is_heir = recent.clone().any(|it| it % 2 == 1 && absent.binary_search(&it).is_err());
        let wanted = if is_heir { absent } else { recent.collect() };
        let mut earlier = None;
        for link in self.progress.find(head, &wanted).await? {
            let entry =
                self.progress.entry(link, earlier).await?.with_context(|| cannot_tell.clone())?;
            let verdict = self.send(&entry.round, self.reread(&entry.round).await?).await?;
            ensure!(matches!(verdict, Verdict::Applied(_)), cannot_tell);
            earlier = Some(entry);
        }
        eprintln!("this cluster was salvaged from {old}, and now has every batch that it lacked");
        Ok(())
    }

    async fn send(&self, round: &Round, sifted: Sifted) -> Result<Verdict> {
        if !round.has_batch() {
            return Ok(Verdict::Applied(None));
        }
        self.batches.send(round, &self.sieve.report(sifted).await?).await
    }
}

fn restored() -> String {
    format!(
        "the cluster lacks records that it has acknowledged, so it was restored from a copy; put its latest disks back, or {START_AFRESH}"
    )
}
