//! Counts each ring's accounts by kind, as [sums](super::ring_sums) with a column for each kind.

use std::iter::zip;

use tidewater_rings::{Present, Settled};

use super::ring_sums::Columns;
use crate::code::kind_of;
use crate::tables::KindCounts;

impl Columns for KindCounts {
    fn read(&self, sums: &mut [i64]) {
        zip(sums, &self.0).for_each(|(sum, &count)| *sum = count.into());
    }

    fn of(sums: &[i64]) -> Option<Self> {
        let count = |&sum| u32::try_from(sum).expect("only an account that was counted can leave");
        (sums.iter().sum::<i64>() > 1).then(|| Self(sums.iter().map(count).collect()))
    }
}

pub fn count(part: &Settled, graph: &mut Present, counts: &mut [i64]) {
    match part.accounts {
        1 => counts[kind_of(part.least)] += 1,
        _ => graph.members(part.id).iter().for_each(|&it| counts[kind_of(it)] += 1),
    }
}
