//! Makes memory part of the trial of a build that may convert the state, since the new one can be larger.

use std::time::Duration;

use tidewater_dataflow::Engine;

use crate::context::Context;
use crate::protocol::limit_of;

/// A job converts no state of this format or a later one.
const UNCONVERTED_SINCE_FORMAT: u32 = 19;

#[derive(Default)]
pub(crate) struct Conversion {
    /// When the member had given every digest.
    matched_at: Option<Duration>,
}

impl Conversion {
    /// For a member that has given every digest: whether it has passed yet. If it never will, its `engine` fails.
    pub fn has_passed(&mut self, cx: &Context, engine: &Engine) -> bool {
        self.judge(cx).map_err(|why| engine.fail(why)) == Ok(true)
    }

    fn judge(&mut self, cx: &Context) -> Result<bool, String> {
        if !(cx.state().format() + 1..=cx.config.ledger.format).contains(&UNCONVERTED_SINCE_FORMAT)
        {
            return Ok(true);
        }
        // The forecast must be of a measurement since then, and not of the old checkpoint.
        if cx.now < *self.matched_at.get_or_insert(cx.now) + cx.config.failure_timeout / 5 {
            return Ok(false);
        }
        match (cx.forecast().needed_already(), limit_of(cx.memory.budget())) {
            (needed, limit) if needed <= limit => Ok(true),
            (needed, limit) => Err(format!(
                "it would refuse all input, since node {} could need {} MiB of memory, and its limit is {} MiB; raise \
                 the nodes' --memory",
                cx.node(),
                needed >> 20,
                limit >> 20
            )),
        }
    }
}
