//! How much longer than usual to wait for anything that needs a majority of the disks.
//!
//! A *round* begins when this node enters a term, or has an entry that is not known to be committed.
//! It ends when that term's first entry or that entry commits, or when a later term begins. The one
//! rule: **a round that takes over half of the timeout doubles it, and a commit in under a quarter
//! halves it,** down to the timeout that it began with. There is no upper limit, so no disk is too slow.
//!
//! The timeout changes only when a round ends, and by one step. So an outage of any length doubles
//! it once, and nodes that cannot reach a majority, and so begin no terms, do not back off at all.
//! Nor does a node whose own disk hangs while the others commit, which is how it can tell.
//!
//! Heartbeats touch no disk, so the wait for a silent leader takes no notice of this. Safety rests
//! on none of these waits.

use std::time::Duration;

use crate::position::Position;

pub(super) struct Backoff {
    least: Duration,
    timeout: Duration,
    round: Option<Round>,
    commit: Position,
}

struct Round {
    began: Duration,
    /// What must commit. Its term is the one in which the round began.
    awaited: Position,
}

impl Backoff {
    pub fn new(least: Duration) -> Self {
        Self { least, timeout: least, round: None, commit: Position::default() }
    }

    /// What to add to a timeout. It is zero while commits are quick.
    pub fn extra(&self) -> Duration {
        self.timeout - self.least
    }

    /// Takes this node's term, the end of its log, and the latest commit that it knows of.
    pub fn observe(&mut self, term: u64, last: Position, commit: Position, now: Duration) {
        // A node that lags hears of a commit before it has the entry. That is a round of no length.
        if std::mem::replace(&mut self.commit, commit) < commit {
            self.round.get_or_insert(Round { began: now, awaited: commit });
        }
        let has_ended = |round: &mut Round| commit >= round.awaited || term > round.awaited.term;
        if let Some(Round { began, awaited }) = self.round.take_if(has_ended) {
            if now - began > self.timeout / 2 {
                self.timeout *= 2;
            } else if now - began < self.timeout / 4 && commit >= awaited {
                self.timeout = self.least.max(self.timeout / 2);
            }
        }
        let awaited = last.max(Position { term, index: 0 });
        if self.round.is_none() && awaited > commit {
            self.round = Some(Round { began: now, awaited });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn an_outage_of_an_hour_doubles_the_timeout_once_and_one_quick_commit_undoes_that() {
        let (mut backoff, at) = (Backoff::new(SECOND), |index| Position { term: 1, index });
        (0..3600).for_each(|now| backoff.observe(1, at(2), at(1), now * SECOND));
        assert_eq!(backoff.extra(), Duration::ZERO);
        backoff.observe(1, at(3), at(2), 3600 * SECOND);
        assert_eq!(backoff.extra(), SECOND);
        backoff.observe(1, at(3), at(3), 3600 * SECOND + SECOND / 100);
        assert_eq!(backoff.extra(), Duration::ZERO);
    }
}
