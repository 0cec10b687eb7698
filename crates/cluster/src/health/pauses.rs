//! Notices that this node has been paused.
//!
//! It then reads messages that were sent long ago, and can take those for signs that it still leads,
//! or is still led. So it vouches for nothing until a majority has answered a question put since.

use std::time::Duration;

use crate::context::{Context, Waiter};
use crate::timing::PAUSE;

#[derive(Default)]
pub(crate) struct Pauses {
    stepped_at: Option<Duration>,
    /// When the last pause ended, until that question has been answered.
    woke_at: Option<Duration>,
    /// When to put it, unless it is on its way.
    ask_at: Option<Duration>,
}

impl Pauses {
    pub fn may_have_missed_news(&self) -> bool {
        self.woke_at.is_some()
    }

    /// For the start of each step.
    pub fn step(&mut self, cx: &mut Context) {
        if self.stepped_at.replace(cx.now).is_some_and(|last| cx.now > last + PAUSE) {
            (self.woke_at, self.ask_at) = (Some(cx.now), Some(cx.now));
        }
        if self.ask_at.take_if(|at| *at <= cx.now).is_some() {
            cx.request(Waiter::Woken(cx.now), |ledger, now| ledger.refresh(now));
        }
    }

    pub fn answered(&mut self, cx: &Context, asked_at: Duration, has_succeeded: bool) {
        if self.woke_at.is_some_and(|woke_at| woke_at <= asked_at) {
            match has_succeeded {
                true => self.woke_at = None,
                false => self.ask_at = Some(cx.now + cx.timings.tick),
            }
        }
    }
}
