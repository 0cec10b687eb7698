//! Sends a worker's probes, and combines those for one account.
//!
//! Two segments that both have a link to an account are in one ring, whatever that account's segment.
//! So once a few probes have left for it, any more are answered here. Otherwise millions of segments
//! that had just been linked to one hub would all have to ask its owner.

use std::collections::BTreeMap;

use super::forest::Forest;
use super::message::{Message, Name};
use crate::ids::Address;

/// How many probes for one account leave a worker.
const SENT_FOR_AN_ACCOUNT: u8 = 3;

/// How many accounts are remembered at a time. One that is worth combining is soon seen again.
const REMEMBERED: usize = 1 << 10;

#[derive(Default)]
pub struct Probes {
    /// By account, the last segment whose probe for it left, and how many have.
    sent: BTreeMap<u64, (Name, u8)>,
}

impl Probes {
    pub fn send(
        &mut self,
        source: Name,
        far: Address,
        forest: &mut Forest,
        out: &mut Vec<Message>,
    ) {
        if self.sent.len() == REMEMBERED {
            self.sent.clear();
        }
        let (last, count) = self.sent.entry(far.account).or_insert((source, 0));
        if *count < SENT_FOR_AN_ACCOUNT || source.is_heavy() {
            (*last, *count) = (source, count.saturating_add(1));
            out.push(Message::Find(source, far));
        } else {
            forest.unite(source, *last, out);
        }
    }
}
