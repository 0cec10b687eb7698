//! Tells an operator whether this node is sound, so that another may be taken down.
//!
//! A node is *serving* while it knows that its answers are up to date, which is all that a client cares
//! about. It is *ready* when it serves and its own log and fragments are whole. Replacing disks one at a
//! time, each once every node is ready, therefore never leaves more than one node failed.
//!
//! A minority of the other nodes failing must not make this one unready, or one fault would look like
//! many. But if the leader is among them, nobody serves until the next is elected. So a node that was
//! serving stays ready for as long as an election should take. Any number of them may split the vote,
//! so each new term begins that wait again: a term begins only once a majority has answered.

use std::time::Duration;

use tidewater_ledger::{Availability, Failure, Ledger};
use tidewater_progress::Epoch;

use crate::context::Context;
use crate::protocol::WrongBuild;
use crate::timing::{PAUSE, election_allowance};

/// An election takes several syncs in a row, so on slow disks the ledger's back-off is added so often.
const BACKOFFS_IN_AN_ELECTION: u32 = 4;

/// Why a node may not tell a client which epoch is the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotServing {
    /// It is not in touch with a majority, or is still reading the ledger.
    #[error("{0}")]
    Ledger(Availability),
    /// It may not run the job, and is about to stop.
    #[error("{0}")]
    WrongBuild(WrongBuild),
}

/// Why a node is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unready {
    /// The cluster cannot read some of its data, so any disk may hold the last of something.
    #[error("{}", Failure::Unreadable)]
    Unreadable,
    /// It is not serving.
    #[error("{0}")]
    NotServing(NotServing),
    /// It has restarted, and the job has yet to get over that.
    #[error("this node has restarted, and the job is catching up to epoch {until}")]
    Replaying {
        /// The last epoch that had closed when this node started.
        until: Epoch,
    },
    /// It has restarted, and its replica could not yet take over from another.
    #[error(
        "this node has restarted, and its replica is catching up; stop no other node meanwhile"
    )]
    ReplicaBehind,
    /// Its workers run a rollout's new build, which has not taken over, or has only just.
    #[error(
        "this node's build is on trial, has only just ended it, or has been turned back; see `status`, and stop no \
         other node meanwhile"
    )]
    OnTrial,
    /// It serves, but lacks fragments or has yet to check them.
    #[error(
        "this node is checking or rebuilding its fragments, and counts as failed until it has; \
         take no other node down meanwhile"
    )]
    Rebuilding,
    /// Its log is whole only in its memory.
    #[error(
        "this node's log cannot be read back from its disk, and it counts as failed until it can; \
         stop no node meanwhile, and see that the disk works and has room"
    )]
    DamagedLog,
    /// A read or a write of fragments has not ended.
    #[error(
        "a request to this node's disk has hung, and it counts as failed until that ends; check \
         the disk, and restart this node if it goes on"
    )]
    HungDisk,
}

#[derive(Default)]
pub(crate) struct Readiness {
    /// Until when the lack of a leader is taken for an election.
    electing_until: Duration,
    term: u64,
    observed_at: Duration,
    pub has_damaged_log: bool,
}

impl Readiness {
    /// Notes, after each step, whether the node is serving.
    pub fn observe(&mut self, serving: Result<(), NotServing>, cx: &Context) {
        let now = cx.now;
        let until = now + election_allowance(cx.config.ledger.election_timeout);
        let was_paused = now > std::mem::replace(&mut self.observed_at, now) + PAUSE;
        let is_new_term = std::mem::replace(&mut self.term, cx.ledger.term()) < self.term;
        match serving {
            Ok(()) => self.electing_until = until + BACKOFFS_IN_AN_ELECTION * cx.ledger.backoff(),
            Err(NotServing::Ledger(Availability::NoMajority)) if !was_paused => {
                if is_new_term && now < self.electing_until {
                    self.electing_until = self.electing_until.max(until);
                }
            }
            Err(_) => self.electing_until = Duration::ZERO,
        }
    }

    pub fn judge(
        &self,
        serving: Result<(), NotServing>,
        ledger: &Ledger,
        now: Duration,
    ) -> Result<(), Unready> {
        let is_electing = now < self.electing_until;
        match serving {
            _ if ledger.state().unreadable_blobs() > 0 => Err(Unready::Unreadable),
            _ if self.has_damaged_log => Err(Unready::DamagedLog),
            _ if now > self.observed_at + PAUSE => Err(Unready::NotServing(
                serving.err().unwrap_or(NotServing::Ledger(Availability::CatchingUp)),
            )),
            Err(why) if !is_electing => Err(Unready::NotServing(why)),
            _ if ledger.has_hung_request() => Err(Unready::HungDisk),
            _ if !ledger.is_whole() => Err(Unready::Rebuilding),
            _ => Ok(()),
        }
    }
}
