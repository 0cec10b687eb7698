//! What one worker knows of the rings that it has segments of.
//!
//! A ring is *watched* if it has a flagged member, or an account from a ring that had one. It is unchanged
//! exactly if all its segments come from a ring of the same name and size.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hashbrown::HashMap;
use tidewater::SecretHasher;
use tidewater_rings::{BlockId, Present, Ring, SegmentId, Settled};

use super::message::{Fate, Flag, Message, ToHolder, ToKeeper};
use crate::alerts::{LISTED, Remains, Share, keep_smallest};
use crate::reserve::MOST_WATCHED;

/// A smaller ring is unlikely to have [`LISTED`] segments, which a bound on its smallest members takes.
const GIANT: u64 = 4 * LISTED as u64;

pub struct Holder {
    /// In the order of their rings.
    segments: Vec<Settled>,
    places: HashMap<SegmentId, u32, SecretHasher>,
    /// The id of each segment's old ring and the segment's place, in ascending order.
    by_old_ring: Vec<(u64, u32)>,
    /// At the place of each ring's first segment. Every account of a giant ring can become a watched ring.
    watched: Vec<Watched>,
    flags: BTreeMap<u64, Flags>,
    flagged_old_rings: BTreeSet<u64>,
    /// The flags in segments that were not solved, being the very rings that they were.
    quiet: Vec<(SegmentId, Flag)>,
    /// The rings that are all on this worker and have an alert, until their round begins, and then until it is sent.
    due: Vec<u64>,
    unsent: Vec<u64>,
    /// How many accounts its flagged rings have, counting at most [`MOST_WATCHED`] for each.
    pub watched_accounts: u64,
    /// Whether this epoch's alerts [tell which flags have changed](crate::alerts::FLAG_NEWS_SINCE_FORMAT).
    pub tells_news: bool,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Watched {
    No,
    Yes,
    WithChangedFlag,
}

#[derive(Default)]
struct Flags {
    /// Each with the size of its account's ring in the last epoch.
    flags: Vec<(Flag, u64)>,
    /// The flagged accounts that were alone, and in no segment.
    were_alone: Vec<u64>,
}

impl Holder {
    pub fn new(hasher: SecretHasher) -> Self {
        let (segments, by_old_ring, watched, flags, flagged_old_rings, quiet) = Default::default();
        let places = HashMap::with_hasher(hasher);
        Self {
            segments,
            places,
            by_old_ring,
            watched,
            flags,
            flagged_old_rings,
            quiet,
            due: Vec::new(),
            unsent: Vec::new(),
            watched_accounts: 0,
            tells_news: false,
        }
    }

    /// Tells the keepers of the old rings and the new what this worker has of them.
    pub fn start(&mut self, mut segments: Vec<Settled>, graph: &Present, out: &mut Vec<Message>) {
        segments.sort_by_cached_key(|it| it.ring.id);
        self.places.reserve(segments.len());
        for parts in segments.chunk_by_mut(|a, b| a.ring == b.ring) {
            let ring = parts[0].ring;
            if ring.size == 1 {
                parts[0].old.get_or_insert(ring);
            }
            let (is_shared, is_changed) = (is_shared(parts), is_changed(parts));
            if is_shared {
                out.push(Message::ToKeeper(ring.id, ToKeeper::Has(graph.worker(), is_changed)));
            }
            for part in parts {
                let place = self.places.len() as u32;
                self.places.insert(part.segment, place);
                // Of a whole ring that has not changed, its own flags tell all.
                let old = part.old.filter(|_| is_shared || is_changed);
                self.by_old_ring.extend(old.map(|old| (old.id, place)));
            }
        }
        self.by_old_ring.sort_unstable();
        self.watched = vec![Watched::No; segments.len()];
        self.segments = segments;
        for parts in self.by_old_ring.chunk_by(|a, b| a.0 == b.0) {
            // If all of the old ring is here, its own flags will tell whether its keeper cares.
            if !self.is_whole(parts) {
                self.tell_fate(parts, graph, out);
            }
        }
    }

    /// Whether some of `by_old_ring` are all of their ring.
    fn is_whole(&self, parts: &[(u64, u32)]) -> bool {
        let mut parts = parts.iter().map(|it| &self.segments[it.1 as usize]).peekable();
        let size = parts.peek().and_then(|it| it.old).map(|old| old.size);
        size == Some(parts.map(|it| it.accounts).sum())
    }

    /// Tells an old ring's keeper what has become of this worker's `parts` of it.
    fn tell_fate(&self, parts: &[(u64, u32)], graph: &Present, out: &mut Vec<Message>) {
        let (id, parts) = (parts[0].0, parts.iter().map(|it| &self.segments[it.1 as usize]));
        let fate =
            |it: &Settled| if it.old == Some(it.ring) { Fate::Same } else { Fate::In(it.ring.id) };
        let fate = parts.clone().map(fate).reduce(Fate::and).expect("there is a part");
        out.push(Message::ToKeeper(id, ToKeeper::Had(graph.worker(), fate)));
        let staying = parts.filter(|it| it.stays && it.ring.size >= GIANT);
        let mut sample = Vec::from_iter(staying.map(|it| it.least));
        if !sample.is_empty() {
            tidewater_rings::keep_smallest(
                &mut sample,
                4 * LISTED.div_ceil(graph.workers() as usize),
            );
            out.push(Message::ToKeeper(id, ToKeeper::Stayed(sample.into())));
        }
    }

    pub fn flag(&mut self, block: BlockId, flag: Flag, graph: &Present, out: &mut Vec<Message>) {
        let segment = graph.segment_of(block, flag.account);
        let Some(&place) = self.places.get(&segment) else {
            self.watched_accounts += graph.most_accounts(segment).min(MOST_WATCHED);
            return self.quiet.push((segment, flag));
        };
        let Settled { old, ring, .. } = self.segments[place as usize];
        if let Some(old) = old.filter(|_| flag.was)
            && self.flagged_old_rings.insert(old.id)
            && let parts = self.parts_of_old(old.id)
            && self.is_whole(parts)
        {
            self.tell_fate(parts, graph, out);
        }
        self.watch(ring.id, flag.was != flag.is, out);
        let of_ring = self.flags.entry(ring.id).or_default();
        self.watched_accounts +=
            if of_ring.flags.is_empty() { ring.size.min(MOST_WATCHED) } else { 0 };
        of_ring.flags.push((flag, old.map_or(1, |old| old.size)));
        if flag.was && old.is_none() {
            of_ring.were_alone.push(flag.account);
            out.push(Message::ToKeeper(
                flag.account,
                ToKeeper::Had(graph.worker(), Fate::In(ring.id)),
            ));
        }
    }

    pub fn handle(
        &mut self,
        id: u64,
        message: ToHolder,
        graph: &mut Present,
        out: &mut Vec<Message>,
    ) {
        match message {
            ToHolder::WasFlagged => {
                self.flagged_old_rings.insert(id);
                for place in self.places_of_old(id) {
                    self.watch(self.segments[place].ring.id, false, out);
                }
            }
            ToHolder::SendShare => out.push(self.share(id, graph)),
            ToHolder::SendRemains(bound) => {
                let mut remains = Remains::default();
                let segments = &self.segments;
                let same_ring = |&a: &usize, &b: &usize| segments[a].ring == segments[b].ring;
                for places in self.places_of_old(id).chunk_by(same_ring) {
                    let Settled { ring, stays, .. } = segments[places[0]];
                    let most = if stays { bound } else { u64::MAX };
                    let parts = places.iter().map(|&place| &segments[place]);
                    remains.add(ring.id, &graph.smallest(parts, LISTED, most));
                }
                out.push(Message::ToKeeper(id, ToKeeper::Remains(remains.trimmed())));
            }
        }
    }

    /// Whether [`Self::send_whole_rings`] may have anything to send.
    pub fn may_have_alerts(&self) -> bool {
        !self.due.is_empty() || self.quiet.iter().any(|(_, it)| it.was != it.is)
    }

    /// Sends one more of the alerts that [`Self::send_whole_rings`] has left, if there is one.
    pub fn send_next(&mut self, graph: &mut Present, out: &mut Vec<Message>) -> Option<()> {
        self.unsent.pop().map(|id| out.push(self.share(id, graph)))
    }

    /// Begins to send the alerts of the rings that are all on this worker. Those of the rings that were solved
    /// can be one for each account, so they go a step at a time.
    pub fn send_whole_rings(&mut self, graph: &mut Present, out: &mut Vec<Message>) {
        self.unsent = std::mem::take(&mut self.due);
        let mut quiet = std::mem::take(&mut self.quiet);
        let changed = quiet.iter().filter(|(_, flag)| flag.was != flag.is);
        let changed = BTreeSet::from_iter(changed.map(|it| it.0));
        quiet.retain(|it| changed.contains(&it.0));
        quiet.sort_unstable_by_key(|it| it.0);
        for flags in quiet.chunk_by(|a, b| a.0 == b.0) {
            let (segment, flags) = (flags[0].0, Vec::from_iter(flags.iter().map(|it| it.1)));
            let members = graph.members(segment);
            out.push(of_unchanged_ring(members, &flags, self.tells_news));
        }
    }

    fn watch(&mut self, id: u64, has_changed_flag: bool, out: &mut Vec<Message>) {
        let now = if has_changed_flag { Watched::WithChangedFlag } else { Watched::Yes };
        let first = self.segments.partition_point(|it| it.ring.id < id);
        if now <= self.watched[first] {
            return;
        }
        let is_new = std::mem::replace(&mut self.watched[first], now) == Watched::No;
        let parts = &self.segments[self.places_of(id)];
        let is_due = if is_changed(parts) { is_new } else { has_changed_flag };
        if is_shared(parts) {
            // Other workers have some of the ring, so its keeper decides on an alert.
            out.push(Message::ToKeeper(id, ToKeeper::IsWatched(has_changed_flag)));
        } else if is_due {
            self.due.push(id);
        }
    }

    fn share(&mut self, id: u64, graph: &mut Present) -> Message {
        let Flags { flags, mut were_alone } = self.flags.remove(&id).unwrap_or_default();
        let parts = &self.segments[self.places_of(id)];
        let (mut share, mut others) =
            (share_of_flags(parts[0].ring, &flags, self.tells_news), Vec::new());
        for part in parts {
            match part.old.filter(|old| self.flagged_old_rings.contains(&old.id)) {
                Some(old) => share.add_from(old, part.accounts),
                None => others.push(part),
            }
        }
        were_alone.sort_unstable();
        were_alone.iter().for_each(|&id| share.add_from(Ring { id, size: 1 }, 1));
        share.joined = graph.smallest(others, LISTED + were_alone.len(), u64::MAX);
        share.joined.retain(|account| were_alone.binary_search(account).is_err());
        share.joined.truncate(LISTED);
        Message::ToKeeper(id, ToKeeper::Share(share.into()))
    }

    fn places_of(&self, id: u64) -> Range<usize> {
        let start = self.segments.partition_point(|it| it.ring.id < id);
        start..start + self.segments[start..].iter().take_while(|it| it.ring.id == id).count()
    }

    /// They are in the order of their new rings.
    fn places_of_old(&self, id: u64) -> Vec<usize> {
        self.parts_of_old(id).iter().map(|it| it.1 as usize).collect()
    }

    fn parts_of_old(&self, id: u64) -> &[(u64, u32)] {
        let rest = &self.by_old_ring[self.by_old_ring.partition_point(|it| it.0 < id)..];
        &rest[..rest.partition_point(|it| it.0 == id)]
    }
}

/// The alert of a ring that has the same `members` as before, and other `flags`.
pub fn of_unchanged_ring(mut members: Vec<u64>, flags: &[Flag], tells_news: bool) -> Message {
    let size = members.len() as u64;
    keep_smallest(&mut members);
    let ring = Ring { id: members[0], size };
    let sized = Vec::from_iter(flags.iter().map(|&it| (it, size)));
    let mut share = share_of_flags(ring, &sized, tells_news);
    match flags.iter().any(|flag| flag.was) {
        true => share.add_from(ring, size),
        false => share.joined = members,
    }
    Message::ToKeeper(ring.id, ToKeeper::Share(share.into()))
}

fn share_of_flags(ring: Ring, flags: &[(Flag, u64)], tells_news: bool) -> Share {
    let flagged = flags.iter().filter(|(flag, _)| flag.is);
    let ranked =
        flagged.map(|&(flag, size)| (if flag.was && tells_news { size } else { 0 }, flag.account));
    let cleared = flags.iter().filter(|(flag, _)| !flag.is && tells_news);
    Share::new(ring.size, ranked.collect(), flags.iter().any(|(flag, _)| flag.was != flag.is))
        .with_cleared(cleared.map(|(flag, _)| flag.account).collect())
}

fn is_shared(parts: &[Settled]) -> bool {
    parts.iter().map(|part| part.accounts).sum::<u64>() < parts[0].ring.size
}

fn is_changed(parts: &[Settled]) -> bool {
    parts.iter().any(|part| part.old != Some(part.ring))
}
