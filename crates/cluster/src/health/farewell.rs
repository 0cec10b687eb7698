//! What a node does between being told to stop and stopping.
//!
//! If it leads, it hands over. It then tells the leader that it is going, so that nobody waits for it to
//! fall silent, and its return is not damped.

use std::time::Duration;

use crate::context::Context;

pub(crate) struct Farewell {
    /// When the node stops. A cluster that is being stopped as a whole may have no leader left to tell.
    ends_at: Duration,
}

impl Farewell {
    pub fn begin(cx: &mut Context) -> Farewell {
        let can_go_on = cx.ledger.leader().is_some() && cx.ledger.reachable().len() > cx.majority();
        if !can_go_on {
            return Farewell { ends_at: cx.now };
        }
        cx.ledger.hand_over();
        cx.ledger_is_due = true;
        Farewell { ends_at: cx.now + cx.config.ledger.election_timeout / 2 }
    }

    /// A heartbeat is on its way to another node that leads, and needs a moment to leave the process.
    pub fn told(&mut self, cx: &Context) {
        self.ends_at = self.ends_at.min(cx.now + cx.timings.tick);
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.ends_at
    }
}
