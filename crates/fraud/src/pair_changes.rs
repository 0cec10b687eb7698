//! An input that takes the rows of `links`, `sightings` and `unlinks`, so that one batch, and so one epoch, has them all.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Fields, Impact, Invalid, Row, Timestamp};

use crate::inputs::{AccountId, Fact, Says, impact_of_delta};

/// The input of [`PairChange`]s.
pub const PAIR_CHANGES: &str = "pair_changes";

/// It does just what it would in its own input.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PairChange<A> {
    /// One account.
    pub from: A,
    /// The other.
    pub to: A,
    /// What happens to their link.
    pub op: PairOp,
}

/// Which input a [`PairChange`] stands for, and the rest of its row.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PairOp {
    /// One of `links`.
    Delta(i8),
    /// One of `sightings`.
    Sight(Timestamp),
    /// One of `unlinks`.
    Unlink,
}

impl<A> PairChange<A> {
    pub(crate) fn into_fact(self) -> Fact<A> {
        let says = match self.op {
            PairOp::Delta(delta) => Says::Delta(delta),
            PairOp::Sight(until) => Says::Until(until),
            PairOp::Unlink => Says::Unlink,
        };
        Fact::of_pair(self.from, self.to, says)
    }

    /// Within an epoch, an unlink loses to every other row of its pair.
    pub(crate) fn rank(&self) -> u64 {
        if self.op == PairOp::Unlink { 0 } else { u64::MAX }
    }
}

impl<A: AccountId> Row for PairChange<A> {
    const COLUMNS: &[&str] = &["op", "from", "to", "until"];

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        let op = match row.str()?.trim() {
            "add" => Some(PairOp::Delta(1)),
            "remove" => Some(PairOp::Delta(-1)),
            "unlink" => Some(PairOp::Unlink),
            "sight" => None,
            _ => return Err(Invalid::new("must be `add`, `remove`, `sight` or `unlink`")),
        };
        let (from, to) = (A::read(row)?, A::read(row)?);
        let op = match (op, row.unless_blank(Fields::time)?) {
            (Some(op), None) => op,
            (None, Some(until)) => PairOp::Sight(until),
            _ => return Err(Invalid::new("must be a time for `sight`, and blank otherwise")),
        };
        Ok(Self { from, to, op })
    }

    fn impact(&self) -> Impact {
        match self.op {
            PairOp::Delta(delta) => impact_of_delta(delta),
            PairOp::Sight(_) => Impact::LAPSES,
            PairOp::Unlink => Impact::FREES,
        }
    }
}
