//! Finds the changes that one Debezium writes to one partition again.
//!
//! After a crash Debezium goes back, and writes the same changes in the same order. So the partition keeps a *mark* at
//! the last change that it applied from each log. A change is left out if it committed no later than the mark did, by
//! both the log and the clock. The proof comes when the mark's own change comes again. If that does not, it is a doubt.
//!
//! A change that is applied always becomes the mark. So if a repeat passes for new, all that follow it do too.

use serde::{Deserialize, Serialize};

use super::keyed::Doubt;
use super::position::{Position, remember};
use super::ruler::Point;
use crate::encoding::{Identity, Stamp, Steps};
use crate::timings::QUICKEST_FAILOVER;

/// The latest is last.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks(Vec<Mark>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Mark {
    /// With the latest commit and time so far, since a server may log its transactions slightly out of order.
    at: Point,
    /// Format 6 kept none. The `commit` of its marks is a [`Stamp::reach`].
    of: Option<Transaction>,
    /// While changes are being left out, those of them that were in that transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    again: Option<Run>,
    /// Whether a snapshot has followed it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_overwritten: bool,
    /// The offset of the partition's first record of that transaction.
    #[serde(default)]
    since: i64,
}

/// Its id, its changes in this partition, the contents of the first, and the place of the last.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Transaction(u64, Run, u64, u64);

/// Some changes that were read in a row.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "RunFields", into = "RunFields")]
struct Run {
    count: u64,
    /// A hash of their contents, in order.
    chain: u64,
    /// The steps of the first and the last.
    first: Position,
    last: Position,
    read_at: i64,
}

type RunFields = (u64, u64, Position, Position, i64);

pub enum Verdict {
    Repeat,
    New(Option<Doubt>),
}

impl Marks {
    /// For a partition that format 6 has read this far.
    pub fn inherited(at: Option<Point>) -> Self {
        let mark = |at| Mark { at, of: None, again: None, is_overwritten: false, since: 0 };
        Self(Vec::from_iter(at.map(mark)))
    }

    /// The last change that was applied from each log.
    pub fn points(&self) -> impl Iterator<Item = Point> {
        self.0.iter().map(|it| it.at)
    }

    /// When Debezium read the last change, and where that lay if it was in MySQL's files.
    pub fn last_in_files(&self) -> Option<(i64, Position)> {
        let Mark { at, of, .. } = self.0.last()?;
        // Only a change with a GTID has a step.
        let step = of.as_ref()?.1.last;
        Some((at.read_at, if step > Position(0) { step } else { at.place }))
    }

    /// Every change counts as new again.
    pub fn forget(&mut self) {
        self.0.clear();
    }

    /// A snapshot brings whatever was left out.
    pub fn excuse(&mut self) {
        self.0.iter_mut().for_each(|it| (it.again, it.is_overwritten) = (None, true));
    }

    /// Takes the change at this `offset`.
    pub fn judge(
        &mut self,
        stamp: &Stamp,
        identity: Identity,
        read_at: i64,
        offset: i64,
    ) -> Verdict {
        let mut at = Point::of(stamp, read_at);
        let (mut doubt, mut run, mut since) = (None, None, offset);
        // Its log may have been forgotten, or have gone back.
        let mut may_be_repeat = self.0.iter().any(|it| it.at.time >= at.time);
        if let Some(index) = self.0.iter().position(|it| it.at.log == at.log) {
            let is_over = index + 1 < self.0.len();
            match self.0[index].judge(stamp, identity, read_at, is_over) {
                Verdict::Repeat => return Verdict::Repeat,
                Verdict::New(why) => doubt = why,
            }
            let mark = self.0.remove(index);
            may_be_repeat = doubt.is_some_and(|it| !matches!(it, Doubt::ResumedTransaction(_)));
            run = mark.of.filter(|_| mark.is_within(stamp) && !may_be_repeat);
            since = run.map_or(offset, |_| mark.since);
            if at.commit >= mark.at.commit || mark.goes_straight_on(stamp, read_at) {
                (at.commit, at.time) = (at.commit.max(mark.at.commit), at.time.max(mark.at.time));
            } else {
                may_be_repeat = true;
            }
        }
        if may_be_repeat {
            self.forget();
        }
        let Transaction(id, mut run, first, _) =
            run.unwrap_or(Transaction(stamp.transaction, Run::default(), identity.contents, 0));
        run.add(stamp, identity, read_at);
        let of = Some(Transaction(id, run, first, identity.place));
        remember(&mut self.0, Mark { at, of, again: None, is_overwritten: false, since });
        Verdict::New(doubt)
    }
}

impl Mark {
    /// Its transaction `is_over` if one of another log has followed.
    fn judge(&mut self, stamp: &Stamp, identity: Identity, read_at: i64, is_over: bool) -> Verdict {
        let new = Verdict::New(self.again.map(|_| Doubt::UnprovenRepeat));
        if stamp.time > self.at.time {
            return new;
        }
        let Some(Transaction(id, run, first, last)) = self.of.filter(|_| self.is_within(stamp))
        else {
            let is_behind = match self.of {
                None => Position(stamp.reach) < self.at.commit.plus(is_over.into()),
                // PostgreSQL's first transaction after a restart can show the same commit as the one before.
                Some(_) if self.again.is_some() => Position(stamp.commit) <= self.at.commit,
                Some(_) => {
                    Position(stamp.commit) < self.at.commit
                        && !self.goes_straight_on(stamp, read_at)
                }
            };
            if !is_behind {
                return new;
            }
            self.again = self.of.map(|_| Run::default());
            return Verdict::Repeat;
        };

        let step = Position(stamp.step);
        let is_last = (step, identity.place) == (run.last, last);
        let is_interrupted = self.again.unwrap_or(run).is_interrupted(read_at);
        let resumed = Verdict::New(
            (is_interrupted && stamp.steps == Steps::OfOneServer)
                .then_some(Doubt::ResumedTransaction(self.since)),
        );
        // A MySQL transaction can make the very same change twice.
        let is_first = identity.contents == first && (is_interrupted || !stamp.is_of_mysql);
        let mut again = match self.again {
            // Nothing shows where it has begun this time.
            Some(it)
                if it.count > 0 && is_interrupted && step >= run.last && !is_first && !is_last =>
            {
                return resumed;
            }
            Some(it) if !is_first && step >= it.last => it,
            Some(_) => Run::default(),
            // The transaction may be going on, however like its start this is.
            None if is_first
                && !is_over
                && stamp.steps == Steps::OfOneServer
                && step > run.last
                && stamp.is_in_file_of(run.last.0) =>
            {
                self.of = Some(Transaction(id, Run::default(), first, last));
                return resumed;
            }
            None if is_first || is_over => Run::default(),
            None if stamp.steps == Steps::OfOneServer
                && (step < run.first || !stamp.is_in_file_of(run.last.0)) =>
            {
                return Verdict::New(Some(Doubt::SplitTransaction));
            }
            None if step < run.last && (is_interrupted || stamp.steps != Steps::MayFall) => {
                Run::default()
            }
            // To apply the last change once more does no harm, but would spoil the count.
            None if is_last && is_interrupted && stamp.steps == Steps::OfOneServer => {
                return Verdict::Repeat;
            }
            None => return resumed,
        };
        again.add(stamp, identity, read_at);
        if (again.count, again.chain) == (run.count, run.chain) {
            if self.is_overwritten && step != run.last {
                return Verdict::New(Some(Doubt::LaggingSnapshot));
            }
            // Another server has its own steps, and the rest of the transaction follows those.
            self.of = Some(Transaction(id, again, first, last));
            self.again = None;
        } else if is_last {
            self.again = None;
        } else if again.has_overshot(run, stamp.steps) {
            return Verdict::New(Some(Doubt::UnprovenRepeat));
        } else {
            self.again = Some(again);
        }
        Verdict::Repeat
    }

    /// Whether a change belongs to its transaction.
    fn is_within(&self, stamp: &Stamp) -> bool {
        self.of.is_some_and(|it| it.0 == stamp.transaction)
            && (Position(stamp.commit) <= self.at.commit || self.again.is_some())
    }

    /// A replica that applies transactions side by side logs their GTIDs out of order.
    fn goes_straight_on(&self, stamp: &Stamp, read_at: i64) -> bool {
        let follows = |Transaction(_, run, ..)| {
            Position(stamp.step) > run.last && !run.is_interrupted(read_at)
        };
        stamp.steps == Steps::OfOneServer && self.of.is_some_and(follows)
    }
}

impl Run {
    fn add(&mut self, stamp: &Stamp, identity: Identity, read_at: i64) {
        let step = Position(stamp.step);
        *self = Self {
            count: self.count + 1,
            chain: identity.after(self.chain),
            first: if self.count == 0 { step } else { self.first },
            last: step,
            read_at,
        };
    }

    /// Whether it has gone beyond the `original` that it was taken to repeat.
    fn has_overshot(&self, original: Self, steps: Steps) -> bool {
        let is_longer = self.count > original.count;
        match steps {
            Steps::Rise => self.last > original.last,
            Steps::MayFall => is_longer && self.last > original.last,
            Steps::OfOneServer => {
                is_longer && !(original.first..original.last).contains(&self.last)
            }
        }
    }

    /// Whether Debezium may have restarted since the last, or its producer have sent some again.
    fn is_interrupted(&self, read_at: i64) -> bool {
        read_at == 0
            || read_at < self.read_at
            || u128::from(read_at.abs_diff(self.read_at)) >= QUICKEST_FAILOVER.as_nanos()
    }
}

impl From<RunFields> for Run {
    fn from((count, chain, first, last, read_at): RunFields) -> Self {
        Self { count, chain, first, last, read_at }
    }
}

impl From<Run> for RunFields {
    fn from(Run { count, chain, first, last, read_at }: Run) -> Self {
        (count, chain, first, last, read_at)
    }
}
