//! The rows of a script, whatever their types, and their sum.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::{Record, Row, TestCluster};

/// One row for one input.
#[derive(Clone)]
pub(super) struct Insertion {
    input: Rc<str>,
    row: Rc<dyn AnyRow>,
}

/// A [`Row`] of any type.
trait AnyRow {
    fn feed(&self, run: &mut TestCluster, input: &str);
    fn delta(&self) -> Option<i64>;
    fn with_delta(&self, delta: i64) -> Option<Rc<dyn AnyRow>>;
    fn encoded(&self) -> Vec<u8>;
}

impl<T: Row + Record> AnyRow for T {
    fn feed(&self, run: &mut TestCluster, input: &str) {
        run.feed(input, std::slice::from_ref(self));
    }

    fn delta(&self) -> Option<i64> {
        Row::delta(self)
    }

    fn with_delta(&self, delta: i64) -> Option<Rc<dyn AnyRow>> {
        Some(Rc::new(Row::with_delta(self, delta)?))
    }

    fn encoded(&self) -> Vec<u8> {
        crate::borsh::to_vec(self).expect("a row must be serialisable")
    }
}

impl Insertion {
    pub fn new(input: &str, row: impl Row + Record) -> Self {
        Self { input: input.into(), row: Rc::new(row) }
    }

    /// Puts the row into the open epoch.
    pub fn feed(&self, run: &mut TestCluster) {
        self.row.feed(run, &self.input);
    }
}

/// What `insertions` add up to. Rows that differ only in their deltas become one, or none if they
/// cancel. Rows with no delta, and those whose sum no single row can hold, stay as they are.
pub(super) fn sum<'a>(insertions: impl Iterator<Item = &'a Insertion>) -> Vec<Insertion> {
    let (mut summed, mut alike) = (Vec::new(), BTreeMap::<_, (i128, Vec<Insertion>)>::new());
    for insertion @ Insertion { input, row } in insertions {
        if let Some((delta, unit)) = row.delta().zip(row.with_delta(1)) {
            let (sum, parts) = alike.entry((input, unit.encoded())).or_default();
            *sum += i128::from(delta);
            parts.push(insertion.clone());
        } else {
            summed.push(insertion.clone());
        }
    }
    for ((input, _), (sum, parts)) in alike.into_iter().filter(|(_, (sum, _))| *sum != 0) {
        let row = i64::try_from(sum).ok().and_then(|sum| parts[0].row.with_delta(sum));
        summed.extend(row.map_or(parts, |row| vec![Insertion { input: input.clone(), row }]));
    }
    summed
}
