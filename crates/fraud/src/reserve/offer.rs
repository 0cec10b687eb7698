//! Reads what a batch on offer does to links.

use tidewater::{Awaited, Ids, Record};
use tidewater_rings::{Change, LINKS};

use crate::code::first_choice;
use crate::inputs::{SIGHTINGS, Sighting, TextChange, UNLINKS, Unlink};
use crate::pair_changes::{PAIR_CHANGES, PairChange};

/// The accounts that it may give a link, or take one from, in ascending order.
pub fn linked_accounts(awaited: &Awaited, ids: &Ids) -> Vec<u64> {
    let code = |id: String| first_choice(&id, ids.kinds()).ok();
    let mut accounts: Vec<u64> = match ids.are_numbers() {
        true => ends(awaited).collect(),
        false => ends(awaited).filter_map(code).collect(),
    };
    accounts.sort_unstable();
    accounts
}

/// Whether it has a row of `links` with a negative delta.
pub fn removes_a_link(awaited: &Awaited, ids: &Ids) -> bool {
    match ids.are_numbers() {
        true => awaited.offered(LINKS).any(|it: Change| it.delta < 0),
        false => awaited.offered(LINKS).any(|it: TextChange| it.delta < 0),
    }
}

fn ends<A: Record>(awaited: &Awaited) -> impl Iterator<Item = A> {
    let links = awaited.offered(LINKS).map(|(from, to, _): (A, A, i8)| [from, to]);
    let sightings = awaited.offered(SIGHTINGS).map(|Sighting { from, to, .. }| [from, to]);
    let unlinks = awaited.offered(UNLINKS).map(|Unlink { from, to }| [from, to]);
    let keyed = awaited.offered(crate::KEYED_LINKS).filter_map(crate::KeyedLink::into_pair);
    let mixed = awaited.offered(PAIR_CHANGES).map(|PairChange { from, to, .. }| [from, to]);
    links.chain(sightings).chain(unlinks).chain(keyed).chain(mixed).flatten()
}
