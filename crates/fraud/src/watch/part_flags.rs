//! Where one worker's flags are while an epoch's alerts are found.
//!
//! The flags of a ring that has parts here leave [`Flagged`], and are dealt to those parts. What stays there is in the
//! rings' rests. As the next epoch begins they go back, under their new rings.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tidewater_rings::{Present, Ring, Settled};

use super::flagged::{Accounts, Flagged};
use super::message::Flag;
use crate::alerts::{LISTED, Share};

/// In place of a part's place, for an account that is in none.
const REST: u32 = u32::MAX;

#[derive(Default)]
pub struct PartFlags {
    /// The accounts that were flagged and still are: those that are in no part, and the others by their part's place.
    standing: Flagged,
    of_parts: BTreeMap<u32, Accounts>,
    /// From round 1 on they are in the order of their rings and places.
    changed: Vec<Changed>,
}

struct Changed {
    ring: Ring,
    place: u32,
    account: u64,
    is: bool,
}

/// The parts of this worker, in the order of their rings, and each one's place there by its id.
pub type Placed<'a> = (&'a [Settled], &'a [u32]);

impl PartFlags {
    pub fn new(standing: Flagged) -> Self {
        Self { standing, ..Self::default() }
    }

    /// Takes the epoch's parts, and forgets the flags of the accounts that have left this worker.
    pub fn take_settled(&mut self, graph: &mut Present) -> Vec<Settled> {
        match self.standing.is_empty() {
            true => graph.take_settled(None),
            false => graph.take_settled(Some(&mut |it, old| self.standing.remove(old, it))),
        }
    }

    /// Takes the flags out of the rings that have parts here. Returns the places of the parts that have got some.
    pub fn deal(&mut self, placed @ (parts, _): Placed, graph: &mut Present) -> Vec<u32> {
        let mut of_flagged = Vec::new();
        for (place, part) in (0..).zip(parts) {
            match part.old {
                Some(old) => of_flagged.extend(self.standing.of(old).map(|_| (old.id, place))),
                None if self.standing.has_lone() => {
                    let members = graph.members(part.id).into_iter();
                    let flagged = members.filter_map(|id| self.standing.take(Ring { id, size: 1 }));
                    self.of_parts.extend(flagged.reduce(Accounts::and).map(|it| (place, it)));
                }
                None => {}
            }
        }
        of_flagged.sort_unstable();
        for of_ring in of_flagged.chunk_by(|a, b| a.0 == b.0) {
            self.deal_ring(Vec::from_iter(of_ring.iter().map(|it| it.1)), placed, graph);
        }
        self.of_parts.keys().copied().collect()
    }

    /// Deals the flags of one old ring to its parts at these `places`. It reads those flags, or else the accounts that
    /// have parted from most of the ring, whichever are fewer.
    fn deal_ring(&mut self, mut places: Vec<u32>, (parts, by_id): Placed, graph: &mut Present) {
        let part = |place: u32| &parts[place as usize];
        let old = part(places[0]).old.expect("they are of an old ring");
        let flagged = self.standing.take(old).expect("it has flags");
        let accounts = |places: &[u32]| places.iter().map(|&it| part(it).accounts).sum::<u64>();
        let place_of = |account, graph: &mut Present| {
            graph.part_of(account).map_or(REST, |it| by_id[it.index()])
        };

        // Fewer are looked up one by one, since their alert lists them all.
        let is_many = flagged.len() as u64 >= graph.giant_size();
        let has_no_rest = accounts(&places) == old.size || is_many && !graph.has_giant(old);
        places.sort_unstable_by_key(|&it| part(it).accounts);
        let most = places.pop_if(|_| has_no_rest).unwrap_or(REST);
        if !places.is_empty() && (!is_many || flagged.len() as u64 <= accounts(&places)) {
            let deal = |it| self.keep(old, place_of(it, graph), Accounts::One(it));
            return flagged.iter().for_each(deal);
        }
        let mut left = Some(flagged);
        for place in places {
            for account in graph.members(part(place).id) {
                crate::work::count();
                if let Some(all) = left.take_if(|it| it.contains(account)) {
                    left = all.without(account);
                    self.keep(old, place, Accounts::One(account));
                }
            }
        }
        if let Some(left) = left {
            debug_assert!(left.uncounted().all(|it| place_of(it, graph) == most));
            self.keep(old, most, left);
        }
    }

    /// Notes some accounts that were flagged and still are. The `ring` matters only if they are in its rest.
    fn keep(&mut self, ring: Ring, place: u32, accounts: Accounts) {
        if place == REST {
            return self.standing.add(ring, accounts);
        }
        let all = self.of_parts.remove(&place).into_iter().fold(accounts, Accounts::and);
        self.of_parts.insert(place, all);
    }

    /// Takes in what an owner says of an account, which is in the part at that `place` or in the `ring`'s rest. Returns
    /// whether it had been dealt to that part.
    pub fn hear(
        &mut self,
        Flag { account, was, is }: Flag,
        ring: Ring,
        place: Option<u32>,
    ) -> bool {
        let place = place.unwrap_or(REST);
        let was_dealt = self.of_parts.get(&place).is_some_and(|it| it.contains(account));
        if was == is {
            self.keep(ring, place, Accounts::One(account));
            return was_dealt;
        }
        self.changed.push(Changed { ring, place, account, is });
        if was_dealt {
            let others = self.of_parts.remove(&place).and_then(|it| it.without(account));
            self.of_parts.extend(others.map(|it| (place, it)));
        } else if place == REST {
            self.standing.remove(ring, account);
        }
        was_dealt
    }

    /// The accounts of one part that were flagged and still are.
    pub fn of_part(&self, place: u32) -> impl Iterator<Item = u64> {
        self.of_parts.get(&place).into_iter().flat_map(Accounts::iter)
    }

    /// Call it once every owner has spoken, and before any share is made.
    pub fn sort(&mut self) {
        self.changed.sort_unstable_by_key(|it| (it.ring.id, it.place));
    }

    /// What the flags in these `places`, which are all the parts of one ring, bring to its alert.
    pub fn share_of_parts(&self, places: Range<u32>, parts: &[Settled], tells_news: bool) -> Share {
        let old_size = |place: u32| parts[place as usize].old.map_or(1, |old| old.size);
        let kept = self.of_parts.range(places.clone()).map(|(&at, it)| (old_size(at), it));
        let ring = parts[places.start as usize].ring;
        share(ring, kept, self.changed_in(ring, places.start..=places.end - 1), tells_news)
    }

    /// The same, for those in a ring's rest.
    pub fn share_of_rest(&self, ring: Ring, tells_news: bool) -> Share {
        let kept = self.standing.of(ring).map(|it| (ring.size, it));
        share(ring, kept, self.changed_in(ring, REST..=REST), tells_news)
    }

    fn changed_in(
        &self,
        ring: Ring,
        places: RangeInclusive<u32>,
    ) -> impl Iterator<Item = (u64, bool)> {
        let key = |it: &Changed| (it.ring.id, it.place);
        let first = self.changed.partition_point(|it| key(it) < (ring.id, *places.start()));
        let changed = self.changed[first..].iter();
        changed
            .take_while(move |it| key(it) <= (ring.id, *places.end()))
            .map(|it| (it.account, it.is))
    }

    /// Once the epoch is over: every flag, under its new ring.
    pub fn finish(self, parts: &[Settled]) -> Flagged {
        let Self { mut standing, of_parts, changed } = self;
        of_parts.into_iter().for_each(|(at, it)| standing.add(parts[at as usize].ring, it));
        let raised = changed.into_iter().filter(|it| it.is);
        raised.for_each(|it| standing.add(it.ring, Accounts::One(it.account)));
        standing.shrink();
        standing
    }
}

/// What some flags bring to a ring's alert. Those that are `kept` come in groups, each after the size of its old ring.
/// Each that has `changed` says whether it is now set.
pub fn share<'a>(
    ring: Ring,
    kept: impl IntoIterator<Item = (u64, &'a Accounts)>,
    changed: impl IntoIterator<Item = (u64, bool)>,
    tells_news: bool,
) -> Share {
    let (mut ranked, mut cleared, mut unlisted, mut has_changed) = (vec![], vec![], 0, false);
    for (old_size, accounts) in kept {
        let rank = if tells_news { old_size } else { 0 };
        ranked.extend(accounts.iter().take(LISTED).map(|it| (rank, it)));
        unlisted += accounts.len().saturating_sub(LISTED) as u64;
    }
    for (account, is) in changed {
        has_changed = true;
        ranked.extend(is.then_some((0, account)));
        cleared.extend((!is && tells_news).then_some(account));
    }
    let mut share = Share::new(ring.size, ranked, has_changed).with_cleared(cleared);
    share.flagged += unlisted;
    share
}
