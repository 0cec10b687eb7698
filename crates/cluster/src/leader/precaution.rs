//! Puts the wait for the failure timeout to use, while no replica can announce.
//!
//! The ledger gives up on a silent node well before the leader may take its workers. If every replica has such a
//! member, the leader works out the generation that it would start first, and has its members fetch their new workers
//! meanwhile. **Nobody is blamed, and no generation ends, any sooner for that.** If the silent nodes come back, the
//! fetched state is dropped.

use std::time::Duration;

use tidewater_ledger::NodeId;
use tidewater_progress::{Generation, WorkerId};

use super::seating::Seating;
use super::situation::Situation;
use crate::context::Context;
use crate::placement::{Change, Presence, Survey, next_change};

pub(super) struct Precaution {
    /// The generation that would end.
    replaces: Generation,
    seating: Seating,
    /// When the standstill was noticed.
    since: Duration,
}

impl Precaution {
    /// It keeps the seating of the `last` if that will do, since members have begun to fetch for it.
    pub fn follow(last: Option<Self>, survey: &Survey, situation: Situation) -> Option<Self> {
        let Situation { cx, detector, .. } = situation;
        // Where silence may be no more than an overload, a fetch would only add to that.
        let is_calm = detector.timeout() <= cx.config.failure_timeout + cx.ledger.slack();
        if !(is_calm || last.is_some()) || !cx.is_at_a_standstill() {
            return None;
        }
        // A node that has been heard since then may only be busy fetching, and is left to the failure timeout.
        let (since, mut feared) = (last.as_ref().map_or(cx.now, |it| it.since), survey.clone());
        for (node, health) in cx.ids().zip(&mut feared.nodes) {
            if !cx.ledger.reaches(node) && !detector.has_heard_since(node, since) {
                health.presence = Presence::Gone;
            }
        }
        let change = next_change(&feared).filter(|it| it.is_awaited)?;
        let seating = last.and_then(|it| it.seating_for(cx, &change));
        Some(Precaution {
            replaces: cx.state().generation(change.replica)?.generation,
            seating: seating.unwrap_or_else(|| Seating::of(&change, situation)),
            since,
        })
    }

    pub fn seating_for(&self, cx: &Context, change: &Change) -> Option<Seating> {
        let is_alike = cx.generation(self.replaces).is_some_and(|it| it.replica == change.replica)
            && change.is_awaited
            && self.seating.will_do_for(change);
        is_alike.then(|| self.seating.clone())
    }

    pub fn moves(&self) -> Vec<(WorkerId, NodeId)> {
        self.seating.moves.clone()
    }
}
