//! The sums of links, in one byte each. The rare sum that does not fit is kept in a table.

use std::collections::BTreeMap;

use crate::ids::{Range, key};

/// A sum, or if it is at either extreme, only its sign.
pub type Sum = i8;

/// By account and the far account's key, the sums that a [`Sum`] cannot hold.
#[derive(Clone, Default)]
pub struct LargeSums(BTreeMap<(u64, u64), i64>);

#[inline]
pub fn is_large(sum: Sum) -> bool {
    sum == Sum::MIN || sum == Sum::MAX
}

fn by_key((account, far): (u64, u64)) -> (u64, u64) {
    (account, key(far))
}

impl LargeSums {
    #[inline]
    pub fn add(&mut self, end: (u64, u64), sum: Sum, delta: i8) -> Sum {
        let exact = self.get(end, sum) + i64::from(delta);
        if is_large(sum) {
            self.0.remove(&by_key(end));
        }
        self.put(end, exact)
    }

    #[inline]
    pub fn get(&self, end: (u64, u64), sum: Sum) -> i64 {
        if is_large(sum) { self.0[&by_key(end)] } else { sum.into() }
    }

    /// Drops the sums of one vertex.
    #[inline]
    pub fn forget(&mut self, account: u64, range: Range) {
        if !self.0.is_empty() {
            let ends = (account, range.low)..=(account, range.high);
            self.0.extract_if(ends, |_, _| true).for_each(drop);
        }
    }

    #[inline]
    pub fn put(&mut self, end: (u64, u64), exact: i64) -> Sum {
        let sum = exact.clamp(Sum::MIN.into(), Sum::MAX.into()) as Sum;
        if is_large(sum) {
            self.0.insert(by_key(end), exact);
        }
        sum
    }
}
