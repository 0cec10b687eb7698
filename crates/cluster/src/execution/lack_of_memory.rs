//! Decides whose fault it is that a member has run out of memory.
//!
//! The node may have too small a budget, a full disk, or some other drain. The cluster must survive that as it would
//! the node's death, so it is first left to the leader to do without that node. It is the job's failure, which may halt
//! it, only if the leader cannot, or if that has just been tried and the next generation has run out too.

use std::time::Duration;

use tidewater_ledger::GenerationRecord;

use crate::announce::Announcer;
use crate::context::Context;
use crate::driver::EngineHandle;
use crate::placement::{Cause, Plan};
use crate::protocol::out_of_memory;

/// In an earlier format the leader cannot be told.
const FIRST_FORMAT: u32 = 20;
/// The leader has so many failure timeouts in which to act.
const TIMEOUTS_AWAITED: u32 = 2;

pub(super) struct LackOfMemory {
    /// Whether this generation is the one that does without such a node.
    follows_another: bool,
    since: Option<Duration>,
    /// Whether the member has run out, and that is taken for its node's fault.
    pub is_the_nodes: bool,
}

impl LackOfMemory {
    pub fn new(record: &GenerationRecord) -> Self {
        let follows_another = Plan::of(record).blamed.iter().any(|it| it.1 == Cause::OutOfMemory);
        Self { follows_another, since: None, is_the_nodes: false }
    }

    pub fn follow(&mut self, cx: &Context, handle: &EngineHandle, announcer: &Announcer) {
        let is_lack = |message: &str| message == out_of_memory(cx.node(), cx.memory.budget());
        let Some(failure) = handle.engine.failure().filter(|it| is_lack(&it.message)) else {
            return;
        };
        let since = *self.since.get_or_insert(cx.now);
        let may_be_spared = !self.follows_another
            && cx.ledger.reachable().len() > cx.majority()
            && cx.now < since + TIMEOUTS_AWAITED * cx.config.failure_timeout;
        // No halt is needed while another replica goes on. Of two that are level, the older speaks for the job.
        let is_covered = cx.generations().any(|other| {
            (announcer.unfinished_in(other), handle.generation) > (failure.epoch, other.generation)
                && other.generation != handle.generation
        });
        // A build that is being tried must answer for the memory that it takes.
        let is_tried = cx.stands_aside() || cx.state().builds().is_on_trial();
        self.is_the_nodes =
            (may_be_spared || is_covered) && !is_tried && cx.state().format() >= FIRST_FORMAT;
    }
}
