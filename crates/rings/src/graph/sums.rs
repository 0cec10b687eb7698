//! The sums other than 0 and 1, as the rows of a column. A row whose sum is 0 is free.

use std::collections::BTreeSet;

use bytemuck::{Pod, Zeroable};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_dataflow::Cells;

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Row {
    ends: [u32; 2],
    sum: i64,
}

/// Finds the rows. It is not saved.
#[derive(Default)]
pub struct Sums {
    rows: HashMap<[u32; 2], u32, FixedState>,
    free: Vec<u32>,
    /// The links whose sum is below zero, from each end.
    debts: BTreeSet<(u32, u32)>,
}

impl Sums {
    pub fn of(rows: &[Row]) -> Self {
        let mut sums = Self::default();
        for (index, &Row { ends: [a, b], sum }) in (0..).zip(rows) {
            if sum == 0 {
                sums.free.push(index);
            } else {
                sums.rows.insert([a, b], index);
            }
            sums.debts.extend([(a, b), (b, a)].into_iter().filter(|_| sum < 0));
        }
        sums
    }

    pub fn get(&self, rows: &[Row], a: u32, b: u32) -> Option<i64> {
        self.rows.get(&[a.min(b), a.max(b)]).map(|&index| rows[index as usize].sum)
    }

    pub fn set(&mut self, rows: &mut Cells<Row>, a: u32, b: u32, old: i64, new: i64) {
        let ends = [a.min(b), a.max(b)];
        if let 0 | 1 = new {
            let index = self.rows.remove(&ends).expect("the old sum has a row");
            *rows.at_mut(index) = Row::default();
            self.free.push(index);
        } else {
            let unused = || self.free.pop().unwrap_or_else(|| rows.push(Row::default()));
            let index = *self.rows.entry(ends).or_insert_with(unused);
            *rows.at_mut(index) = Row { ends, sum: new };
        }
        for link in [(a, b), (b, a)] {
            if old >= 0 && new < 0 {
                self.debts.insert(link);
            } else if old < 0 && new >= 0 {
                self.debts.remove(&link);
            }
        }
    }

    /// The far ends of a vertex's links whose sum is below zero.
    pub fn debts(&self, slot: u32) -> impl Iterator<Item = u32> {
        self.debts.range((slot, 0)..=(slot, u32::MAX)).map(|it| it.1)
    }
}
