//! The chain: one hash that stands for everything a cluster has announced up to an epoch.
//!
//! If every disk is put back from an old copy, the nodes hold exactly what they would after a
//! restart, so none of them can know that it has announced later epochs before. Only a client knows.
//! It hands back the last chain that it was given, and a cluster with another history cannot match it.
//!
//! An epoch's chain is a function of the ledger and the job's output alone, so it is the same on
//! every node and after every recovery.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

/// A hash of the batches and digests of an epoch and of all before it. The default precedes epoch 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chain(u64);

impl Chain {
    /// The chain of the next epoch, which holds those batches and has that digest.
    pub fn extended(self, batches_hash: u64, digest: u64) -> Chain {
        Chain(xxh3_64([self.0, batches_hash, digest].map(u64::to_le_bytes).as_flattened()))
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Chain {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Chain, Self::Err> {
        let is_whole = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u64::from_str_radix(text, 16).ok().filter(|_| is_whole);
        number.map(Chain).ok_or("a chain is 16 hex digits, as in an announcement")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_depends_on_the_chain_before_it_the_batches_and_the_digest() {
        let chain = Chain(1).extended(2, 3);
        for other in [Chain(0).extended(2, 3), Chain(1).extended(0, 3), Chain(1).extended(2, 0)] {
            assert_ne!(chain, other);
        }
    }

    #[test]
    fn only_a_whole_chain_is_read() {
        assert_eq!(Chain(7).to_string().parse(), Ok(Chain(7)));
        assert!(["", "7", "+000000000000007"].iter().all(|text| text.parse::<Chain>().is_err()));
    }
}
