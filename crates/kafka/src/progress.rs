//! The connector's only state: a log, in Kafka, of which records go into which batch.
//!
//! The cluster applies a batch id at most once. That makes a record count exactly once, provided
//! that an id means the same records after a crash as before it. So each round's offsets are
//! written here *before* its rows are sent.
//!
//! A round names the round that it follows, and counts only if it is the first to do so. A
//! duplicated write, or a second connector, therefore cannot fork the log, and a round that does not
//! count spoils no other. The last round that counts is the *head*.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::advice::START_AFRESH;
use crate::broker::Partition;
use crate::record::Record;

/// Records that are sent as one batch. Every earlier batch was acknowledged before this was written.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Round {
    /// The round that this one follows.
    pub after: Option<Link>,
    /// The cluster that has acknowledged the earlier batches.
    pub cluster: String,
    /// The latest version of its membership that any copy of the connector has heard of.
    pub membership: u64,
    /// The one that was fed first. It differs after a salvage.
    pub first_cluster: String,
    pub topic: String,
    pub topic_id: String,
    /// How many batches came before. A round without records has none of its own.
    pub sequence: u64,
    /// By partition.
    pub spans: Vec<Span>,
}

/// One partition's part of a round.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    #[serde(flatten)]
    pub offsets: Range<i64>,
    /// The fingerprint of the record just before the end, if any round has held that record.
    pub last: Option<u64>,
    /// The partition's latest leader epoch in which that record was seen, until it is seen to expire.
    pub seen_in: Option<i32>,
    /// From then on, the latest in which the partition is known to have lost nothing before the end.
    pub expired_in: Option<i32>,
}

/// Names a record of the log. An offset would not, since Kafka reuses those that it has lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Link {
    offset: i64,
    fingerprint: u64,
}

/// A round as it was found in the log.
#[derive(Clone)]
pub struct Entry {
    pub round: Round,
    pub link: Link,
}

pub struct Progress<'a> {
    log: Partition<'a>,
    head: Option<Entry>,
}

impl Span {
    /// A later leader epoch than this may have given the offsets before the end to other records.
    pub fn checked_in(&self) -> i32 {
        self.seen_in.or(self.expired_in).unwrap_or(0)
    }
}

impl Round {
    pub fn has_batch(&self) -> bool {
        self.spans.iter().any(|span| !span.offsets.is_empty())
    }

    /// The sequence of the first batch after this round.
    pub fn next_sequence(&self) -> u64 {
        self.sequence + u64::from(self.has_batch())
    }
}

impl Entry {
    /// This round again, to follow itself.
    pub fn repeat(&self) -> Round {
        Round { after: Some(self.link), ..self.round.clone() }
    }

    /// The round that follows this one, once this one is known to be applied.
    pub fn successor(&self, cluster: &str, membership: u64, spans: Vec<Span>) -> Round {
        let round = &self.round;
        Round {
            after: Some(self.link),
            cluster: cluster.to_owned(),
            membership,
            sequence: round.next_sequence(),
            spans,
            ..round.clone()
        }
    }
}

impl<'a> Progress<'a> {
    pub async fn open(log: Partition<'a>) -> Result<Self> {
        let mut progress = Self { log, head: None };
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
        self.log.append(round.topic.clone(), serde_json::to_vec(round)?).await?;
        self.catch_up().await
    }

    /// Finds the head. It is an earlier one than before if Kafka has lost the log's end.
    pub async fn catch_up(&mut self) -> Result<()> {
        if self.head.is_some() && self.follow().await? {
            return Ok(());
        }
        loop {
            self.head = self.some_recent_round().await?;
            if self.follow().await? {
                return Ok(());
            }
        }
    }

    /// A round that counts. Any round's writer had seen that the one which it follows does.
    async fn some_recent_round(&self) -> Result<Option<Entry>> {
        let held = self.log.offsets().await?;
        for offset in held.clone().rev() {
            if let Some(record) = self.log.record_at(offset).await?
                && let Some(after) = self.parse(&record)?.round.after
                && let Some(entry) = self.entry(after).await?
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

    /// Moves the head on to the log's end. Returns false if the log no longer holds it.
    async fn follow(&mut self) -> Result<bool> {
        let end = self.log.end().await?;
        let mut next = self.head.as_ref().map_or(0, |head| head.link.offset);
        if self.head.is_some() && next >= end {
            return Ok(false);
        }
        while next < end {
            let fetched = self.log.fetch(next).await?.filter(|it| !it.is_empty());
            let Some(records) = fetched else { return Ok(false) };
            for record in records {
                let (entry, head) = (self.parse(&record)?, self.head.as_ref().map(|it| it.link));
                if head.is_some_and(|it| it.offset == record.offset && it != entry.link) {
                    return Ok(false);
                }
                if entry.round.after == head {
                    self.head = Some(entry);
                }
                next = record.offset + 1;
            }
        }
        Ok(true)
    }

    /// The rounds up to `head` whose batches have these ascending `sequences`, in that order.
    pub async fn find(&self, head: &Entry, mut sequences: &[u64]) -> Result<Vec<Link>> {
        let (mut entry, mut found) = (head.clone(), VecDeque::new());
        while let Some((&wanted, earlier)) = sequences.split_last() {
            if entry.round.has_batch() && entry.round.sequence == wanted {
                found.push_front(entry.link);
                sequences = earlier;
            } else if let Some(link) = entry.round.after
                && let Some(before) = self.entry(link).await?
            {
                entry = before;
            } else {
                bail!(
                    "the cluster lacks batch {wanted}, whose round has expired from {}; {START_AFRESH}",
                    self.log
                );
            }
        }
        Ok(found.into())
    }

    /// The round that `link` names, unless the log no longer holds it.
    pub async fn entry(&self, link: Link) -> Result<Option<Entry>> {
        let record = self.log.record_at(link.offset).await?;
        record
            .filter(|it| it.fingerprint() == link.fingerprint)
            .map(|it| self.parse(&it))
            .transpose()
    }

    fn parse(&self, record: &Record) -> Result<Entry> {
        let round = serde_json::from_slice(&record.value).map_err(|_| self.unreadable(record))?;
        let link = Link { offset: record.offset, fingerprint: record.fingerprint() };
        Ok(Entry { round, link })
    }

    fn unreadable(&self, record: &Record) -> anyhow::Error {
        let json = serde_json::from_slice::<serde_json::Value>(&record.value).unwrap_or_default();
        match json.get("position") {
            Some(_) => anyhow!(
                "{} holds the progress of an earlier version, which cannot prove what it applied; let that version finish the topic, and give this one a new topic and a new --name (see docs/kafka.md)",
                self.log
            ),
            None => anyhow!("{} was not written by this connector; give another --name", self.log),
        }
    }
}
