//! Which token each producer belongs to, so that no other sender can use up its ids.
//!
//! A producer is the first sender's. An owner is a token's name, less any number at its end, so that
//! `feed-2` can replace `feed` while both are in force.

pub(crate) mod narrow_loads;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::batch_ids::BatchId;

/// The first format in which the tokens of the nodes' configuration, and administrators, own producers too.
pub const ALL_OWN_SINCE_FORMAT: u32 = 19;
/// The names of those of them that may send. The ledger has no other record of them.
const CONFIGURED: [&str; 2] = ["write", "admin"];

/// Beyond this many, an owner's oldest claim goes. A producer that is still sending claims again.
const MOST_CLAIMS_EACH: usize = 1000;

/// A token's request to own a producer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    producer: u128,
    owner: String,
    /// An earlier owner, which may no longer send. If the producer has another, nothing changes.
    replaces: Option<String>,
}

/// The producers that have been claimed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    /// Each one's owner, and how many claims came before.
    by_producer: BTreeMap<u128, (String, u64)>,
    claims: u64,
}

impl Owners {
    /// The owner that a token of this name acts for.
    pub fn behind(token: &str) -> &str {
        token.rsplit_once('-').filter(|it| it.1.parse::<u64>().is_ok()).map_or(token, |it| it.0)
    }

    /// Who has claimed `producer` for `input`.
    pub fn of(&self, input: &str, producer: &str) -> Option<&str> {
        self.by_producer.get(&BatchId::new(input, producer, 0).producer).map(|it| &*it.0)
    }

    /// What would give that producer to `token`, unless another claim comes first.
    pub fn claim(&self, input: &str, producer: &str, token: &str) -> Claim {
        Claim {
            producer: BatchId::new(input, producer, 0).producer,
            owner: Self::behind(token).to_owned(),
            replaces: self.of(input, producer).map(str::to_owned),
        }
    }

    /// To whom `producer` was last handed over, and how many claims came before that.
    pub fn handed_to(&self, input: &str, producer: &str) -> Option<(&str, u64)> {
        self.by_producer.get(&key_of_hand_over(input, producer)).map(|it| (&*it.0, it.1))
    }

    /// What would record that a producer is handed over to `token`, unless another hand-over comes first.
    pub fn hand_over(&self, input: &str, producer: &str, token: &str) -> Claim {
        Claim {
            producer: key_of_hand_over(input, producer),
            owner: Self::behind(token).to_owned(),
            replaces: self.handed_to(input, producer).map(|it| it.0.to_owned()),
        }
    }

    /// How many claims have been granted.
    pub fn claims(&self) -> u64 {
        self.claims
    }

    /// The configured tokens that can own producers in that `format`.
    pub(super) fn configured(format: u32) -> &'static [&'static str] {
        if format >= ALL_OWN_SINCE_FORMAT { &CONFIGURED } else { &[] }
    }

    /// Also forgets the owners that none of the cluster's `tokens` acts for.
    pub(super) fn grant<'a>(&mut self, claim: Claim, tokens: impl Iterator<Item = &'a str>) {
        if self.by_producer.get(&claim.producer).map(|it| &it.0) != claim.replaces.as_ref() {
            return;
        }
        let its_own = || self.by_producer.values().filter(|it| it.0 == claim.owner).map(|it| it.1);
        let oldest = its_own().min().filter(|_| its_own().count() >= MOST_CLAIMS_EACH);
        let known = BTreeSet::from_iter(tokens.map(Self::behind));
        self.by_producer.retain(|_, it| Some(it.1) != oldest && known.contains(&*it.0));
        self.by_producer.insert(claim.producer, (claim.owner, self.claims));
        self.claims += 1;
    }
}

/// A hand-over is kept as a second claim, under the complement of the producer's hash.
fn key_of_hand_over(input: &str, producer: &str) -> u128 {
    !BatchId::new(input, producer, 0).producer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_of_two_claims_holds_and_a_flood_of_claims_drops_only_its_own() {
        let (mut owners, tokens) = (Owners::default(), ["feed-2", "greedy"]);
        for claim in tokens.map(|token| owners.claim("links", "nightly", token)) {
            owners.grant(claim, tokens.into_iter());
        }
        for name in 0..2 * MOST_CLAIMS_EACH {
            owners.grant(owners.claim("links", &name.to_string(), "greedy"), tokens.into_iter());
        }
        assert_eq!(owners.of("links", "nightly"), Some("feed"));
        assert_eq!(owners.by_producer.len(), MOST_CLAIMS_EACH + 1);
    }
}
