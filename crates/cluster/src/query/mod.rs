//! Look-ups: any node asks, and the members that hold the workers answer.
//!
//! A member answers only for an epoch that is announced, and that it has completed with the digest
//! that was announced. All the answers to one look-up come from one generation.

mod answerer;
mod asker;

pub(crate) use self::answerer::Answerer;
pub(crate) use self::asker::Asker;
