//! Tells all of an account's neighbours something, at a pace that memory can bear.
//!
//! Every other message leads to a bounded number of others. Only broadcasts multiply, so only they
//! are rationed: a worker that has used its allowance waits until what it sent has been handled.

use super::account::Place;
use super::message::{Message, Standing};
use super::stage::Stage;
use super::worker::Worker;

impl Worker<'_> {
    /// Whether some account has yet to tell its neighbours something in this stage.
    pub fn has_broadcasts(&self, stage: Stage) -> bool {
        match stage {
            Stage::Loosen => !self.work.untold.is_empty(),
            Stage::Flood => !self.work.floods.is_empty(),
            Stage::Solve | Stage::Count => false,
        }
    }

    /// Sends part of one broadcast, unless there is none or no allowance. Returns the work done.
    pub(super) fn broadcast(&mut self, stage: Stage) -> Option<usize> {
        // One that has begun is finished whatever the allowance: a hub's label must not dawdle
        // while the rest of the flood finds longer ways round.
        let (id, first) = match self.work.half_told.take() {
            Some(rest) => rest,
            None if self.work.allowance == 0 => return None,
            None if stage == Stage::Loosen => (self.work.untold.pop()?, 0),
            None => {
                let (id, weight, rank) = self.work.floods.pop()?;
                match self.place(id) {
                    Place::Held(hold) if (hold.flooding, hold.rank) == (Some(weight), rank) => {
                        (id, 0)
                    }
                    // It has been queued again since, with something better.
                    _ => return Some(1),
                }
            }
        };
        let mut neighbours = std::mem::take(&mut self.work.neighbours);
        neighbours.extend(self.neighbours(id, first).take(self.limits.step));
        let told = neighbours.len();
        if told == self.limits.step {
            self.work.half_told = neighbours[told - 1].checked_add(1).map(|next| (id, next));
        }
        let place = self.place(id);
        for to in neighbours.drain(..) {
            match place {
                Place::Held(hold) => self.send(self.label_message(id, &hold, to)),
                _ => self.send(Message::Meet { to, from: id, standing: Standing::Adrift }),
            }
        }
        self.work.neighbours = neighbours;
        self.work.allowance = self.work.allowance.saturating_sub(told);
        Some(1 + told)
    }
}
