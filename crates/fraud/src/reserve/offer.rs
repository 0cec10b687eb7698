//! Reads which accounts a batch on offer names.

use tidewater::{Awaited, Ids, Record};
use tidewater_rings::LINKS;

use crate::code::first_choice;
use crate::inputs::{SIGHTINGS, Sighting, UNLINKS, Unlink};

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

fn ends<A: Record>(awaited: &Awaited) -> impl Iterator<Item = A> {
    let links = awaited.offered(LINKS).map(|(from, to, _): (A, A, i8)| [from, to]);
    let sightings = awaited.offered(SIGHTINGS).map(|Sighting { from, to, .. }| [from, to]);
    let unlinks = awaited.offered(UNLINKS).map(|Unlink { from, to }| [from, to]);
    links.chain(sightings).chain(unlinks).flatten()
}
