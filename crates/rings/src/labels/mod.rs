//! The dataflow that finds rings. `docs/rings.md` explains it, and argues that it is right.
//!
//! ```text
//!            ┌─ stages ─ rounds ─ hops ──────────────────┐
//!  early ────┼─────────▶ concat ──▶ propagate ────┬──────┼─▶ digest
//!  late ─────┼─▶ skip ─▶   ▲             │        │      │
//!  epochs ───┼─▶           └─ send_to ◀─ feedback ┘      │
//!            └───────────────────────────│───────────────┘
//!                                      tables ─▶ look-ups, feed
//! ```
//!
//! | To see | Read |
//! |---|---|
//! | The vocabulary | `account`, `message`, `stage` |
//! | Loosening | `links`, `ranks`, `loosen`, `loss`, `shortcuts`, `branches`, `gather`, `uproot` |
//! | Solving | `region`, `leaves`, `tree`, `solve`, `small_ring`, `bulk` |
//! | Flooding | `flood`, `broadcast` |
//! | Counting and naming | `moves`, `large_ring` |
//! | Hot accounts | `hubs` |
//! | Epoch 0 | `initial` |
//! | Frontiers and capabilities | `operator`, which alone knows of them |
//! | Look-ups and the feed | `questions`, `history`, `feed` |
//! | Storage | `tables`, `id_map`, `page`, `log`, `warm`, `packing` |

mod account;
#[cfg(test)]
mod audit;
mod branches;
mod broadcast;
mod bulk;
mod feed;
mod flood;
mod gather;
mod history;
mod hubs;
mod id_map;
mod initial;
mod large_ring;
mod leaves;
mod limits;
mod links;
mod log;
mod loosen;
mod loss;
mod message;
mod moves;
mod operator;
mod packing;
mod page;
mod questions;
mod ranks;
mod region;
mod shortcuts;
mod small_ring;
mod solve;
mod stage;
mod tables;
mod tree;
mod uproot;
mod warm;
mod worker;

pub use limits::Limits;
pub use questions::{feed, members, ring_of};
use tidewater::{Limit, Scope, Stream};

use self::message::Message;
use self::stage::Part;
use self::tables::Store;
use crate::{Change, LINKS};

/// Builds one worker's copy of the job.
pub fn dataflow(scope: &Scope) {
    dataflow_within(scope, Limits::default());
}

/// Like [`dataflow`], with other thresholds.
pub fn dataflow_within(scope: &Scope, limits: Limits) {
    let store = Store::new(scope);
    questions::answer(scope, &store);
    connect(scope, |messages| operator::propagate(messages, store, limits));
}

/// Puts `body` in the loop. It is given each message at its worker, and returns those it causes.
fn connect(scope: &Scope, body: impl FnOnce(&Stream<Message>) -> Stream<Message>) {
    // These loops always end, and a limit would let whoever chooses the links stop the job.
    let stages = scope.new_loop("stages", Limit::Unlimited);
    let rounds = stages.new_loop("rounds", Limit::Unlimited);
    let hops = rounds.new_loop("hops", Limit::Unlimited);
    let (early, late) = scope.input_in_two_parts::<Change>(LINKS);
    let late = late.map(Message::Input).concat(&scope.epochs().map(|()| Message::Close));
    let (skip, skipped) = stages.feedback_by(Part::Late.first_iteration());
    skip.connect(&late.enter(&stages));
    let changes = early.map(Message::Input).enter(&stages).concat(&skipped);
    let changes = changes.enter(&rounds).enter(&hops);

    let (feedback, again) = hops.feedback::<Message>();
    let router = scope.router();
    let delivered = again.send_to(move |message| message.worker(&router));
    feedback.connect(&body(&delivered.concat(&changes)));
}
