//! Rows, and arithmetic on their counts. A count never wraps: the job fails instead.

use std::hash::Hash;

use tidewater_dataflow::Record;

/// What a collection can hold. Derive `Clone`, `Eq`, `Ord`, `Hash` and the two borsh traits.
pub trait Data: Record + Ord + Hash + Sync {}

impl<T: Record + Ord + Hash + Sync> Data for T {}

#[inline]
pub(crate) fn plus(one: i64, other: i64) -> i64 {
    one.checked_add(other).unwrap_or_else(|| overflow())
}

#[inline]
pub(crate) fn times(one: i64, other: i64) -> i64 {
    one.checked_mul(other).unwrap_or_else(|| overflow())
}

#[cold]
fn overflow() -> ! {
    panic!(
        "the count of a row does not fit in 64 bits: joins multiply counts, so use `distinct` \
         between them and in loops"
    )
}

/// Sorts the changes, sums those of each row, and drops those that cancel.
pub(crate) fn consolidate<D: Ord>(changes: &mut Vec<(D, i64)>) {
    changes.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    changes.dedup_by(|next, kept| {
        let is_same = next.0 == kept.0;
        if is_same {
            kept.1 = plus(kept.1, next.1);
        }
        is_same
    });
    changes.retain(|(_, delta)| *delta != 0);
}
