//! Mends gaps in announcements. Members tell the other nodes of each epoch once and may not be
//! heard, so the leader compares each heartbeat with what it knows, and whoever has more sends it.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ledger::NodeId;
use tidewater_progress::Epoch;

use crate::context::Context;
use crate::protocol::{Announcements, Body};

#[derive(Default)]
pub(crate) struct Gossip {
    /// The leader's first unannounced epoch at each recent tick. A heartbeat that is behind only the
    /// later ones may simply have crossed with the news.
    recent: VecDeque<(Duration, Epoch)>,
    next_request_at: Duration,
}

impl Gossip {
    pub fn tick(&mut self, cx: &Context, ours: &Announcements) {
        self.recent.push_back((cx.now, ours.unannounced()));
        while self.recent.pop_front_if(|(at, _)| cx.now - *at > cx.timings.news_in_flight).is_some()
        {
        }
    }

    /// A node that `is_back` has surely missed the news, and should hear what was announced before
    /// it replays those epochs itself.
    pub fn compare(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        theirs: Epoch,
        is_back: bool,
        ours: &Announcements,
    ) {
        let is_behind =
            is_back || self.recent.front().is_some_and(|&(_, unannounced)| theirs < unannounced);
        if is_behind && ours.get(theirs).is_some() {
            cx.send(node, Body::Missed(ours.since(theirs)));
        } else if theirs > ours.unannounced() && cx.now >= self.next_request_at {
            self.next_request_at = cx.now + cx.timings.tick;
            cx.send(node, Body::Wanted(ours.unannounced()));
        }
    }
}
