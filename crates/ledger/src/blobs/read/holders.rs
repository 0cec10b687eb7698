//! Which holders to ask for a fragment first, and whether to *hedge*: to ask one more because
//! another is slow.
//!
//! When the whole network is busy every fetch is slow, and hedges would only make it busier. So
//! they are paid for from a budget, which a small part of the bytes that arrive goes to refill.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::blobs::context::Context;
use crate::blobs::peers::Peers;
use crate::code::Coding;
use crate::timing::SLOW_HOLDER_MEMORY;
use crate::{BlobId, NodeId};

/// Hedges may add one byte for so many that arrive, and be so many bytes ahead of that.
const BYTES_PER_HEDGED_BYTE: u64 = 8;
const HEDGE_BURST_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct Holders {
    /// Until when each holder that was passed over is asked last.
    slow_until: BTreeMap<NodeId, Duration>,
    /// Holders that the ledger's user has named as slow, the worst first.
    pub known_slow: Vec<NodeId>,
    /// The hedged bytes that arrivals have yet to pay for.
    debt: u64,
    /// The bytes that each holder has yet to send for reads that finished without them, and when
    /// they will be taken for lost. They wait in its memory, and no read's window counts them.
    surplus: BTreeMap<NodeId, (usize, Duration)>,
}

impl Holders {
    /// A blob's holders, best first.
    pub fn rank(
        &self,
        blob: BlobId,
        coding: Coding,
        peers: &Peers,
        context: &Context,
    ) -> VecDeque<NodeId> {
        let mut nodes: Vec<_> = coding.holders_in_order(blob).collect();
        // A whole copy on this node's own disk is best. Failing that, plain shards need no decoding.
        nodes.sort_by_cached_key(|&node| {
            let is_own = node == context.config.node;
            let is_slow = self.slow_until.get(&node).is_some_and(|&until| context.now < until)
                || peers.is_silent(node, context.config.heartbeat, context);
            let named = self.known_slow.iter().rev().position(|&it| it == node && !is_own);
            let (is_down, is_poor) =
                (!context.reachable.contains(node), peers.poorly_linked.contains(node));
            (!(is_own && coding.needed == 1), is_down, is_poor, is_slow, named)
        });
        nodes.into()
    }

    pub fn note_slow(&mut self, holder: NodeId, now: Duration) {
        self.slow_until.insert(holder, now + SLOW_HOLDER_MEMORY);
    }

    pub fn note_surplus(&mut self, holder: NodeId, bytes: usize, now: Duration) {
        let total = self.surplus_of(holder, now) + bytes;
        self.surplus.insert(holder, (total, now + SLOW_HOLDER_MEMORY));
    }

    pub fn note_surplus_arrived(&mut self, holder: NodeId, bytes: usize, now: Duration) {
        let left = self.surplus_of(holder, now).saturating_sub(bytes);
        self.surplus.insert(holder, (left, now + SLOW_HOLDER_MEMORY));
    }

    /// Whether a holder's surplus is over this node's share of a window.
    pub fn is_behind(&self, holder: NodeId, context: &Context) -> bool {
        self.surplus_of(holder, context.now)
            > context.window_bytes() / context.config.nodes as usize
    }

    fn surplus_of(&self, holder: NodeId, now: Duration) -> usize {
        self.surplus.get(&holder).filter(|&&(_, until)| now < until).map_or(0, |&(bytes, _)| bytes)
    }

    pub fn note_arrival(&mut self, bytes: u64) {
        self.debt = self.debt.saturating_sub(bytes.div_ceil(BYTES_PER_HEDGED_BYTE));
    }

    /// Pays for a hedge of so many bytes, unless the budget is spent.
    pub fn try_hedge(&mut self, bytes: u64) -> bool {
        let is_allowed = self.debt < HEDGE_BURST_BYTES;
        self.debt += if is_allowed { bytes } else { 0 };
        is_allowed
    }
}
