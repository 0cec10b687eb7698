//! How much a link loses, in terms that can be held against other links.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::NodeId;

/// How many times as much as the usual link one must lose to stand out. A quiet link gives few samples.
const FACTOR: u16 = 4;

/// What a node says of its link to a peer.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkLoss {
    pub peer: NodeId,
    pub loss: Loss,
    /// The same without its bursts.
    pub steady_loss: Loss,
    /// Of how many packets those are shares.
    pub packets: u16,
    /// Whether those losses have kept holding it up.
    pub stalls: bool,
    /// Whether its steady loss has dwarfed that node's usual for longer than a full queue favours a link.
    pub has_lasted: bool,
}

/// A share of the packets, in thousandths.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Loss(u16);

impl Loss {
    pub const NONE: Loss = Loss(0);
    /// Any less counts as none.
    pub const NOTABLE: Loss = Loss::percent(1);
    /// TCP loses up to this much in finding how fast a sound link is.
    const OF_A_BUSY_LINK: Loss = Loss::percent(3);
    /// The same, where more connections compete for the link than it can take.
    pub const OF_A_FLOODED_LINK: Loss = Loss::percent(10);

    pub const fn percent(percent: u16) -> Loss {
        Loss(10 * percent)
    }

    pub fn share(share: f64) -> Loss {
        Loss((1000.0 * share.min(1.0)) as u16)
    }

    pub fn as_share(self) -> f64 {
        f64::from(self.0) / 1000.0
    }

    pub fn times(self, factor: u16) -> Loss {
        Loss(self.0.saturating_mul(factor))
    }

    /// Whether it is far more than `usual`, beyond what load explains.
    pub fn dwarfs(self, usual: Loss) -> bool {
        self.0 >= usual.times(FACTOR).0.saturating_add(Loss::OF_A_BUSY_LINK.0)
    }

    /// The worst among the `best` so many of `losses`, unless there are too few.
    pub fn of_best(best: usize, mut losses: Vec<Loss>) -> Option<Loss> {
        losses.sort_unstable();
        losses.get(best.checked_sub(1)?).copied()
    }
}
