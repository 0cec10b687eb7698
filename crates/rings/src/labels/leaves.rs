//! Keeps the leaves of a large piece out of its solver's way.
//!
//! Over half the accounts of a large group usually have one link. Such an account connects nothing
//! and has no choice of parent, so it need not be sorted, indexed or searched.

use hashbrown::HashSet;
use tidewater::SecretHasher;

use super::bulk::Loss;
use super::message::{Fact, Offer};

/// Takes out of `lost` the accounts that have one link, and returns each with its neighbour.
///
/// An account that any other fact mentions is left in. So a leaf's link still exists, and its
/// neighbour is in the piece: one that was held would have made it an offer.
pub fn pluck<'a>(
    lost: &mut Vec<Loss<'_>>,
    facts: impl Iterator<Item = &'a Fact>,
    hasher: SecretHasher,
) -> Vec<(u64, u64)> {
    let mut mentioned = HashSet::with_hasher(hasher);
    for fact in facts {
        match *fact {
            Fact::Link { account, neighbour, .. }
            | Fact::Offer(Offer { account, parent: neighbour, .. }) => {
                mentioned.extend([account, neighbour]);
            }
            Fact::Alone(_) | Fact::SmallRing(_) | Fact::Lost(_) => {}
        }
    }
    let is_leaf = |(id, links): &mut Loss<'_>| links.len() == 1 && !mentioned.contains(id);
    lost.extract_if(.., is_leaf).map(|(id, links)| (id, links[0])).collect()
}
