//! Hands this node's log to a peer that asks for it, although this node does not lead.
//!
//! A node with a better log that reaches too few others can never win, and those that wait for it
//! would elect nobody else. So they fetch its entries, and can then win in its place.
//!
//! Nothing is lost by that. A log that ends later than the asker's has every entry that the asker
//! may have helped to commit, which is also why it could have had the asker's vote. And nothing
//! commits by it, because a fetched log is acknowledged to nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use super::driver::RaftDriver;
use crate::NodeId;
use crate::message::{Kind, RaftMessage};
use crate::outbox::Outbox;
use crate::position::Position;

/// An answer is not repeated until it could have crossed a link this slow, or copies would queue up.
const SLOW_BYTES_PER_SECOND: f64 = 1e6;

/// What each peer last asked for, and until when that may still be on its way.
#[derive(Default)]
pub(super) struct LogFetches(BTreeMap<NodeId, (Position, Duration)>);

impl LogFetches {
    /// Even a node that may not vote answers. An old disk lacks entries, but those that it has are real.
    pub fn answer(
        &mut self,
        to: NodeId,
        after: Position,
        driver: &RaftDriver,
        now: Duration,
        out: &mut Outbox,
    ) {
        if self.0.get(&to).is_none_or(|&(last, until)| last != after || now >= until)
            && let Some(tail) = driver.log_after(after)
        {
            let is_author = driver.log().led_in() == Some(driver.last().term);
            let message =
                RaftMessage { term: driver.term(), kind: Kind::FetchedLog { tail, is_author } };
            let bytes = borsh::object_length(&message).unwrap_or(0) as f64;
            let until = now + Duration::from_secs_f64(bytes / SLOW_BYTES_PER_SECOND);
            self.0.insert(to, (after, until));
            out.send_as(message.urgency(), to, message);
        }
    }
}
