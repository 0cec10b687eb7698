//! The connector's only state: a log, in Kafka, of which records go into which batch.
//!
//! The cluster applies a batch id at most once. That makes a record count exactly once, provided
//! that an id means the same records after a crash as before it. So each round's offsets are
//! written here *before* its rows are sent.
//!
//! A round names the round that it follows, and counts only if it is the first to do so. A
//! duplicated write, or a second connector, therefore cannot fork the log, and a round that does not
//! count spoils no other. The last round that counts is the *head*.
//!
//! Most rounds of a topic with many partitions are written as differences, so reading one takes the
//! rounds back to the last whole one.

use std::collections::VecDeque;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::time::Instant;

use crate::advice::START_AFRESH;
use crate::broker::Partition;
use crate::formats::FORMAT;
use crate::record::Record;
use crate::round::{Applied, Entry, Link, Round, Written};
use crate::timings::WHOLE_ROUND_EVERY;

#[derive(Clone)]
pub struct Progress<'a> {
    log: Partition<'a>,
    head: Option<Entry>,
    /// When this process last wrote a whole round that counts.
    whole_at: Option<Instant>,
}

/// Where following the log has stopped.
#[derive(PartialEq)]
pub enum Reached {
    End,
    /// The round that was looked for, which comes just after the head.
    Round,
    /// The log no longer holds the head.
    Nothing,
}

impl<'a> Progress<'a> {
    pub async fn open(log: Partition<'a>) -> Result<Self> {
        let mut progress = Self { log, head: None, whole_at: None };
        progress.catch_up().await?;
        Ok(progress)
    }

    pub fn log(&self) -> &Partition<'a> {
        &self.log
    }

    /// As of the last look at the log. Its batch may or may not have been sent.
    pub fn head(&self) -> Option<&Entry> {
        self.head.as_ref()
    }

    /// Appends a round. It counts if it is then the [`head`](Self::head), or has been followed.
    pub async fn propose(&mut self, round: &Round) -> Result<()> {
        let may_be_brief = self.whole_at.is_some_and(|it| it.elapsed() < WHOLE_ROUND_EVERY);
        let brief = self.head().filter(|_| may_be_brief).and_then(|it| Written::briefly(round, it));
        let written = brief.unwrap_or_else(|| Written::Whole(round.clone()));
        self.log.append([(round.sequence.to_string(), serde_json::to_string(&written)?)]).await?;
        self.catch_up().await?;
        if matches!(written, Written::Whole(_)) && self.head().is_some_and(|it| it.round == *round)
        {
            self.whole_at = Some(Instant::now());
        }
        Ok(())
    }

    /// Finds the head. It is an earlier one than before if Kafka has lost the log's end.
    pub async fn catch_up(&mut self) -> Result<()> {
        if self.head.is_some() && self.follow_until(|_| false).await? == Reached::End {
            return Ok(());
        }
        loop {
            self.head = self.some_recent_round().await?;
            if self.follow_until(|_| false).await? == Reached::End {
                return Ok(());
            }
        }
    }

    /// A round that counts. Any round's writer had seen that the one which it follows does.
    async fn some_recent_round(&self) -> Result<Option<Entry>> {
        let held = self.log.offsets().await?;
        for offset in held.clone().rev() {
            if let Some(record) = self.log.record_at(offset).await?
                && let (Some(after), ..) = self.parse(&record)?.summary()
                && let Some(entry) = self.entry(after, None).await?
            {
                return Ok(Some(entry));
            }
        }
        ensure!(
            held.start == 0,
            "{} has expired, so what was read is unknown; {START_AFRESH}",
            self.log
        );
        Ok(None)
    }

    /// Moves the head on, and stops before the first round whose `applied` is `wanted`.
    pub async fn follow_until(&mut self, wanted: impl Fn(Applied) -> bool) -> Result<Reached> {
        let end = self.log.end().await?;
        let mut next = self.head.as_ref().map_or(0, |head| head.link.offset);
        if self.head.is_some() && next >= end {
            return Ok(Reached::Nothing);
        }
        while next < end {
            let fetched = self.log.fetch(next..end).await?.filter(|it| !it.is_empty());
            let Some(records) = fetched else { return Ok(Reached::Nothing) };
            for record in records {
                let (written, link) = (self.parse(&record)?, Link::to(&record));
                if let Some(head) = self.head.as_mut().filter(|it| it.link.offset == link.offset) {
                    if !head.link.names(link) {
                        return Ok(Reached::Nothing);
                    }
                    head.link = link;
                }
                let (after, _, applied) = written.summary();
                let follows_head = match (after, self.head()) {
                    (Some(after), Some(head)) => after.names(head.link),
                    (after, head) => after.is_none() && head.is_none(),
                };
                if follows_head {
                    if wanted(applied) {
                        return Ok(Reached::Round);
                    }
                    let round = written.into_round(self.head().map(|it| &it.round));
                    self.head =
                        Some(Entry { round: round.ok_or_else(|| self.unreadable(&record))?, link });
                }
                next = record.offset + 1;
            }
        }
        Ok(Reached::End)
    }

    /// Moves the head back to the last round whose `applied` is not `too_late`, if the log holds that.
    pub async fn go_back_while(&mut self, too_late: impl Fn(Applied) -> bool) -> Result<()> {
        let mut next =
            self.head().filter(|it| too_late(it.round.applied)).and_then(|it| it.round.after);
        while let Some(link) = next
            && let Some((after, _, applied)) = self.written(link).await?.map(|it| it.summary())
        {
            if !too_late(applied) {
                self.head = self.entry(link, None).await?.or(self.head.take());
                break;
            }
            next = after;
        }
        Ok(())
    }

    /// The rounds up to `head` whose batches have these ascending `sequences`, in that order.
    pub async fn find(&self, head: &Entry, sequences: &[u64]) -> Result<Vec<Link>> {
        let (mut link, mut after, mut sequence) =
            (head.link, head.round.after, head.round.sequence);
        let mut found = VecDeque::new();
        for &wanted in sequences.iter().rev() {
            let expired = || {
                format!(
                    "the cluster lacks batch {wanted}, whose round has expired from {}; {START_AFRESH}",
                    self.log
                )
            };
            // Of the rounds with one sequence, the last has the batch.
            while sequence > wanted {
                link = after.with_context(expired)?;
                (after, sequence, _) = self.written(link).await?.with_context(expired)?.summary();
            }
            found.push_front(link);
        }
        Ok(found.into())
    }

    /// The round that `link` names, unless the log no longer holds it. An `earlier` one saves reading
    /// further back than that.
    pub async fn entry(&self, link: Link, earlier: Option<Entry>) -> Result<Option<Entry>> {
        let (mut next, mut differences) = (Some(link), Vec::new());
        let whole = loop {
            let Some(link) = next else { return Ok(None) };
            if let Some(earlier) = earlier.as_ref().filter(|it| it.link == link) {
                break earlier.round.clone();
            }
            match self.written(link).await? {
                None => return Ok(None),
                Some(Written::Whole(round)) => break round,
                Some(difference) => {
                    (next, ..) = difference.summary();
                    differences.push(difference);
                }
            }
        };
        let round =
            differences.into_iter().try_rfold(whole, |before, it| it.into_round(Some(&before)));
        Ok(round.map(|round| Entry { round, link }))
    }

    async fn written(&self, link: Link) -> Result<Option<Written>> {
        let record = self.log.record_at(link.offset).await?;
        record.filter(|it| link.names(Link::to(it))).map(|it| self.parse(&it)).transpose()
    }

    fn parse(&self, record: &Record) -> Result<Written> {
        match serde_json::from_slice(&record.value) {
            Ok(Written::Whole(round)) if round.format > FORMAT => bail!(self.unreadable(record)),
            written => written.map_err(|_| self.unreadable(record)),
        }
    }

    fn unreadable(&self, record: &Record) -> anyhow::Error {
        let json = serde_json::from_slice::<serde_json::Value>(&record.value).unwrap_or_default();
        if json["format"].as_u64() > Some(FORMAT.into()) {
            return anyhow!("{} was written by a later release; run that release", self.log);
        }
        match json.get("position") {
            Some(_) => anyhow!(
                "{} holds the progress of an earlier version; give a new --name, and the old one as --continue-from (see docs/migration.md)",
                self.log
            ),
            None => anyhow!("{} was not written by this connector; give another --name", self.log),
        }
    }
}
