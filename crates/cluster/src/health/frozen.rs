//! Notices that this node's workers are *frozen*: they wait for a thread, and no thread comes.
//!
//! **No step of the job is ever taken for that, however long it is,** since to restart one could repeat it
//! for ever. So nothing counts while a step is under way, or may be in a generation that has ended. The
//! price is that a thread which freezes within a step goes unnoticed.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewater_dataflow::Engine;

use crate::timing::FROZEN_AFTER;

#[derive(Default)]
pub(crate) struct FrozenWorkers {
    /// The engines of ended generations. A thread keeps one alive until its step is over.
    ended: Vec<Weak<Engine>>,
    /// After how many steps the workers were last seen to wait, and for how long they have.
    after_steps: Option<u64>,
    waited: Duration,
}

impl FrozenWorkers {
    pub fn generation_ended(&mut self, engine: &Arc<Engine>) {
        self.ended.push(Arc::downgrade(engine));
        (self.after_steps, self.waited) = (None, Duration::ZERO);
    }

    /// Ticks are counted, not seconds, so that a pause of the whole node accuses nobody.
    pub fn tick(&mut self, engine: Option<&Engine>, tick: Duration) {
        self.ended.retain(|engine| engine.strong_count() > 0);
        let after_steps = engine.and_then(Engine::unattended_after);
        let goes_on = after_steps.is_some() && after_steps == self.after_steps;
        self.waited =
            if goes_on && self.ended.is_empty() { self.waited + tick } else { Duration::ZERO };
        self.after_steps = after_steps;
    }

    pub fn are_frozen(&self) -> bool {
        self.waited >= FROZEN_AFTER
    }
}
