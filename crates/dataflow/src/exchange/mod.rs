//! How records travel between workers, and how much of them may be queued.
//!
//! ```text
//!  operator ─▶ Scratch ─┬─▶ mailbox of a local worker ◀─────────────┐
//!                       └─▶ send queue ── window ──▶ packets ··· receive
//!                               ▲             ▲                     │
//!                               │             └────── credit ───────┤
//!                               └─────────── frames to relay ───────┘
//! ```
//!
//! Two rules keep the queues small:
//!
//! - **A sender is paced by its receiver.** It may have only a *window* of bytes with each peer that
//!   the peer has not finished with. The peer gives *credit* for a frame once a worker has taken it
//!   in, or once it has been relayed. Whatever does not fit waits in the send queue.
//! - **New work waits for room.** While mailboxes and send queues together are over their limit, no
//!   operator may go on with long work, such as unpacking input.
//!
//! The invariant, which rules out deadlock in a loop: **a mailbox is emptied whether or not there is
//! room.** So credit always comes, every send queue drains, and paused work always resumes. Progress
//! messages do not pass through here, and never wait for a window.
//!
//! The price is that a rank cannot refuse to answer the records that it is sent, so its send queue
//! may pass the limit. With hashed keys that is soon over, because every source also sends to the
//! slow rank, and so pauses. `journal/exchange-flow-control.md` measures a case where it is not.

mod frame;
mod grid;
mod mailbox;
mod queues;
mod routes;
mod scratch;
mod send_queues;
mod wire;

pub(crate) use frame::{Contents, Frames, Header, Malformed};
pub(crate) use grid::neighbours as grid_neighbours;
pub(crate) use queues::{Delivered, Exchange};
pub use scratch::Scratch;
pub use wire::Wire;
