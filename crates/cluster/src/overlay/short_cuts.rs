//! Lets the few messages that an announcement waits for leave the grid, and save a hop.
//!
//! That costs a connection, so it is done only between nodes that exchange such messages in every epoch:
//! the leader, and the roots and the nodes that clients use.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_ledger::NodeId;

use crate::protocol::Content;
use crate::timing::{SHORT_CUT_EARNED_AFTER, SHORT_CUT_LAPSES_AFTER};

pub(super) enum ShortCut {
    /// The message goes only directly.
    Instead,
    /// It goes both ways, since the direct link may be broken.
    AsWell,
}

/// For each receiver, when the present run of such messages began, and when the last was sent.
#[derive(Default)]
pub(super) struct ShortCuts(BTreeMap<NodeId, (Duration, Duration)>);

impl ShortCuts {
    pub fn consider(&mut self, to: NodeId, content: &Content, now: Duration) -> Option<ShortCut> {
        let short_cut = match content {
            Content::Ledger(message) if message.is_a_hint() => ShortCut::Instead,
            Content::Ledger(message) if message.leads_to_announcement() => ShortCut::AsWell,
            _ => return None,
        };
        let (since, last) = self.0.entry(to).or_insert((now, now));
        if now > std::mem::replace(last, now) + SHORT_CUT_LAPSES_AFTER {
            *since = now;
        }
        (now >= *since + SHORT_CUT_EARNED_AFTER).then_some(short_cut)
    }
}
