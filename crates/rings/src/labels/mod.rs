//! Rings by label propagation: every account takes the smallest label that a neighbour offers.
//!
//! Labels only fall, so removals need more. Each account has a *rank*, one above that of the
//! account it took its label from, and a neighbour with the same label and a lower rank *supports*
//! it. The invariant: **every account but a ring's smallest has a supporter.** Ranks fall along
//! supporters, so they lead to that smallest account, and the label is true. A removal that leaves
//! an account some supporter costs nothing more.
//!
//! ```text
//!           ┌─ phases ─────────────────────────────────────┐
//!           │ ┌─ hops ───────────────────────────────────┐ │
//! links ─ both ends ─▶ concat ─▶ exchange ─▶ propagate ──┼─┼─▶ exchange ─▶ sizes
//!           │ │          ▲                    ▲    │     │ │
//! epochs ───┼─┼──────────┼────────────────────┘    │     │ │
//!           │ │          └─────── feedback ◀───────┘     │ │
//!           │ └──────────────────────────────────────────┘ │
//!           └──────────────────────────────────────────────┘
//! ```
//!
//! An epoch has three phases. Within one, messages run free; only between them does anyone wait.
//!
//! 0. **Retract**, while the epoch is still open. Links change. An account left without support is
//!    *lost*: it drops its label and tells its neighbours, who may be lost in turn.
//! 1. **Spread.** Labels are offered to lost accounts and over new links, and go on from there.
//! 2. **Publish.** Accounts whose label has changed go into the digest, the feed and the sizes.

mod account;
mod history;
mod log;
mod phases;
mod questions;
mod repair;
mod tables;

use borsh::{BorshDeserialize, BorshSerialize};
pub use questions::{feed, members, ring_of};
use tables::States;
use tidewater::{Scope, Stream, Watch};

use crate::{Change, LINKS};

/// News for the account `to` about its link with `from`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Message {
    to: u64,
    from: u64,
    news: News,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum News {
    /// The link's sum changes by this much.
    Delta(i8),
    /// The sender has dropped its label, and supports nobody.
    Lost,
    /// The sender has this label and rank.
    Offer { label: u64, rank: u64 },
}

/// Builds one worker's part of the job.
pub fn dataflow(scope: &Scope) {
    let states = States::new(scope);
    questions::answer(scope, &states);

    let phases = scope.new_loop("phases");
    let hops = phases.new_loop("hops");
    let deltas = scope.input::<Change>(LINKS).map_batches("both ends", to_both_ends);
    let closes = scope.epochs().enter(&phases).enter(&hops);
    let (feedback, again) = hops.feedback();
    let messages = deltas.enter(&phases).enter(&hops).concat(&again).exchange(|it| it.to);
    let (sent, resizes) = phases::propagate(&messages, &closes, states.clone());
    feedback.connect(&sent);

    keep_sizes(&resizes.leave().leave().exchange(|(ring, _)| *ring), states);
}

fn to_both_ends(changes: Vec<Change>) -> Vec<Message> {
    let mut messages = Vec::with_capacity(2 * changes.len());
    for Change { from, to, delta } in changes.into_iter().filter(|it| it.from != it.to) {
        let news = News::Delta(delta);
        messages.extend([Message { to, from, news }, Message { to: from, from: to, news }]);
    }
    messages
}

/// Sums need no order, so this waits for nothing.
fn keep_sizes(resizes: &Stream<(u64, i64)>, states: States) {
    resizes.unary::<()>("sizes", Watch::Nothing, move |input, _, _| {
        for (capability, resizes) in input {
            states.with(|tables| tables.resize(capability.epoch(), &resizes));
        }
    });
}
