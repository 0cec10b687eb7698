//! The furthest commit that a node has heard of. It elects no log that ends before that.
//!
//! A history that has [missed a change of nodes](crate::membership::Applied) is given up, however far
//! it has gone, and no log would ever reach its commits again. So word of a commit says which history
//! it comes from, and is dropped once that one is seen to have missed a change. Two points of one
//! history never show that, so nothing is dropped unless two histories have committed.

use std::cmp;

use crate::membership::Applied;
use crate::message::ReportedCommit;

#[derive(Default)]
pub(super) struct HeardCommits {
    furthest: ReportedCommit,
    /// The furthest that any node is known to have applied with the latest membership.
    newest: Applied,
}

impl HeardCommits {
    pub fn furthest(&self) -> ReportedCommit {
        self.furthest
    }

    pub fn hear(&mut self, commit: ReportedCommit) {
        self.note_applied(commit.source);
        if !commit.source.has_missed(self.newest) {
            self.furthest = self.furthest.max(commit);
        }
    }

    /// Notes how far some node has applied the log.
    pub fn note_applied(&mut self, applied: Applied) {
        self.newest = cmp::max_by_key(self.newest, applied, |it| (it.membership, it.through));
        if self.furthest.source.has_missed(self.newest) {
            self.furthest = ReportedCommit { at: self.newest.through, source: self.newest };
        }
    }
}
