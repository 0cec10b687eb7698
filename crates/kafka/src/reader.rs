//! One partition, read only for as long as it is the one that the rounds speak of.
//!
//! An offset does not identify a record: a topic can be made again, and a broker that loses its last
//! records gives their offsets to others. So reading goes on from an offset only if the topic has
//! the same id, and the last record before that offset the same fingerprint. If that record has expired,
//! there must have been no election since it was last seen, as only an election loses records. That
//! holds even once it was seen to expire, since the replica that is elected may have missed that too.
//! The one exception is the election of a *witness*: a replica that had it all just before, and has
//! not restarted since.

use anyhow::{Result, anyhow, ensure};

use crate::advice::START_AFRESH;
use crate::broker::{Mark, Partition, Witness};
use crate::lookout::Lookout;
use crate::merge::Queue;
use crate::overrides::{Election, Overrides, Place};
use crate::record::Record;
use crate::round::{Link, Span};

pub struct Reader<'a> {
    partition: Partition<'a>,
    index: usize,
    overrides: &'a Overrides,
    queue: Queue,
    /// The fingerprint of the record before the queue.
    behind: Option<u64>,
    /// The partition's leader epoch when the queue's last record was fetched, or an earlier one.
    fetched_in: i32,
    /// Whether the partition's last record has been compared since the last refresh.
    is_checked: bool,
    /// The latest span whose last record was found to have merely expired, and its witnesses then.
    expired: (Span, Vec<Witness>),
    lookout: Lookout,
}

impl<'a> Reader<'a> {
    pub fn new(partition: Partition<'a>, index: usize, overrides: &'a Overrides) -> Self {
        let (queue, behind, fetched_in, is_checked, expired, lookout) = Default::default();
        Self {
            partition,
            index,
            overrides,
            queue,
            behind,
            fetched_in,
            is_checked,
            expired,
            lookout,
        }
    }

    pub fn queue(&mut self) -> &mut Queue {
        &mut self.queue
    }

    /// Has the last record that was read compared again, even if the partition is quiet.
    pub fn doubt(&mut self) {
        self.is_checked = false;
    }

    /// The very records that `span` was written for.
    pub async fn reread(&self, span: &Span) -> Result<Vec<Record>> {
        let is_whole = |records: &[Record]| {
            records.last().map_or(span.last_offset() < span.offsets.start, |it| span.ends_with(it))
        };
        match self.partition.read(span.offsets.clone()).await? {
            Some(records) if is_whole(&records) => Ok(records),
            _ => Err(self.explain_loss(span.offsets.start).await?),
        }
    }

    /// Queues records that follow the span that was `read`, now that `poll` has found the partition's
    /// `end`. Returns an empty span, with what was seen of the record before it.
    pub async fn fill(&mut self, read: Span, end: Mark, poll: u64, share: usize) -> Result<Span> {
        let Mark { offset: end, leader_epoch } = end;
        let (from, mut read) = (read.offsets.end, read.emptied());
        self.behind = self.queue.skip_to(from).map(|it| it.fingerprint()).or(self.behind);
        self.queue.note_end(end, poll);
        if self.behind == read.last && self.top_up(end, leader_epoch, poll, share).await? {
            return Ok(read);
        }
        self.queue.restart_at(from);
        self.fetched_in = leader_epoch;
        // A partition that has lost records, and taken as many others, looks just like a quiet one.
        let has_had_election = from > 0 && read.checked_in() < self.fetched_in;
        if end != from || !self.is_checked || has_had_election {
            let Some(records) = self.partition.fetch(from..end.max(from + 1)).await? else {
                return Err(self.explain_loss(from).await?);
            };
            if from > 0 {
                // Checked afterwards, or the partition could have been replaced in between.
                read = self.check_last(read, records.first().filter(|it| !it.is_gap)).await?;
            }
            self.queue.extend(records, poll);
            (self.behind, self.is_checked) = (read.last, true);
        }
        Ok(read)
    }

    /// Adds to the queue if it is short. Returns false if it is empty, or Kafka no longer holds it.
    pub async fn top_up(
        &mut self,
        end: i64,
        leader_epoch: i32,
        poll: u64,
        share: usize,
    ) -> Result<bool> {
        let Some(last) = self.queue.records().rfind(|it| !it.is_gap) else { return Ok(false) };
        let next = self.queue.next();
        if end == next || !self.queue.wants_more(share) {
            return Ok(true);
        }
        let Some(records) = self.partition.fetch(next..end.max(next + 1)).await? else {
            return Ok(false);
        };
        let found = self.partition.read(last.offset..next).await?;
        let is_in_place = matches!(found.as_deref(), Some([it]) if Link::to(it) == Link::to(last));
        if is_in_place {
            self.queue.extend(records, poll);
            self.fetched_in = leader_epoch;
        }
        Ok(is_in_place)
    }

    /// Removes the first `count` records of the queue, and extends the `empty` span over them. They are
    /// fetched again if their round does not count.
    pub fn take(&mut self, empty: Span, count: usize) -> (Span, Vec<Record>) {
        let (records, end) = self.queue.take(count);
        let offsets = empty.offsets.start..end;
        let Some(last) = records.last() else {
            return (Span { gap: end - 1 - empty.last_offset(), offsets, ..empty }, records);
        };
        self.behind = Some(last.fingerprint());
        let span = Span {
            offsets,
            last: self.behind,
            gap: end - 1 - last.offset,
            seen_in: Some(last.leader_epoch.max(self.fetched_in)),
            expired_in: None,
        };
        (span, records)
    }

    /// Undoes the [`take`](Self::take) of the `records` that follow the span that was `read`.
    pub fn put_back(&mut self, read: &Span, records: Vec<Record>, poll: u64) {
        self.queue.put_back(read.offsets.end, records, poll);
        self.behind = read.last;
    }

    /// The first offset without a record, `from` this one up to `end`. The queue follows what was `taken`.
    pub async fn first_gap(
        &mut self,
        from: i64,
        taken: &[Record],
        end: Mark,
    ) -> Result<Option<i64>> {
        let fetched = taken.iter().chain(self.queue.records());
        self.lookout.first_gap(&self.partition, from, fetched, end).await
    }

    /// Fails unless the span's last record is still the last before its end, or has merely expired.
    /// Returns the span with what was seen. `next` is the record after it.
    async fn check_last(&mut self, read: Span, next: Option<&Record>) -> Result<Span> {
        let (last, end) = (read.last_offset(), read.offsets.end);
        if let Some(found) = self.partition.read(last.max(0)..end).await? {
            if !found.last().map_or(last < 0, |it| read.ends_with(it)) {
                return Err(self.explain_loss(end).await?);
            }
            let seen_in = Some(read.checked_in().max(self.fetched_in));
            return Ok(Span { seen_in, expired_in: None, ..read });
        }
        let earliest = self.partition.offsets().await?.start;
        if earliest <= last
            || self.partition.read(earliest..end).await?.is_none_or(|it| !it.is_empty())
        {
            return Err(self.explain_loss(end).await?);
        }
        let epoch = self.rule_out_replacement(&read, next).await?;
        let span = Span { seen_in: None, expired_in: Some(epoch), ..read };
        if span != self.expired.0 {
            self.expired = (span.clone(), Vec::new());
        }
        // The earlier ones stay, since an election at this very moment hides them when they are needed.
        let mut witnesses = self.partition.witnesses(epoch).await?;
        witnesses.retain(|it| !self.expired.1.contains(it));
        self.expired.1.extend(witnesses);
        Ok(span)
    }

    /// Kafka drops the leader epochs of expired records, so it cannot say what an election cut off.
    /// Returns what [`Span::expired_in`] now is.
    async fn rule_out_replacement(&self, read: &Span, next: Option<&Record>) -> Result<i32> {
        let Self { partition, index, overrides, expired: (known, witnesses), .. } = self;
        let end = read.offsets.end;
        // What this process has found may not have reached the progress log.
        let known_in =
            known.expired_in.filter(|_| (known.offsets.end, known.last) == (end, read.last));
        let checked_in = read.checked_in().max(known_in.unwrap_or(0));
        let leader_epoch = partition.leader_epoch().await?;
        let place = Place { partition: *index, offset: end };
        ensure!(
            leader_epoch <= checked_in
                || next.is_some_and(|it| it.leader_epoch == checked_in)
                || overrides.nothing_lost_before.contains(&Election { place, leader_epoch })
                // Any leader in between could have had a witness cut its log.
                || known_in == Some(leader_epoch - 1)
                    && partition.is_led_by_one_of(witnesses, leader_epoch).await?,
            "{partition} has had an election, and has expired up to offset {end}, so unread records may have replaced the last that were read; if it lost none, give --nothing-lost-before {}{index}:{end}:{leader_epoch}, and otherwise {START_AFRESH}",
            overrides.prefix
        );
        Ok(leader_epoch.max(checked_in))
    }

    async fn explain_loss(&self, needed: i64) -> Result<anyhow::Error> {
        let (partition, earliest) = (&self.partition, self.partition.offsets().await?.start);
        let cause = match earliest > needed {
            true => format!(
                "the records at offsets {needed} to {} of {partition} have expired, and are not known to be applied",
                earliest - 1
            ),
            false => format!(
                "{partition} has lost records that were read from it, or the topic was made again, so offset {needed} no longer means what it did"
            ),
        };
        Ok(anyhow!("{cause}; {START_AFRESH}"))
    }
}
