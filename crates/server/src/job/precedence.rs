//! Which of a job's rows win over which, when they share an epoch.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::BorshDeserialize;

/// The rank of a row that nothing beats, and of any row whose rank is not known.
pub(crate) const HIGHEST_RANK: u64 = u64::MAX;

type Ranks = dyn Fn(&[u8]) -> RangeInclusive<u64> + Send + Sync;

/// What [`Job::precedence`](super::Job::precedence) says of one input.
#[derive(Clone)]
pub(crate) struct Precedence {
    /// The inputs whose rows can beat this one's.
    pub rivals: Arc<[String]>,
    ranks: Arc<Ranks>,
}

impl Precedence {
    pub fn new<T: BorshDeserialize + 'static>(rivals: &[&str], rank: fn(&T) -> u64) -> Self {
        let ranks = move |mut records: &[u8]| {
            let (mut least, mut greatest) = (HIGHEST_RANK, 0);
            while !records.is_empty() {
                let rank =
                    rank(&T::deserialize(&mut records).expect("rows are of the input's type"));
                (least, greatest) = (least.min(rank), greatest.max(rank));
            }
            least..=greatest
        };
        Self { rivals: rivals.iter().map(|&it| it.to_owned()).collect(), ranks: Arc::new(ranks) }
    }

    /// The least and the greatest rank among a batch's encoded `records`.
    pub fn ranks(&self, records: &[u8]) -> RangeInclusive<u64> {
        (self.ranks)(records)
    }
}
