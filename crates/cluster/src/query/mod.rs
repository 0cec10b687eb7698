//! Look-ups: any node asks, and the members that hold the workers answer.
//!
//! A member answers only for an epoch that it has completed, so a look-up never shows unfinished
//! work. All the answers to one look-up come from one generation.

mod answerer;
mod asker;

pub(crate) use self::answerer::Answerer;
pub(crate) use self::asker::Asker;
