//! The changes that a [stage](crate::Stage) has made, until they are applied.
//!
//! One row can correct every link. So they are sent a step's worth at a time, which the engine paces.

use super::end::{End, Message};

/// What is to be added to a pair's sum.
#[derive(Clone, Copy)]
pub struct Correction {
    pub pair: (u64, u64),
    pub delta: i64,
    /// Whether the sum is zero until then, so that the pair has no ends.
    pub is_new: bool,
}

/// Those of each of the stage's steps.
#[derive(Default)]
pub struct Corrections(Vec<Box<[Correction]>>);

impl Corrections {
    pub fn add(&mut self, corrections: &[Correction], step: usize) {
        self.0.extend(corrections.chunks(step).map(Box::from));
    }

    /// Sends about a `step` of messages. Returns whether any are left.
    pub fn release(&mut self, step: usize, out: &mut Vec<Message>) -> bool {
        let enough = out.len() + step;
        while let Some(some) = self.0.pop_if(|_| out.len() < enough) {
            for Correction { pair, delta, is_new } in some {
                let message = if is_new { Message::ToOwner } else { Message::ToOwnerOfOld };
                out.extend(End::both(pair, delta).map(message));
            }
        }
        !self.0.is_empty()
    }
}
