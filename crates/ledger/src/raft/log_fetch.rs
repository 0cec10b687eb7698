//! Hands this node's log to a peer that asks for it, although this node does not lead.
//!
//! A node with a better log that reaches too few others can never win, and those that wait for it
//! would elect nobody else. So they fetch its entries, and can then win in its place.
//!
//! Nothing is lost by that. A log that ends later than the asker's has every entry that the asker
//! may have helped to commit, which is also why it could have had the asker's vote. And nothing
//! commits by it, because a fetched log is acknowledged to nobody. A long one comes in parts, of which
//! all but the last have committed.

use std::time::Duration;

use super::driver::RaftDriver;
use super::resends::Resends;
use crate::message::{Kind, RaftMessage};
use crate::outbox::Outbox;
use crate::position::Position;
use crate::timing::RESEND_LOG_TIMEOUTS;
use crate::{Config, NodeId};

/// What each peer last asked for, and until when that may still be on its way.
#[derive(Default)]
pub(super) struct LogFetches(Resends<Position>);

impl LogFetches {
    /// Even a node that may not vote answers. An old disk lacks entries, but those that it has are real.
    pub fn answer(
        &mut self,
        to: NodeId,
        after: Position,
        driver: &RaftDriver,
        config: &Config,
        now: Duration,
        out: &mut Outbox,
    ) {
        let pauses = (config.heartbeat, RESEND_LOG_TIMEOUTS * config.election_timeout);
        if self.0.take_turn(to, after, pauses, now)
            && let Some(tail) = driver.log_after(after)
        {
            // Only the log's last term is in doubt, and a part may end before that.
            let term = driver.last().term;
            let is_author = driver.log().led_in() == Some(term) && tail.last_term() == term;
            let message =
                RaftMessage { term: driver.term(), kind: Kind::FetchedLog { tail, is_author } };
            out.send_as(message.urgency(), to, message);
        }
    }
}
