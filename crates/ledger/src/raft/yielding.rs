//! How a node gives up its log for a rival history, and keeps its vote.
//!
//! A node whose log is quarantined is a lost disk. But whichever node caused a fork is usually lost
//! already, and the two sides may be no majority without each other. So a node whose log contradicts a
//! commit that is further on than its own, or whose commits a later leader lacks, *yields*:
//!
//! 1. It leaves Raft, records the further of the two sides' commits on its disk, and stops.
//! 2. At its next start, the host keeps a copy of its log. The node then empties the log in one write.
//! 3. It keeps its term and its vote, and never again elects a log that ends before that commit.
//!
//! Whatever the two histories share lies before that commit, so nothing of it is put at risk. And
//! since a node yields only to a later leader or a further commit, two never yield to each other.
//!
//! A node also yields entries that it only fetched, once they are
//! [shown not to have committed](super::forks::Forks::note_rival_candidate). What it records then is
//! the end of all that it may have confirmed, so it votes as it would have before the fetch.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::LogKey;
use crate::disk::{LogWriter, Mark, key, load};
use crate::message::ReportedCommit;
use crate::outbox::Outbox;

/// Why the node has stopped, and why a copy of its log is kept.
pub const YIELDED: &str = "the cluster has replaced an entry of this node's log, and gone further with \
                           another history; either a leader's machine has gone back in time, or a \
                           majority failed at once, and this node may have the last copy of \
                           acknowledged data";

/// What the disk holds, from the first step on.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Yielded {
    pub to: ReportedCommit,
    /// Whether the log is still the one that is to be given up.
    pub is_due: bool,
}

impl Yielded {
    /// Whether this start is to take the second step.
    pub fn is_due_in(stored: &BTreeMap<LogKey, Bytes>) -> bool {
        matches!(load(stored, key::YIELDED), Ok(Some(Yielded { is_due: true, .. })))
    }
}

/// The first step.
pub(super) struct Yielding {
    to: ReportedCommit,
    recorded: Option<Mark>,
}

impl Yielding {
    pub fn to(commit: ReportedCommit) -> Self {
        Self { to: commit, recorded: None }
    }

    pub fn advance(&mut self, writer: &mut LogWriter, out: &mut Outbox) {
        let mark = *self.recorded.get_or_insert_with(|| {
            writer.put(key::YIELDED, &Yielded { to: self.to, is_due: true });
            writer.mark()
        });
        if writer.is_durable(mark) {
            out.stop(format!(
                "{YIELDED}; delete nothing and start it again: it will keep its data in \
                 `quarantine` in its folder, and rejoin"
            ));
        }
    }
}
