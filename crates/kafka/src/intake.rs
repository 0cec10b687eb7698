//! From the topic to the cluster, one round at a time: fetch, write down the round, send it.
//!
//! A round is followed by another only once its batch, and the one before, are proven to be applied. Only
//! the fetching of the next round's records goes on meanwhile.

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Error};
use tokio::time::Instant;

use crate::advice::{self, START_AFRESH};
use crate::batches::{Batches, Verdict};
use crate::broker::{Brokers, Partition};
use crate::delivery::Delivery;
use crate::feed::Feed;
use crate::offsets::Offsets;
use crate::offsets_only;
use crate::progress::Progress;
use crate::round::{Applied, Entry, Part, Round};
use crate::supply::{Contents, Supply};
use crate::takeover;
use crate::timings::REFRESH_EVERY;

const BEFORE_TAKEOVER: &str = "this cluster may lack batches from when links and unlinks had a connector each, and those cannot be sent again in their order; restore a later backup, or feed a new cluster, with a new --name (see docs/kafka.md)";
/// A cluster remembers no more ids than this, so a salvage can have freed none further back.
const REMEMBERED_BATCHES: u64 = 1_000_000;

/// Other connectors that bear on this one.
pub struct Relatives<'a> {
    /// The one that fed the cluster whose data this one was loaded with.
    pub continues_from: Option<&'a str>,
    /// Those with which no order is kept.
    pub independent: &'a [String],
    /// Each topic that is to be taken over, and the name of its connector.
    pub predecessors: Vec<(&'a str, String)>,
}

pub struct Intake<'a> {
    client: &'a Client,
    cluster: &'a str,
    brokers: &'a Brokers,
    supply: Supply<'a>,
    progress: Progress<'a>,
    delivery: Delivery<'a>,
    /// The last round that this process wrote, and what it has fetched to follow that.
    ahead: Option<(Round, Contents)>,
    refreshed: Instant,
    relatives: Relatives<'a>,
    /// Whether the last step failed.
    has_failed: bool,
    /// Whether this process has written a round with which the topics begin.
    has_chosen_start: bool,
}

impl<'a> Intake<'a> {
    pub fn new(
        brokers: &'a Brokers,
        supply: Supply<'a>,
        progress: Progress<'a>,
        delivery: Delivery<'a>,
        relatives: Relatives<'a>,
    ) -> Self {
        let intake = Self {
            client: delivery.batches.client,
            cluster: delivery.cluster,
            brokers,
            supply,
            progress,
            delivery,
            ahead: None,
            refreshed: Instant::now(),
            relatives,
            has_failed: false,
            has_chosen_start: false,
        };
        intake.recall_membership();
        intake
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
        Offsets::new(self.cluster, self.progress.clone(), self.delivery.settled.subscribe())
    }

    pub async fn run(mut self) -> Result<()> {
        loop {
            if let Some(head) = self.progress.head() {
                ensure!(
                    head.round.cluster == self.cluster,
                    "another copy of this connector has moved on to cluster {}, and one --name cannot serve two clusters; if that is a mistake, stop that copy and start this one again",
                    head.round.cluster
                );
            }
            self.step().await?;
        }
    }

    /// Goes on from the head. Another connector's progress can look like a fault, and so can a leader
    /// that has been replaced. So a failure counts only if it comes again, and the head has stayed.
    async fn step(&mut self) -> Result<()> {
        self.recall_membership();
        let head = self.progress.head().cloned();
        let settled = *self.delivery.settled.borrow();
        let result = match (&head, settled) {
            (None, _) => self.begin(None).await,
            (Some(head), _) if self.starts_elsewhere(&head.round) => self.begin(Some(head)).await,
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

    /// Whether a `round` that has read nothing is to give way to the start that this process would choose.
    fn starts_elsewhere(&self, round: &Round) -> bool {
        let start_at = self.supply.main().source.overrides.start_at;
        let differs = start_at.is_some_and(|it| round.main.start_at != Some(it));
        (differs
            || self.relatives.continues_from.is_some()
            || round.parts().any(|it| it.had_backlog))
            && !(self.has_chosen_start || round.has_begun())
            && round.main.topic == self.supply.main().topic()
            && round.parts().all(|it| it.taken_from.is_none())
    }

    /// Writes the round with which the topics begin, perhaps in place of a `head` that has read nothing.
    async fn begin(&mut self, head: Option<&Entry>) -> Result<()> {
        let Feed { source, mapping, .. } = self.supply.main();
        let start_at = source.overrides.start_at.or(head.and_then(|it| it.round.main.start_at));
        let main = source.first_part(mapping.clone(), start_at).await?;
        let mut round = Round::first(self.cluster, self.delivery.lineage.clone(), main);
        round.after = head.map(|it| it.link);
        if let Some(name) = self.relatives.continues_from {
            self.continue_from(name, &mut round).await?;
        }
        ensure!(
            !self.has_namesake(&round).await?,
            "the cluster has batches from a connector of this name, but {} has no record of them, so these are other brokers or that topic was lost; as for `{}`, {}",
            self.progress.log(),
            round.main.topic,
            advice::with_other_records(round.main.mapping.is_keyed)
        );
        self.progress.propose(&round).await?;
        self.has_chosen_start = self.progress.head().is_some_and(|it| it.round == round);
        Ok(())
    }

    /// Whether a connector of this name has sent a batch, to any input that the topic of its `first` round could feed.
    async fn has_namesake(&self, first: &Round) -> Result<bool> {
        let mut is_used = self.delivery.batches.is_used(first, 0).await?;
        for (is_keyed, mixed_from) in [(false, None), (true, None), (false, Some(0))] {
            let mut round = Round { mixed_from, ..first.clone() };
            round.main.mapping.is_keyed = is_keyed;
            // The job may lack that input, or the token the right to ask.
            is_used |= self.delivery.batches.is_used(&round, 0).await.unwrap_or(false);
        }
        Ok(is_used)
    }

    /// Moves a log's `first` round past all that the connector of this `name` applied.
    async fn continue_from(&mut self, name: &str, first: &mut Round) -> Result<()> {
        let log = format!("{name}.progress");
        self.brokers.topic(&log).await?;
        let log = Partition::new(self.brokers, &log, 0);
        let batches = Batches { name, ..self.delivery.batches };
        if offsets_only::has_written(&log).await? {
            ensure!(!first.main.mapping.is_keyed, "`{name}` read no keys, so give --no-keys");
            return offsets_only::skip_applied(first, &log, self.brokers, &batches).await;
        }
        let old = Progress::open(log).await?;
        let last = &old.head().with_context(|| format!("{} is empty", old.log()))?.round;
        self.supply.recognize(last)?;
        ensure!(
            last.parts().count() == self.supply.feeds.len(),
            "`{name}` has not read every topic of --also, so how much of those was applied is unknown; let it take them over in the old cluster first"
        );
        ensure!(
            last.cluster != first.cluster
                && (last.lineage.is_none() || last.lineage != first.lineage),
            "`{name}` has fed this cluster, or one that it was restored from, so go on under that --name"
        );
        ensure!(
            !last.has_batch(),
            "`{name}` was stopped before it knew that its last batch was applied; let it finish with the old cluster, and move the data again"
        );
        (first.main, first.others) = (
            Part { mapping: first.main.mapping.clone(), fits: false, ..last.main.clone() },
            last.others.clone(),
        );
        first.mixed_from = last.mixed_from.map(|_| 0);
        first.others.iter_mut().for_each(|it| it.taken_from = None);
        first.applied = Applied::By(batches.open_epoch().await?);
        Ok(())
    }

    /// Writes the round after `head`, and sends it if it counts.
    async fn advance(&mut self, head: &Entry, applied: Applied) -> Result<()> {
        let is_due = self.refreshed.elapsed() > REFRESH_EVERY;
        if is_due {
            self.supply.refresh().await?;
            (self.refreshed, self.ahead) = (Instant::now(), None);
        }
        let Contents { parts, sifted } = match self.ahead.take() {
            Some((before, contents)) if before == head.round => contents,
            _ => {
                let before = self.with_every_topic(&head.round).await?;
                self.supply.after(&before).await?
            }
        };
        let Self { supply, progress, delivery, .. } = self;
        let round = head.successor(self.cluster, self.client.membership(), applied, parts);
        let round = Round { lineage: delivery.lineage.clone(), ..round };
        // An empty round records that the batch before it is applied, so a restart need not ask.
        if !is_due && !head.round.has_batch() && round == head.repeat() {
            return Ok(());
        }
        let deliver = async {
            progress.propose(&round).await?;
            match progress.head().filter(|head| head.round == round) {
                Some(ours) => delivery.settle(ours, sifted, progress.log()).await,
                None => Ok(()),
            }
        };
        // If this fails, the next step tries again, and says why.
        let fetch = async { Ok(supply.after(&round).await.ok()) };
        let ((), next) = tokio::try_join!(deliver, fetch)?;
        self.ahead = next.map(|it| (round, it));
        Ok(())
    }

    /// The same `round`, with a part for each topic that it lacks.
    async fn with_every_topic(&mut self, round: &Round) -> Result<Round> {
        self.supply.recognize(round)?;
        let mut round = round.clone();
        for feed in &self.supply.feeds[round.parts().count()..] {
            let part = match self.relatives.predecessors.iter().find(|it| it.0 == feed.topic()) {
                None => {
                    let kept = round.main.start_at;
                    let start_at = feed.source.overrides.start_at;
                    ensure!(
                        start_at.is_some() || kept.is_none() || !round.has_begun(),
                        "this connector began after a backfill, and `{}` is new to it; give --start-at with the time up to which that topic was backfilled, or with one before its earliest record",
                        feed.topic()
                    );
                    feed.source.first_part(feed.mapping.clone(), start_at.or(kept)).await?
                }
                Some((topic, name)) => {
                    let progress = takeover::progress_of(self.brokers, name, topic).await?;
                    let progress =
                        progress.with_context(|| format!("the progress of `{name}` is gone"))?;
                    takeover::retire(
                        &progress,
                        &Batches { name, ..self.delivery.batches },
                        self.cluster,
                    )
                    .await?
                }
            };
            round.others.push(part);
        }
        Ok(round)
    }

    /// Takes up a round whose writer may have died before sending it, or long after.
    async fn resume(&mut self, head: &Entry) -> Result<()> {
        let round = &head.round;
        self.supply.recognize(round)?;
        ensure!(
            !self.delivery.batches.is_used(round, round.next_sequence()).await?,
            "the cluster has batches that {} does not record, so Kafka has lost the end of that topic, and which records are applied is unknown; {START_AFRESH}",
            self.progress.log()
        );
        if round.cluster != self.cluster {
            self.fill_salvaged_cluster(head).await?;
        }
        self.delivery.rule_out_restore(round).await?;
        self.delivery.settle(head, self.supply.again(round).await?, self.progress.log()).await
    }

    /// Sends again, oldest first and under their old ids, the batches before `head` that a salvaged
    /// cluster lacks. The log goes on naming the old cluster until this is done.
    async fn fill_salvaged_cluster(&mut self, head: &Entry) -> Result<()> {
        let (round, old) = (&head.round, &head.round.cluster);
        let recent =
            round.next_sequence().saturating_sub(REMEMBERED_BATCHES)..round.next_sequence();
        let absent = self.delivery.batches.absent(round, recent.clone()).await?;
        ensure!(
            absent.len() < recent.clone().count()
                || round.lineage.is_some() && round.lineage == self.delivery.lineage
                || self.delivery.batches.is_used(round, 0).await?,
            "this connector has fed `{}` to cluster {old}, and this cluster has none of its batches; give a new --name, and if this cluster was loaded with that one's exports, also give the old name as --continue-from, or every record will count twice",
            round.main.topic
        );
        let cannot_tell = format!(
            "this connector has fed `{}` to cluster {old}, and cannot tell how much of that this cluster has; {START_AFRESH}",
            round.main.topic
        );
        let reaches_back = recent.start == 0 || absent.first() != Some(&recent.start);
        ensure!(reaches_back, cannot_tell);

        let was_taken_over = round.parts().any(|it| it.taken_from.is_some());
        ensure!(
            !was_taken_over
                || round
                    .mixed_from
                    .is_some_and(|it| it < recent.end && absent.binary_search(&it).is_err()),
            BEFORE_TAKEOVER
        );

        // Only an odd batch shows that the cluster's ids are this log's. Without one, the rows must.
        let is_heir = recent.clone().any(|it| it % 2 == 1 && absent.binary_search(&it).is_err());
        let wanted = if is_heir { absent } else { recent.collect() };
        let mut earlier = None;
        for link in self.progress.find(head, &wanted).await? {
            let entry =
                self.progress.entry(link, earlier).await?.with_context(|| cannot_tell.clone())?;
            let mut followed = entry.round.follows.keys();
            ensure!(
                followed.all(|it| self.relatives.independent.contains(it))
                    || self.delivery.batches.is_used(round, entry.round.sequence).await?,
                BEFORE_TAKEOVER
            );
            let verdict =
                self.delivery.send(&entry.round, self.supply.again(&entry.round).await?).await?;
            ensure!(matches!(verdict, Verdict::Applied(_)), cannot_tell);
            earlier = Some(entry);
        }
        eprintln!(
            "this cluster was salvaged or restored from {old}, and now has every batch that it lacked"
        );
        Ok(())
    }
}
