//! Lets two streams be handled as one.

use borsh::{BorshDeserialize, BorshSerialize};

/// Which stream of a join a value came from. Every left sorts before any right.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Side<L, R> {
    Left(L),
    Right(R),
}
