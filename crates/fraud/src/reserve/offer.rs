//! Reads what a batch on offer does to links.

use tidewater::{Awaited, Ids, Record};
use tidewater_rings::{Change, LINKS};

use super::floors::Version;
use crate::code::first_choice;
use crate::inputs::{
    HUB_LIMITS, HubLimit, IGNORED, Mark, SIGHTINGS, Sighting, TextChange, UNLINKS, Unlink,
};
use crate::keyed::{KEYED_LINKS, KeyedLink, Op, hash_of_source};
use crate::pair_changes::{PAIR_CHANGES, PairChange};

/// Its lists are in ascending order.
pub struct Reading {
    /// The accounts that it may give a link, or take one from.
    pub linked: Vec<u64>,
    /// Its rows of `ignored`.
    pub marks: Vec<(u64, bool)>,
    /// Whether it has a row of `links` with a negative delta.
    pub removes_a_link: bool,
    /// How many of its keyed rows have no pair, and how many add nothing that lapses.
    pub unlinked: u64,
    pub untimed: u64,
    pub floors: Vec<Version>,
    /// How many of its rows are floors or horizons, which reach every worker.
    pub bounds: u64,
    /// Those of its rows of `hub_limits` that win, in any order.
    pub limits: Vec<HubLimit>,
}

/// `None` if no batch is on offer.
pub fn read<'a>(awaited: &Awaited<'a>, ids: &Ids) -> Option<&'a Reading> {
    Some(awaited.offer?.read_once(|| match ids.are_numbers() {
        true => Reading::of(awaited, Some, awaited.offered(LINKS).any(|it: Change| it.delta < 0)),
        false => Reading::of(
            awaited,
            |id: String| first_choice(&id, ids.kinds()).ok(),
            awaited.offered(LINKS).any(|it: TextChange| it.delta < 0),
        ),
    }))
}

impl Reading {
    fn of<A: Record>(
        awaited: &Awaited,
        code: impl Fn(A) -> Option<u64>,
        removes_a_link: bool,
    ) -> Self {
        let mark = |it: Mark<A>| Some((code(it.account)?, it.value));
        let mut marks = Vec::from_iter(awaited.offered(IGNORED).filter_map(mark));
        let mut linked = Vec::from_iter(ends(awaited).filter_map(&code));
        marks.sort_unstable();
        linked.sort_unstable();
        let (mut bounds, mut unlinked, mut untimed, mut floors) = (0, 0, 0, Vec::new());
        for KeyedLink::<A> { source, version, op } in awaited.offered(KEYED_LINKS) {
            bounds += u64::from(matches!(op, Op::Floor | Op::Horizon));
            unlinked += u64::from(!matches!(op, Op::Link { .. }));
            untimed += u64::from(!matches!(op, Op::Link { until: Some(_), .. }));
            floors.extend(matches!(op, Op::Floor).then(|| (hash_of_source(&source), version)));
        }
        floors.sort_unstable();
        let limits = HubLimit::winners(awaited.offered(HUB_LIMITS));
        Self { unlinked, untimed, floors, linked, marks, removes_a_link, bounds, limits }
    }
}

fn ends<A: Record>(awaited: &Awaited) -> impl Iterator<Item = A> {
    let links = awaited.offered(LINKS).map(|(from, to, _): (A, A, i8)| [from, to]);
    let sightings = awaited.offered(SIGHTINGS).map(|Sighting { from, to, .. }| [from, to]);
    let unlinks = awaited.offered(UNLINKS).map(|Unlink { from, to }| [from, to]);
    let keyed = awaited.offered(KEYED_LINKS).filter_map(KeyedLink::into_pair);
    let mixed = awaited.offered(PAIR_CHANGES).map(|PairChange { from, to, .. }| [from, to]);
    links.chain(sightings).chain(unlinks).chain(keyed).chain(mixed).flatten()
}
