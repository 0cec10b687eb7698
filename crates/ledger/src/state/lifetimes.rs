//! How long a blob's descriptor may still commit, which is how long its holders keep its fragments.
//!
//! A blob's id names the tick of the ledger's clock at which it expires. A writer that is still
//! delivering it can put that off through the log, and a holder that needs the room can bring it
//! forward. The invariant is that **a blob which has expired stays expired**, so a holder that has
//! swept its fragment is never counted on.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::BlobId;

/// For how many ticks a blob lives after it is coded, or after an extension.
pub(crate) const LIFETIME_TICKS: u64 = 60;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Lifetimes {
    /// The expiries that are not the ones in the ids.
    moved: BTreeMap<BlobId, u64>,
}

impl Lifetimes {
    /// The last tick at which the blob's descriptor may commit.
    pub fn expiry(&self, blob: BlobId) -> u64 {
        self.moved.get(&blob).copied().unwrap_or(blob.expires)
    }

    pub fn extend(&mut self, blob: BlobId, clock: u64) {
        if clock <= self.expiry(blob) {
            self.moved.insert(blob, clock + LIFETIME_TICKS);
        }
    }

    pub fn shorten(&mut self, blob: BlobId, expiry: u64) {
        if expiry < self.expiry(blob) {
            self.moved.insert(blob, expiry);
        }
    }

    /// Forgets those whose ids, too, say that they have expired.
    pub fn forget_expired(&mut self, clock: u64) {
        self.moved.retain(|blob, expiry| clock <= blob.expires.max(*expiry));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blob_that_has_expired_is_never_revived() {
        let (mut lifetimes, blob) =
            (Lifetimes::default(), BlobId { expires: 60, ..BlobId::default() });
        lifetimes.extend(blob, 60);
        assert_eq!(lifetimes.expiry(blob), 120);
        lifetimes.extend(blob, 121);
        assert!(lifetimes.expiry(blob) < 121);
        lifetimes.forget_expired(121);
        lifetimes.extend(blob, 121);
        assert!(lifetimes.expiry(blob) < 121);
    }

    #[test]
    fn a_blob_that_has_expired_early_is_never_revived() {
        let (mut lifetimes, blob) =
            (Lifetimes::default(), BlobId { expires: 60, ..BlobId::default() });
        lifetimes.shorten(blob, 10);
        for clock in 11..200 {
            lifetimes.forget_expired(clock);
            lifetimes.extend(blob, clock);
            lifetimes.shorten(blob, clock + 5);
            assert!(lifetimes.expiry(blob) < clock);
        }
    }
}
