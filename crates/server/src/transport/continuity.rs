//! Holds a new connection back while this process may have just been resumed from a snapshot.
//!
//! [Recall](super::recall) exposes such a process only to a peer that heard what it has forgotten,
//! and the first peer that it reaches may be one that did not. But resuming breaks every connection
//! at once. So a new one opens as soon as an older one is seen to work, which takes a heartbeat.
//!
//! If none works, a leader opens nothing until it has left office, as it soon must, and what it
//! said in office is then thrown away. Any other node waits a little for all its peers to answer,
//! before it can vote with a log that has gone back.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ledger::NodeId;
use tokio::time::{Instant, sleep};

/// As long as a starting node waits for the rest, and less than the peer's patience with silence.
const WAIT_FOR_ALL: Duration = Duration::from_secs(2);
/// What was in a socket when the snapshot was taken has been read by then, and proves nothing.
const DRAIN: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// What shows whether this process has run without a break.
pub(super) struct Continuity {
    peers: BTreeSet<NodeId>,
    /// Counts the reads from all open connections.
    reads: AtomicU64,
    leads: AtomicBool,
    silence: Mutex<Silence>,
}

/// A stretch in which no open connection has been heard from.
#[derive(Default)]
struct Silence {
    after_reads: u64,
    /// The peers that have been reached in it, and when the first of them wanted to connect.
    answered: BTreeSet<NodeId>,
    waiting_since: Option<Instant>,
}

impl Continuity {
    pub(super) fn new(peers: BTreeSet<NodeId>) -> Continuity {
        let (reads, leads, silence) = Default::default();
        Continuity { peers, reads, leads, silence }
    }

    pub(super) fn note_read(&self) {
        self.reads.fetch_add(1, SeqCst);
    }

    pub(super) fn leads(&self) -> bool {
        self.leads.load(SeqCst)
    }

    pub(super) fn set_leads(&self, leads: bool) {
        self.leads.store(leads, SeqCst);
    }

    /// Notes that a peer has nothing against this process, or is not running.
    pub(super) fn note_answer(&self, peer: NodeId) {
        self.with_silence(|silence| silence.answered.insert(peer));
    }

    /// Returns when a connection to `peer` may open. Unless this node leads, one that does not
    /// `follow_a_failure` opens at once, so that connecting on demand never slows an election.
    pub(super) async fn clear(&self, peer: NodeId, follows_a_failure: bool) {
        self.note_answer(peer);
        let has_a_past = self.reads.load(SeqCst) > 0;
        if !(self.leads() || (follows_a_failure && has_a_past)) {
            return;
        }
        sleep(DRAIN).await;
        let reads = self.reads.load(SeqCst);
        self.note_answer(peer);
        while self.reads.load(SeqCst) == reads && (self.awaits_answers() || self.leads()) {
            sleep(LOOK_EVERY).await;
        }
    }

    fn awaits_answers(&self) -> bool {
        self.with_silence(|silence| {
            let since = *silence.waiting_since.get_or_insert_with(Instant::now);
            since.elapsed() < WAIT_FOR_ALL && !silence.answered.is_superset(&self.peers)
        })
    }

    fn with_silence<T>(&self, look: impl FnOnce(&mut Silence) -> T) -> T {
        let (mut silence, after_reads) = (self.silence.lock(), self.reads.load(SeqCst));
        if silence.after_reads != after_reads {
            *silence = Silence { after_reads, ..Silence::default() };
        }
        look(&mut silence)
    }
}
