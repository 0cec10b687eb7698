//! The definition of the job's output, with no thought for speed.

use hashbrown::HashMap;

use crate::Change;
use crate::rng::mix;

/// The sum of the deltas of every link.
#[derive(Clone, Debug, Default)]
pub struct Graph {
    sums: HashMap<(u64, u64), i64>,
}

/// One epoch's output: the ring of every account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rings {
    /// Holds only accounts whose ring is not their own id.
    ring_of: HashMap<u64, u64>,
}

impl Graph {
    /// Adds changes to the sums, in any order.
    pub fn apply(&mut self, changes: impl IntoIterator<Item = Change>) {
        for Change { from, to, delta } in changes {
            let link = (from.min(to), from.max(to));
            let sum = self.sums.entry(link).or_default();
            *sum += i64::from(delta);
            if *sum == 0 {
                self.sums.remove(&link);
            }
        }
    }

    /// The links that exist, each once, with the smaller id first.
    pub fn links(&self) -> impl Iterator<Item = (u64, u64)> {
        self.sums.iter().filter(|&(link, &sum)| sum > 0 && link.0 != link.1).map(|(&link, _)| link)
    }

    /// The connected components, each named for its smallest account.
    pub fn rings(&self) -> Rings {
        let mut parents = HashMap::new();
        for (from, to) in self.links() {
            let (from, to) = (root(&mut parents, from), root(&mut parents, to));
            if from != to {
                parents.insert(from.max(to), from.min(to));
            }
        }
        let accounts: Vec<u64> = parents.keys().copied().collect();
        let with_ring = |account| (account, root(&mut parents, account));
        Rings { ring_of: accounts.into_iter().map(with_ring).collect() }
    }
}

/// Follows parents to the end, halving the path on the way.
fn root(parents: &mut HashMap<u64, u64>, mut account: u64) -> u64 {
    while let Some(&parent) = parents.get(&account) {
        let Some(&grandparent) = parents.get(&parent) else { return parent };
        parents.insert(account, grandparent);
        account = grandparent;
    }
    account
}

impl Rings {
    /// The smallest account connected to this one.
    pub fn ring(&self, account: u64) -> u64 {
        self.ring_of.get(&account).copied().unwrap_or(account)
    }

    /// The accounts in the same ring as this one, itself included, in order. Scans every account.
    pub fn members(&self, account: u64) -> Vec<u64> {
        let ring = self.ring(account);
        let others = self.iter().filter(|&(_, other)| other == ring).map(|(member, _)| member);
        let mut members: Vec<u64> = others.chain([ring]).collect();
        members.sort_unstable();
        members
    }

    /// Every account whose ring is not its own id, with its ring, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> {
        self.ring_of.iter().map(|(&account, &ring)| (account, ring))
    }

    /// The digest that an announcement of this output carries.
    pub fn digest(&self) -> u64 {
        let terms = self.iter().map(|(account, ring)| mix(account).wrapping_mul(mix(ring) | 1));
        terms.fold(0, u64::wrapping_add)
    }
}
