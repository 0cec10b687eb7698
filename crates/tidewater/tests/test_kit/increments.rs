//! The test kit passes a value whose operations are sound, and catches what increments would lose.

use std::cell::Cell;

use tidewater::{BorshDeserialize, OperationLog, Operations, Scope};

use crate::{Pair, by_key, script, totals_here};

/// A total, and its log of the amounts that were added.
type Total = (u32, OperationLog);

const ADDITIONS: Operations<Total> = Operations {
    log: |total| &mut total.1,
    begin: |_| {},
    finish: |_| {},
    redo: |total, mut log| {
        while !log.is_empty() {
            total.0 += u32::deserialize(&mut log)?;
        }
        Ok(())
    },
    fingerprint: |total| total.0.into(),
};

fn check(operations: Operations<Total>) -> Vec<Vec<Pair>> {
    let dataflow = move |scope: &Scope| {
        let totals = scope.keyed::<u8, Total>("totals").with_operations(operations);
        totals_here(&by_key(scope), move |key, amount| {
            let mut totals = totals.lock();
            let (total, log) = totals.get_or_insert_with(key, Total::default);
            log.record(|bytes| bytes.extend(amount.to_le_bytes()));
            *total += amount;
            *total
        });
    };
    script().check(dataflow).unwrap()
}

#[test]
fn sound_operations_pass() {
    assert_eq!(check(ADDITIONS)[4].last(), Some(&(1, 345)));
}

#[test]
#[should_panic(expected = "redoing the operations on a value of state `totals` gave another value")]
fn a_wrong_redo_is_caught_by_its_fingerprint() {
    check(Operations { redo: |_, _| Ok(()), ..ADDITIONS });
}

#[test]
#[should_panic(expected = "restore state `totals` of worker 0 to other entries")]
fn a_wrong_redo_is_caught_even_if_its_fingerprint_misses_it() {
    check(Operations { redo: |_, _| Ok(()), fingerprint: |_| 0, ..ADDITIONS });
}

#[test]
#[should_panic(expected = "restore state `totals` of worker 0 to other entries")]
fn a_change_through_a_shared_reference_is_caught() {
    _ = script().check::<Pair>(|scope| {
        let totals = scope.keyed::<u8, Cell<u32>>("totals");
        totals_here(&by_key(scope), move |key, amount| {
            let mut totals = totals.lock();
            if !totals.contains_key(&key) {
                totals.insert(key, Cell::new(0));
            }
            let total = totals.get(&key).unwrap();
            total.update(|total| total + amount);
            total.get()
        });
    });
}
