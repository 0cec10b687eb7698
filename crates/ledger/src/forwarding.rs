//! Lets the small batches of many producers share blobs, by forwarding them to the leader.
//!
//! A blob costs two packets and a sync for every node, however little it holds. So once there are
//! many producers, a node sends its small batches to the leader, which stores them a group at a time.
//!
//! Forwarding is only a short cut. The leader reports where a batch was applied, which is a fact
//! about the log and stays true however late or often it arrives. On any other news, or none, the
//! node stores the batch itself, and the batch's id keeps it from being applied twice. The forwarded
//! copy may still apply, so from then on a failure is a refusal only if it holds for every copy.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidewater_progress::Epoch;

use crate::message::{BatchHash, Body};
use crate::outbox::Outbox;
use crate::strong_hash::strong_hash;
use crate::timing::{
    FORWARD_LATE_TIMEOUTS, FORWARDED_HOLD, FORWARDED_LINGER, STORE_FORWARDED_EVERY,
};
use crate::{Config, Effect, Failure, NewBatch, NodeId, Reply, State, Ticket};

/// A larger batch is worth a blob of its own.
const SMALL_BYTES: usize = 16 << 10;
/// Producers are counted among so many of the latest batches.
const RECENT_BATCHES: usize = 64;
/// What all nodes together may have waiting on the leader. Beyond its share, a node stores its own.
const ALLOWANCE_BYTES: usize = 2 << 20;

/// The batches that this node has forwarded.
#[derive(Default)]
pub(crate) struct Forwarder {
    /// Oldest first.
    sent: BTreeMap<Ticket, Sent>,
    sent_bytes: usize,
    /// Batches that are now being stored here too, and the term in which each was forwarded.
    in_doubt: BTreeMap<Ticket, u64>,
}

struct Sent {
    batch: NewBatch,
    hash: BatchHash,
    to: NodeId,
    term: u64,
    at: Duration,
}

/// The batches that were forwarded to this node.
#[derive(Default)]
pub(crate) struct Collector {
    waiting: Vec<(Ticket, NewBatch)>,
    next_group_at: Duration,
    senders: BTreeMap<Ticket, (NodeId, BatchHash)>,
}

impl Forwarder {
    /// Whether `batch` should go to the leader. One that the state may turn down does not, since its
    /// client must be told why, and that it was a refusal.
    pub fn suits(&self, batch: &NewBatch, state: &State, config: &Config, now: Duration) -> bool {
        let late = config.election_timeout * FORWARD_LATE_TIMEOUTS;
        batch.payload.len() <= SMALL_BYTES
            && state.recent_producers(RECENT_BATCHES) >= config.forward_from
            && self.sent_bytes < ALLOWANCE_BYTES / config.nodes as usize
            && self.sent.values().next().is_none_or(|oldest| now < oldest.at + late)
            && state.is_ready_for(batch)
            && batch.room.is_none_or(|room| room.turn.is_none())
    }

    pub fn send(
        &mut self,
        (ticket, batch): (Ticket, NewBatch),
        (to, term): (NodeId, u64),
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        out.send(to, Body::Forward { batch: batch.clone().into(), build: config.build });
        self.sent_bytes += batch.payload.len();
        self.sent.insert(ticket, Sent { hash: strong_hash(&batch), batch, to, term, at: now });
    }

    /// Takes the leader's report. Returns the batches that this node must now store itself.
    pub fn hear(
        &mut self,
        hash: BatchHash,
        joined: Option<Epoch>,
        out: &mut Outbox,
    ) -> Vec<(Ticket, NewBatch)> {
        let is_meant = |sent: &Sent| sent.hash == hash;
        let Some(epoch) = joined else { return self.take_back(is_meant) };
        for (ticket, _) in self.remove(is_meant) {
            out.answer(ticket, Ok(Reply::Acknowledged(epoch)));
        }
        Vec::new()
    }

    /// Returns the batches whose leader has gone, or that seem to have been lost.
    pub fn take_lost(
        &mut self,
        leader: Option<NodeId>,
        timeout: Duration,
        now: Duration,
    ) -> Vec<(Ticket, NewBatch)> {
        self.take_back(|sent| Some(sent.to) != leader || now >= sent.at + timeout)
    }

    fn take_back(&mut self, which: impl Fn(&Sent) -> bool) -> Vec<(Ticket, NewBatch)> {
        let taken = self.sent.iter().filter(|(_, sent)| which(sent));
        self.in_doubt.extend(taken.map(|(&ticket, sent)| (ticket, sent.term)));
        self.remove(which)
    }

    fn remove(&mut self, which: impl Fn(&Sent) -> bool) -> Vec<(Ticket, NewBatch)> {
        let removed = self.sent.extract_if(.., |_, sent| which(sent));
        let batches = Vec::from_iter(removed.map(|(ticket, sent)| (ticket, sent.batch)));
        self.sent_bytes -= batches.iter().map(|(_, batch)| batch.payload.len()).sum::<usize>();
        batches
    }

    /// Turns into an unknown outcome any refusal that speaks only for this node's copy of a batch.
    /// Once `term` is a later one, a deposed leader's log may give the id to the forwarded copy.
    pub fn soften_refusals(&mut self, term: u64, effects: &mut [Effect]) {
        use Failure::{
            DifferentContents, EpochClosed, Forgotten, NoRoom, NoRoomAhead, NoRoomInDoubt,
        };
        for effect in effects {
            if let Effect::Answer { ticket, result } = effect
                && let Some(forwarded_in) = self.in_doubt.remove(ticket)
            {
                match result {
                    Ok(_) | Err(EpochClosed { .. } | Forgotten) => {}
                    Err(DifferentContents) if forwarded_in == term => {}
                    Err(NoRoom) => *result = Err(NoRoomInDoubt { ahead_of: None }),
                    Err(NoRoomAhead { open }) => {
                        *result = Err(NoRoomInDoubt { ahead_of: Some(*open) })
                    }
                    Err(_) => *result = Err(Failure::TimedOut),
                }
            }
        }
    }
}

impl Collector {
    /// Notes that the answer to `ticket` is for the node that sent `batch`.
    pub fn expect(&mut self, ticket: Ticket, from: NodeId, batch: &NewBatch) {
        self.senders.insert(ticket, (from, strong_hash(batch)));
    }

    pub fn push(&mut self, ticket: Ticket, batch: NewBatch, now: Duration) {
        if self.waiting.is_empty() {
            self.next_group_at = self.next_group_at.max(now + FORWARDED_LINGER);
        }
        self.waiting.push((ticket, batch));
    }

    /// A group also waits a while for the one before it, so a busy leader makes fewer and larger ones.
    pub fn wake_at(&self) -> Duration {
        let is_storing = self.senders.len() > self.waiting.len();
        let extra = if is_storing { FORWARDED_HOLD } else { Duration::ZERO };
        if self.waiting.is_empty() { Duration::MAX } else { self.next_group_at + extra }
    }

    /// The batches to store now.
    pub fn take_group(&mut self, now: Duration) -> Vec<(Ticket, NewBatch)> {
        if now < self.wake_at() {
            return Vec::new();
        }
        self.next_group_at = now + STORE_FORWARDED_EVERY;
        mem::take(&mut self.waiting)
    }

    /// Turns the answers to forwarded batches into reports to their senders.
    pub fn report(&mut self, out: &mut Outbox) {
        let mut reports = Vec::new();
        out.effects.retain(|effect| {
            let Effect::Answer { ticket, result } = effect else { return true };
            let Some((sender, hash)) = self.senders.remove(ticket) else { return true };
            let joined =
                if let Ok(Reply::Acknowledged(epoch)) = result { Some(*epoch) } else { None };
            reports.push((sender, Body::Forwarded { hash, joined }));
            false
        });
        out.send_all(reports);
    }
}
