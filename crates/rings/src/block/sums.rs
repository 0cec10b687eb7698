//! The sums of links, in one byte each. The rare sum that does not fit is kept in a table.

use std::collections::BTreeMap;

use super::fingerprint::{Fact, Fingerprint};
use crate::ids::{Range, key};

/// A sum, or if it is at either extreme, only its sign.
pub type Sum = i8;

/// By account and the far account's key, the sums that a [`Sum`] cannot hold.
#[derive(Clone, Default)]
pub struct LargeSums {
    sums: BTreeMap<(u64, u64), i64>,
    fingerprint: Fingerprint,
}

#[inline]
pub fn is_large(sum: Sum) -> bool {
    sum == Sum::MIN || sum == Sum::MAX
}

#[inline]
pub fn clamp(exact: i64) -> Sum {
    exact.clamp(Sum::MIN.into(), Sum::MAX.into()) as Sum
}

impl LargeSums {
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.0
    }

    #[inline]
    pub fn get(&self, (account, far): (u64, u64), sum: Sum) -> i64 {
        if is_large(sum) { self.sums[&(account, key(far))] } else { sum.into() }
    }

    /// Keeps an end's sum if it is large, and otherwise drops it. Returns the one that it kept before, or 0.
    pub fn set(&mut self, (account, key): (u64, u64), exact: i64) -> i64 {
        let mut old = 0;
        self.forget(account, Range { low: key, high: key }, |_, exact| old = exact);
        if is_large(clamp(exact)) {
            self.sums.insert((account, key), exact);
            self.fingerprint.add(Fact::LargeSum { account, key, exact });
        }
        old
    }

    /// Drops the sums of one vertex, and tells `each` of them with its key.
    pub fn forget(&mut self, account: u64, range: Range, mut each: impl FnMut(u64, i64)) {
        let ends = (account, range.low)..=(account, range.high);
        for ((account, key), exact) in self.sums.extract_if(ends, |_, _| true) {
            self.fingerprint.remove(Fact::LargeSum { account, key, exact });
            each(key, exact);
        }
    }
}
