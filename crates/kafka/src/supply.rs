//! The contents of rounds: the records of all topics up to one moment, as a batch that any node can take.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tidewater::Timestamp;
use tidewater_client::Batch;
use tokio::time::{Instant, sleep_until};

use crate::batch_size::BatchSize;
use crate::catching_up::{CatchingUp, Cut, EXTRA_BYTES};
use crate::feed::{Feed, Portion};
use crate::merge;
use crate::pairs::{self, Cleared, PAIR_CHANGES, are_opposed};
use crate::round::{Part, Round};
use crate::sieve::Sifted;
use crate::timings::POLL_EVERY;

/// A round lists no more cleared rows than this, so that it fits in a record.
const MOST_CLEARED: usize = 5000;

pub struct Supply<'a> {
    /// In the order of a round's parts.
    pub feeds: Vec<Feed<'a>>,
    largest: BatchSize,
    /// How many records are likely to fit in a batch, going by the last.
    room: usize,
    /// How many polls have reached every partition.
    polls: u64,
    /// When to poll again, unless there is a backlog.
    next_poll: Option<Instant>,
    catching_up: CatchingUp,
}

/// What a round is made of.
pub struct Contents {
    pub parts: Vec<Part>,
    pub sifted: Sifted,
}

impl<'a> Supply<'a> {
    pub fn new(feeds: Vec<Feed<'a>>, largest: BatchSize) -> Self {
        let catching_up = CatchingUp::default();
        Self { feeds, largest, room: largest.records, polls: 0, next_poll: None, catching_up }
    }

    pub fn main(&self) -> &Feed<'a> {
        &self.feeds[0]
    }

    /// Fails unless `round` was read from these very topics, or the first of them, into the same inputs.
    pub fn recognize(&mut self, round: &Round) -> Result<()> {
        for (place, part) in round.parts().enumerate() {
            let found =
                self.feeds[place..].iter().position(|it| place == 0 || it.topic() == part.topic);
            let (input, topic) = (&part.mapping.input, &part.topic);
            ensure!(
                found.is_some(),
                "this connector has also read `{topic}`, so give `--also {input}={topic}` again"
            );
            self.feeds.swap(place, place + found.unwrap_or(0));
            self.feeds[place].recognize(part, round.has_begun())?;
        }
        // It may be meant for a topic that is new.
        let start_at = self.main().source.overrides.start_at;
        ensure!(
            start_at.is_none()
                || round.parts().count() < self.feeds.len()
                || round.parts().any(|it| it.start_at == start_at),
            "this connector has begun to read `{}` at {}, so leave out --start-at",
            round.main.topic,
            round
                .main
                .start_at
                .map_or("its earliest record".into(), |it| Timestamp(it).to_string())
        );
        Ok(())
    }

    pub async fn refresh(&mut self) -> Result<()> {
        for feed in &mut self.feeds {
            feed.source.refresh().await?;
        }
        Ok(())
    }

    /// Polls the topics for what may follow `round`, which has a part for each.
    pub async fn after(&mut self, round: &Round) -> Result<Contents> {
        self.recognize(round)?;
        loop {
            let mut portions = self.read_after(round).await?;
            let count: usize = portions.iter().flat_map(|it| &*it.records).map(Vec::len).sum();
            let (bytes, mut cleared) =
                (portions.iter().map(|it| it.sifted.bytes).sum::<usize>(), 0);
            if let Some(fitting) = (count * self.largest.bytes).checked_div(bytes) {
                self.room = (fitting * 15 / 16).clamp(1, self.largest.records);
            }
            if bytes <= self.largest.bytes || count == 1 {
                let cut = self.catching_up.judge(
                    &portions[0].sifted.overtaken,
                    &portions[0].records,
                    self.room,
                );
                if self.main().mapping.is_keyed {
                    self.feeds[0].source.lend(if cut == Cut::Here { 0 } else { EXTRA_BYTES });
                }
                match cut {
                    Cut::Earlier(records) => self.room = records,
                    Cut::Later => self.next_poll = Some(Instant::now() + POLL_EVERY),
                    Cut::Here => {
                        cleared = self.settle(round, &mut portions).await?;
                        if cleared <= MOST_CLEARED {
                            return self.contents(round, portions).await;
                        }
                    }
                }
            }
            self.room = (count * MOST_CLEARED).checked_div(cleared).unwrap_or(self.room);
            for ((feed, before), portion) in self.feeds.iter_mut().zip(round.parts()).zip(portions)
            {
                feed.source.put_back(before, Arc::unwrap_or_clone(portion.records));
            }
        }
    }

    /// The batch that `round` was written for.
    pub async fn again(&mut self, round: &Round) -> Result<Sifted> {
        let mut all = Vec::new();
        for (feed, part) in self.feeds.iter_mut().zip(round.parts()) {
            all.push(feed.again(part, round.format, round.gives_pairs()).await?);
        }
        Ok(combine(all, round.gives_pairs()))
    }

    /// As [`Round::gives_pairs`], for the next round.
    fn gives_pairs(&self) -> bool {
        self.feeds.len() > 1 || self.main().mapping.input == PAIR_CHANGES
    }

    async fn read_after(&mut self, round: &Round) -> Result<Vec<Portion>> {
        if let Some(due) = self.next_poll {
            sleep_until(due).await;
        }
        let (poll, began, most) = (self.polls + 1, Instant::now(), self.room);
        let mut spans = Vec::new();
        for (feed, before) in self.feeds.iter_mut().zip(round.parts()) {
            spans.push(feed.source.poll(before, poll, most).await?);
        }
        self.polls = poll;

        let mut queues = Vec::from_iter(self.feeds.iter_mut().flat_map(|it| it.source.queues()));
        let counts = merge::cut(&mut queues, poll, most);
        let taken: usize = counts.iter().sum();
        let has_unfetched = self.feeds.iter_mut().any(|it| it.source.has_unfetched());
        let has_backlog = taken > most / 2 || taken > 0 && has_unfetched;
        self.next_poll = (!has_backlog).then_some(began + POLL_EVERY);

        let used = self.feeds.iter().map(|it| it.source.used_partitions()).sum();
        let (mut counts, mut portions, gives_pairs) =
            (counts.into_iter(), Vec::new(), self.gives_pairs());
        for ((feed, before), spans) in self.feeds.iter_mut().zip(round.parts()).zip(spans) {
            portions
                .push(feed.take(before, (spans, &mut counts), (most, used), gives_pairs).await?);
        }
        Ok(portions)
    }

    /// Leaves out the repeats and the rows that are overtaken, and returns how many of the latter there are.
    async fn settle(&mut self, round: &Round, portions: &mut [Portion]) -> Result<usize> {
        for (place, (portion, before)) in portions.iter_mut().zip(round.parts()).enumerate() {
            self.feeds[place].leave_out_repeats(before, portion).await?;
            let mut cleared = Cleared::default();
            for (other, read) in self.feeds.iter_mut().zip(round.parts()) {
                if are_opposed(&before.mapping.input, &other.mapping.input) {
                    cleared.extend(other.overtaken(&portion.sifted.pairs, read).await?);
                }
            }
            self.feeds[place].leave_out_late(portion, cleared).await?;
        }
        Ok(portions.iter().map(|it| it.part.cleared.len()).sum())
    }

    async fn contents(&mut self, round: &Round, portions: Vec<Portion>) -> Result<Contents> {
        let (mut parts, mut all) = (Vec::new(), Vec::new());
        for ((feed, before), mut portion) in self.feeds.iter_mut().zip(round.parts()).zip(portions)
        {
            feed.refuse_unreadable(before, &portion)?;
            feed.refuse_unordered(&portion).await?;
            feed.count_events(&mut portion)?;
            let Portion { part, records, sifted, .. } = portion;
            rayon::spawn(|| drop(records));
            parts.push(part);
            all.push(sifted);
        }
        let doubts = all.iter().map(|it| it.tally.counts.doubts() + it.tally.remarks.marked).sum();
        let mut sifted = combine(all, self.gives_pairs());
        sifted.batch = sifted.batch.past_doubts(doubts);
        sifted.polled = self.feeds.iter().map(|it| it.source.polled()).collect();
        Ok(Contents { parts, sifted })
    }
}

/// One batch, from the rows of each topic.
fn combine(mut all: Vec<Sifted>, gives_pairs: bool) -> Sifted {
    let mixed = gives_pairs.then(|| match &all[..] {
        [only] => pairs::combine_one(&only.pairs),
        _ => pairs::combine(all.iter().flat_map(|it| &it.pairs)),
    });
    let mut first = all.remove(0);
    first.rejects.extend(all.into_iter().flat_map(|it| it.rejects));
    if let Some((csv, keys)) = mixed {
        (first.batch, first.keys, first.pairs) = (Batch::csv(csv), keys, Vec::new());
    }
    first
}
