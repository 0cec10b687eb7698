//! Has other nodes code and store the chunks of a member that is late with its save.
//!
//! A save ends with its slowest member, whose processors the job needs too. Coding more than doubles a chunk, and
//! makes a message of it for every node. So such a member sends each blob once, to a *delegate*, which stores it as
//! the member would have. **The delegates are dealt among the members that have more to save,** so the last has all.
//!
//! There is no reply: the member sees the chunks arrive in its ledger. **It keeps them until then,** and stores
//! them itself if they are late. The ledger ignores a chunk that it already has, so a delegate can cost only time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_ledger::{Cut, NewChunk, NodeId, SECTIONS_FORMAT, Ticket, Topology};
use tidewater_progress::WorkerId;

use crate::context::{Context, Waiter};
use crate::placement::placement;
use crate::protocol::Body;
use crate::timing::{LATE_DELEGATE_SHUNNED, WAIT_FOR_DELEGATE};

/// With more of a member's blobs than this, a slow delegate would be the last to finish.
const MOST_FOR_ONE_DELEGATE: usize = 2;
/// A blob spends under a third of its time on the member's link, so this many are no more in its way than one.
const ALWAYS_ON_THEIR_WAY: usize = 3;
/// So many delegates can send all that a member's link can bring them, so it waits for one to be free.
const ENOUGH_DELEGATES: usize = 3;
/// A delegate drops what it is sent while it has so many full chunks' worth to store.
const MOST_ACCEPTED: usize = 8;
/// A delegate has so many times as long as the member's transfers should take, beyond the least wait.
const PATIENCE: u32 = 4;

/// Which nodes may be asked, once they have nothing of their own to save.
#[derive(Clone, Copy)]
pub(super) enum Delegates {
    None,
    /// Those of the saving generation. They have shown that they are quick, and no other replica is slowed.
    Members,
    All,
}

/// One member's dealings with the delegates, from one save to the next.
#[derive(Default)]
pub(super) struct Delegation {
    /// This member's share of them, and when that is next to be worked out.
    delegates: Vec<NodeId>,
    deal_at: Duration,
    /// The delegate that has each blob, and until when it is waited for.
    sent: BTreeMap<Ticket, (NodeId, Duration)>,
    count: u64,
    shunned_until: BTreeMap<NodeId, Duration>,
}

impl Delegation {
    /// Forgets all but which delegates were late.
    pub fn carried_over(self) -> Delegation {
        Delegation { shunned_until: self.shunned_until, count: self.count, ..Delegation::default() }
    }

    /// Keeps this member's share of the delegates up to date.
    pub fn follow(&mut self, cx: &Context, cut: Cut, delegates: Delegates) {
        if cx.now >= self.deal_at {
            self.deal_at = cx.now + cx.timings.tick;
            self.shunned_until.retain(|_, until| cx.now < *until);
            self.delegates = our_share(cx, cut, delegates).unwrap_or_default();
            self.delegates
                .retain(|it| !self.shunned_until.contains_key(it) && is_in_reach(cx, *it));
        }
    }

    /// How many blobs may be on their way besides those that the budget allows. That goes by the speed so far, so
    /// it would not grow by itself on a machine whose round trips are long.
    pub fn blobs_beyond_the_budget(&self) -> usize {
        self.least_busy().map_or(0, |_| ALWAYS_ON_THEIR_WAY)
    }

    /// Whether the next blob had better wait for a delegate than be coded here, with so many `ahead` of it.
    pub fn is_full(&self, ahead: usize) -> bool {
        let loads = self.delegates.iter().map(|it| self.load(it));
        let free: usize = loads.map(|it| MOST_FOR_ONE_DELEGATE.saturating_sub(it)).sum();
        self.delegates.len() >= ENOUGH_DELEGATES && free <= ahead
    }

    fn load(&self, delegate: &NodeId) -> usize {
        self.sent.values().filter(|it| it.0 == *delegate).count()
    }

    fn least_busy(&self) -> Option<NodeId> {
        let load = |delegate: &NodeId| self.load(delegate);
        let in_turn =
            self.delegates.iter().cycle().skip(self.count as usize % self.delegates.len().max(1));
        let delegate = in_turn.take(self.delegates.len()).copied().min_by_key(load);
        delegate.filter(|it| load(it) < MOST_FOR_ONE_DELEGATE)
    }

    /// Sends a blob to a delegate, if one is free. It is `expected` to be stored in this time. No request of the
    /// ledger has the ticket that this returns.
    pub fn send(
        &mut self,
        cx: &mut Context,
        (cut, chunks): (Cut, &[NewChunk]),
        expected: Duration,
    ) -> Option<Ticket> {
        let delegate = self.least_busy()?;
        cx.send(delegate, Body::Chunks(cut, chunks.to_vec()));
        self.count += 1;
        let ticket = Ticket(u64::MAX - self.count);
        let patience =
            (WAIT_FOR_DELEGATE + PATIENCE * expected).min(cx.config.ledger.request_timeout);
        self.sent.insert(ticket, (delegate, cx.now + patience + cx.ledger.backoff()));
        Some(ticket)
    }

    /// The blobs that are no longer waited for, each with whether it is stored. `storing` has their chunks.
    pub fn take_ended(
        &mut self,
        cx: &Context,
        storing: &BTreeMap<Ticket, Vec<NewChunk>>,
    ) -> Vec<(Ticket, bool)> {
        let Some(pending) = cx.state().pending_checkpoint() else { return Vec::new() };
        let has = |new: &NewChunk| {
            pending.chunks(new.worker).binary_search_by_key(&new.index, |it| it.index).is_ok()
        };
        let mut ended = Vec::new();
        self.sent.retain(|ticket, &mut (delegate, until)| {
            let is_stored = storing[ticket].iter().all(has);
            let is_late = !is_stored && (cx.now > until || !is_in_reach(cx, delegate));
            if is_late {
                self.shunned_until.insert(delegate, cx.now + LATE_DELEGATE_SHUNNED);
                self.delegates.retain(|&it| it != delegate);
            }
            ended.extend((is_stored || is_late).then_some((*ticket, is_stored)));
            !is_stored && !is_late
        });
        ended
    }
}

/// A delegate's part: stores the chunks that a member of the saving generation has sent it.
pub(crate) fn store_for_member(cx: &mut Context, from: NodeId, cut: Cut, chunks: Vec<NewChunk>) {
    let saver = cx.generation(cut.generation);
    let is_member = saver.is_some_and(|it| it.members.iter().any(|member| member.node == from));
    let most = MOST_ACCEPTED * cx.config.checkpoints.chunk_bytes;
    if is_member && !chunks.is_empty() && cx.ledger.pending_chunk_bytes() < most {
        cx.request(Waiter::Nobody, |ledger, now| ledger.save_chunks(cut, chunks, now));
    }
}

fn is_in_reach(cx: &Context, node: NodeId) -> bool {
    cx.ledger.reaches(node) && !cx.ledger.is_poorly_linked(node)
}

/// This member's share of the delegates. In a small cluster coding makes few messages, and on a sparse grid a
/// member has few connections.
fn our_share(cx: &Context, cut: Cut, delegates: Delegates) -> Option<Vec<NodeId>> {
    let state = cx.state();
    let is_suited = Topology::of(cx.voters()).has_spares() && !cx.ledger.grid().is_sparse();
    let leader = cx.ledger.leader().filter(|_| is_suited && state.format() >= SECTIONS_FORMAT)?;
    let (saver, pending) = (cx.generation(cut.generation)?, state.pending_checkpoint()?);
    let nodes = match delegates {
        Delegates::None => return None,
        Delegates::Members => saver.members.iter().map(|it| it.node).collect(),
        Delegates::All => cx.ledger.reachable(),
    };
    let holders = (0..).map(WorkerId).zip(placement(saver, cx.config.workers));
    let unsaved = holders.filter(|&(worker, _)| !pending.has_all_of(worker));
    let unfinished = BTreeSet::from_iter(unsaved.map(|(_, rank)| saver.members[rank.index()].node));
    let place = unfinished.iter().position(|&it| it == cx.node())?;
    let is_free =
        |it: &NodeId| *it != leader && !unfinished.contains(it) && state.membership().is_voter(*it);
    Some(nodes.into_iter().filter(is_free).skip(place).step_by(unfinished.len()).collect())
}
