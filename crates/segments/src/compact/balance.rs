//! Blocks that are too heavy or too empty are *repacked*, and so is one of a worker that holds too much.
//!
//! To repack a block is to ship all that it has, in bundles of a good size, each to the lightest worker
//! that this one knows of, which may be itself. Workers learn each other's weights by gossip.

use tidewater::WorkerId;

use super::message::Message;
use crate::block::Shipment;
use crate::ids::BlockId;
use crate::phase::Context;

/// How many others each worker tells its weight.
const GOSSIP: usize = 4;

#[derive(Default)]
pub struct Balance {
    /// What this worker holds, and the others that it has heard of, with what it has sent them.
    weight: u64,
    peers: Vec<(u64, WorkerId)>,
    /// What it has heard in this round, for the next.
    heard: Vec<(u64, WorkerId)>,
    shipped: u64,
    split_a_block: bool,
}

impl Balance {
    /// Begins a round with what was heard in the last, and tells a few workers this one's weight.
    pub fn begin(&mut self, cx: &mut Context, out: &mut Vec<Message>) {
        let weight = cx.blocks.weight();
        *self = Self { weight, peers: std::mem::take(&mut self.heard), ..Self::default() };
        let peers = (0..GOSSIP).map(|_| WorkerId(cx.random.u32(..cx.router.workers())));
        let peers = peers.filter(|&peer| peer != cx.id);
        out.extend(peers.map(|to| Message::Weight { to, of: cx.id, weight }));
    }

    pub fn hear_of(&mut self, peer: WorkerId, weight: u64) {
        self.heard.push((weight, peer));
    }

    /// Whether a block has been repacked because it was too heavy.
    pub fn split_a_block(&self) -> bool {
        self.split_a_block
    }

    /// Returns how many vertices that moved, if it was due.
    pub fn repack_if_due(
        &mut self,
        id: BlockId,
        is_bulk: bool,
        cx: &mut Context,
        out: &mut Vec<Message>,
    ) -> Option<usize> {
        let (block, most) = (&cx.blocks[id], u64::from(cx.limits.block));
        let (weight, vertices) = (block.weight(), block.vertices());
        let is_too_heavy = weight > most;
        // In a bulk load a block is soon emptied or filled anyway. Otherwise there is no hurry.
        let is_too_empty = match is_bulk {
            true => block.waste() > 2 * vertices + most as usize / 256,
            false => block.waste() > vertices / 3 + most as usize / 256 && self.shipped == 0,
        };
        let lightest = self.peers.iter().map(|peer| peer.0).min().unwrap_or(self.weight);
        let holds_too_much = self.weight > lightest + most && weight > 0 && self.shipped == 0;
        if self.shipped >= cx.limits.in_flight || !(is_too_heavy || is_too_empty || holds_too_much)
        {
            return None;
        }
        self.split_a_block |= is_too_heavy && vertices > 1;
        (self.shipped, self.weight) = (self.shipped + weight, self.weight.saturating_sub(weight));

        let (fill, mut bundle, mut bundled) = (cx.limits.fill(), Vec::new(), 0);
        for shipment in cx.blocks[id].ship_all(fill) {
            if bundled + shipment.weight > fill && bundled > 0 {
                self.send(std::mem::take(&mut bundle), cx.id, out);
                bundled = 0;
            }
            bundled += shipment.weight;
            bundle.push(shipment);
        }
        if bundled > 0 {
            self.send(bundle, cx.id, out);
        }
        Some(vertices)
    }

    fn send(&mut self, bundle: Vec<Shipment>, own_id: WorkerId, out: &mut Vec<Message>) {
        let lighter = self.peers.iter_mut().filter(|peer| peer.0 < self.weight).min();
        let (weight, to) = lighter.map_or((&mut self.weight, own_id), |peer| (&mut peer.0, peer.1));
        *weight += weight_of(&bundle);
        out.push(Message::Bundle(to, bundle));
    }
}

/// The block of this worker that a bundle goes into.
pub fn block_for(bundle: &[Shipment], cx: &mut Context) -> BlockId {
    let room = u64::from(cx.limits.fill()).saturating_sub(weight_of(bundle));
    cx.blocks.find_or_add(cx.epoch, |block| block.weight() <= room)
}

fn weight_of(bundle: &[Shipment]) -> u64 {
    bundle.iter().map(|shipment| u64::from(shipment.weight)).sum()
}
