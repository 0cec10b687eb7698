//! Known ways to get the protocol wrong. A simulator that cannot catch them proves nothing.
//!
//! Each is a rule for rewriting what a rank sends up the tree or is sent down it, so the product
//! has no trace of them. Two harmless rules show that the rewriting itself is not what is caught.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidewater_dataflow::Totals;
use tidewater_progress::{Advance, Body, Deltas, Pointstamp, Report};

/// A way to tamper with the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A rank's deltas are applied one by one, in any order.
    Reorder,
    /// Reports are applied whole, but in any order. Most schedules forgive this.
    ReorderReports,
    /// A report is split in two, and its retirements go first.
    NegativesFirst,
    /// A report is sometimes applied twice, as a retry would be if it had no number.
    ApplyTwice,
    /// The changes at each location travel in order, but by a channel of their own.
    ChannelPerLocation,
    /// Only the changes to a report's oldest epoch are sent at once.
    OldestEpochFirst,
    /// A rank changes its route to the root without waiting for the old one to drain.
    Reparent,
    /// A rank keeps running counts, and will not let them go below zero.
    ClampNegatives,
    /// Frontiers come down with no numbers, so an old one can replace a new one.
    UnnumberedFrontiers,
    /// Packets of another generation are taken for this one's.
    NoFence,
    /// A rank whose queues are full takes no more records, so two such wait for each other.
    RefuseWhenFull,
    /// Harmless: reports are late, but whole and in order.
    Delay,
    /// Harmless: a report is split in two, and its creations go first.
    PositivesFirst,
}

/// Part of what a rank was sent or meant to send.
pub(super) struct Piece {
    pub body: Body<Totals>,
    /// Pieces in one lane stay in order. Those in none may pass anything.
    pub lane: Option<u64>,
    /// Whether it is held back for a while.
    pub late: bool,
}

impl Bug {
    /// Every real bug, by its name on the command line.
    pub const NAMED: [(&str, Self); 11] = [
        ("reorder", Self::Reorder),
        ("reorder-reports", Self::ReorderReports),
        ("negatives-first", Self::NegativesFirst),
        ("apply-twice", Self::ApplyTwice),
        ("channel-per-location", Self::ChannelPerLocation),
        ("oldest-epoch-first", Self::OldestEpochFirst),
        ("reparent", Self::Reparent),
        ("clamp-negatives", Self::ClampNegatives),
        ("unnumbered-frontiers", Self::UnnumberedFrontiers),
        ("no-fence", Self::NoFence),
        ("refuse-when-full", Self::RefuseWhenFull),
    ];

    /// What becomes of one report's deltas.
    pub(super) fn cut_deltas(self, deltas: Deltas, random: &mut Rng) -> Vec<Piece> {
        let piece = |deltas, lane, late| Piece {
            body: Body::Report(Report { deltas, ..Report::default() }),
            lane,
            late,
        };
        let in_turn = |(key, part)| piece(part, Some(0), key > 0);
        match self {
            Self::Reorder => split(deltas, |_, _| random.u64(..))
                .map(|(key, delta)| piece(delta, None, key % 2 == 0))
                .collect(),

            Self::Delay => vec![piece(deltas, Some(0), random.bool())],
            Self::NegativesFirst => split(deltas, |_, n| (n > 0).into()).map(in_turn).collect(),
            Self::PositivesFirst => split(deltas, |_, n| (n < 0).into()).map(in_turn).collect(),
            Self::ApplyTwice if random.u8(..20) == 0 => {
                [(0, deltas.clone()), (1, deltas)].map(in_turn).into()
            }
            Self::ChannelPerLocation => split(deltas, |at, _| at.location.0.into())
                .map(|(location, part)| piece(part, Some(location), random.bool()))
                .collect(),
            Self::OldestEpochFirst => (split(deltas, |at, _| at.time.epoch().0).enumerate())
                .map(|(rank, (epoch, part))| piece(part, Some(epoch), rank > 0))
                .collect(),
            _ => vec![piece(deltas, Some(0), false)],
        }
    }

    /// What becomes of one advance.
    pub(super) fn cut_advance(self, mut advance: Advance<Totals>, random: &mut Rng) -> Vec<Piece> {
        let mut pieces = Vec::new();
        if self == Self::UnnumberedFrontiers {
            let frontiers = std::mem::take(&mut advance.frontiers);
            let body = Body::Advance(Advance { frontiers, ..Advance::default() });
            pieces.push(Piece { body, lane: None, late: random.bool() });
        }
        pieces.push(Piece { body: Body::Advance(advance), lane: None, late: false });
        pieces
    }
}

/// Parts of `deltas`, in the order of their keys.
fn split<K: FnMut(&Pointstamp, i64) -> u64>(
    deltas: Deltas,
    mut key: K,
) -> impl Iterator<Item = (u64, Deltas)> {
    let mut parts = BTreeMap::<u64, Deltas>::new();
    for (at, delta) in deltas {
        parts.entry(key(&at, delta)).or_default().add(at.location, at.time, delta);
    }
    parts.into_iter()
}
