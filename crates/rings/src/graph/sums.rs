//! The sums other than 0 and 1, as the rows of a column. A row whose sum is 0 is free.

use std::collections::BTreeSet;

use bytemuck::{Pod, Zeroable};
use tidewater_dataflow::Cells;

use crate::table::Table;

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Row {
    ends: [u32; 2],
    sum: i64,
}

/// Finds the rows. It is not saved.
pub struct Sums {
    /// By [`key`], how many rows there are up to a link's own.
    rows: Table<u32>,
    free: Vec<u32>,
    /// The links whose sum is below zero, from each end.
    debts: BTreeSet<(u32, u32)>,
}

fn key(a: u32, b: u32) -> u64 {
    u64::from(a.min(b)) << 32 | u64::from(a.max(b))
}

impl Default for Sums {
    fn default() -> Self {
        Self { rows: Table::new(0), free: Vec::new(), debts: BTreeSet::new() }
    }
}

impl Sums {
    pub fn of(rows: &[Row]) -> Self {
        let mut sums = Self::default();
        for (index, &Row { ends: [a, b], sum }) in (0..).zip(rows) {
            if sum == 0 {
                sums.free.push(index);
            } else {
                sums.rows.set(key(a, b), index + 1);
            }
            sums.debts.extend([(a, b), (b, a)].into_iter().filter(|_| sum < 0));
        }
        sums
    }

    #[inline]
    pub fn prefetch(&self, a: u32, b: u32) {
        self.rows.prefetch(key(a, b));
    }

    #[inline]
    pub fn get(&self, rows: &[Row], a: u32, b: u32) -> Option<i64> {
        self.rows.get(key(a, b)).checked_sub(1).map(|index| rows[index as usize].sum)
    }

    pub fn set(&mut self, rows: &mut Cells<Row>, a: u32, b: u32, old: i64, new: i64) {
        let found = self.rows.get(key(a, b)).checked_sub(1);
        if let 0 | 1 = new {
            let index = found.expect("the old sum has a row");
            self.rows.remove(key(a, b));
            *rows.at_mut(index) = Row::default();
            self.free.push(index);
        } else {
            let index = found.unwrap_or_else(|| {
                let index = self.free.pop().unwrap_or_else(|| rows.push(Row::default()));
                self.rows.set(key(a, b), index + 1);
                index
            });
            *rows.at_mut(index) = Row { ends: [a.min(b), a.max(b)], sum: new };
        }
        for link in [(a, b), (b, a)] {
            if old >= 0 && new < 0 {
                self.debts.insert(link);
            } else if old < 0 && new >= 0 {
                self.debts.remove(&link);
            }
        }
    }

    /// The far ends of a vertex's links whose sum is below zero, in ascending order from `first` on.
    pub fn debts(&self, slot: u32, first: u32) -> impl Iterator<Item = u32> {
        self.debts.range((slot, first)..=(slot, u32::MAX)).map(|it| it.1)
    }
}
