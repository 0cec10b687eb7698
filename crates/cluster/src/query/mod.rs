//! Look-ups: any node asks, and the members that hold the workers answer.
//!
//! A member answers only for an epoch that is announced, and that it has completed with the digest
//! that was announced. All the answers to one look-up come from one generation.
//!
//! Most questions about a few keys pass neither the asker nor the answerer, and go by a node's [`Bearings`].

mod answerer;
mod asker;
mod bearings;

pub(crate) use self::answerer::Answerer;
pub(crate) use self::asker::Asker;
pub use self::bearings::{Bearings, QUICK_BYTES, QuickQuestion, Round, Share, ShareReply};
