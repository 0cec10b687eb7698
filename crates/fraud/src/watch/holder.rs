//! What one worker knows of the rings that it has accounts of.
//!
//! A ring is *watched* if it has a flagged member, or an account from a ring that had one. It is unchanged
//! exactly if all its parts come from a ring of the same name and size.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_rings::{Present, Ring, Settled, Trail};

use super::flagged::Flagged;
use super::message::{Fate, Flag, List, Message, Rest, ToHolder, ToKeeper};
use super::part_flags::{self, PartFlags};
use crate::alerts::{LISTED, Remains};

/// A smaller ring gains little by a bound on its smallest members.
const GIANT: u64 = 4 * LISTED as u64;

#[derive(Default)]
pub struct Holder {
    /// In the order of their rings.
    parts: Vec<Settled>,
    /// Each one's place there, by its id.
    places: Vec<u32>,
    /// The id of each part's old ring and the part's place, in ascending order.
    by_old_ring: Vec<(u64, u32)>,
    /// At the place of each ring's first part. Every account of a giant ring can become a watched ring.
    watched: Vec<Watched>,
    flags: PartFlags,
    flagged_old_rings: BTreeSet<u64>,
    /// The accounts in parts that were flagged and alone, each after its ring's id. From round 1 on they are in order.
    were_alone: Vec<(u64, u64)>,
    /// The rings that are all on this worker and have an alert, until their round begins, and then until it is sent.
    due: Vec<u64>,
    unsent: Vec<u64>,
    /// Whether this epoch's alerts [tell which flags have changed](crate::alerts::FLAG_NEWS_SINCE_FORMAT).
    pub tells_news: bool,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Watched {
    No,
    Yes,
    WithChangedFlag,
}

impl Holder {
    /// For an epoch that begins with these accounts `flagged`.
    pub fn new(flagged: Flagged) -> Self {
        Self { flags: PartFlags::new(flagged), ..Self::default() }
    }

    /// The accounts that its epoch has left flagged.
    pub fn finish(self) -> Flagged {
        self.flags.finish(&self.parts)
    }

    /// Call it first.
    pub fn take_settled(&mut self, graph: &mut Present) -> Vec<Settled> {
        self.flags.take_settled(graph)
    }

    /// Tells the keepers of the old rings and the new what this worker has of them.
    pub fn start(&mut self, mut all: Vec<Settled>, graph: &mut Present, out: &mut Vec<Message>) {
        all.sort_by_cached_key(|it| it.ring.id);
        self.places = vec![0; all.len()];
        let mut places = 0..;
        for parts in all.chunk_by_mut(|a, b| a.ring == b.ring) {
            let ring = parts[0].ring;
            if ring.size == 1 {
                parts[0].old.get_or_insert(ring);
            }
            let (is_shared, is_changed) = (is_shared(parts), is_changed(parts));
            if is_shared {
                out.push(Message::ToKeeper(
                    ring.id,
                    ToKeeper::Has(graph.worker(), accounts(parts), is_changed),
                ));
            }
            for part in parts {
                let place = places.next().expect("they have no end");
                self.places[part.id.index()] = place;
                // Of a whole ring that has not changed, its own flags tell all.
                let old = part.old.filter(|_| is_shared || is_changed);
                self.by_old_ring.extend(old.map(|old| (old.id, place)));
            }
        }
        self.by_old_ring.sort_unstable();
        self.watched = vec![Watched::No; all.len()];
        self.parts = all;
        for parts in self.by_old_ring.chunk_by(|a, b| a.0 == b.0) {
            // If all of the old ring is here, its own flags will tell whether its keeper cares.
            if !self.is_whole(parts) {
                self.tell_fate(parts, graph, out);
            }
        }
        for place in self.flags.deal((&self.parts, &self.places), graph) {
            let Settled { old, ring, .. } = self.parts[place as usize];
            self.watch(ring.id, false, out);
            match old {
                Some(old) => self.note_flagged_ring(old, graph, out),
                None => Vec::from_iter(self.flags.of_part(place))
                    .into_iter()
                    .for_each(|it| self.note_lone_flag(it, ring, graph, out)),
            }
        }
    }

    /// Whether some of `by_old_ring` are all of their ring.
    fn is_whole(&self, parts: &[(u64, u32)]) -> bool {
        let mut parts = parts.iter().map(|it| &self.parts[it.1 as usize]).peekable();
        let size = parts.peek().and_then(|it| it.old).map(|old| old.size);
        size == Some(parts.map(|it| it.accounts).sum())
    }

    /// Tells an old ring's keeper what has become of this worker's `parts` of it.
    fn tell_fate(&self, parts: &[(u64, u32)], graph: &Present, out: &mut Vec<Message>) {
        let (id, parts) = (parts[0].0, parts.iter().map(|it| &self.parts[it.1 as usize]));
        let fate =
            |it: &Settled| if it.old == Some(it.ring) { Fate::Same } else { Fate::In(it.ring.id) };
        let fate = parts.clone().map(fate).reduce(Fate::and).expect("there is a part");
        let accounts = parts.map(|it| it.accounts).sum();
        out.push(Message::ToKeeper(id, ToKeeper::Had(graph.worker(), accounts, fate)));
    }

    /// Sends a few of the smallest accounts that have stayed in a giant ring. All holders' give its keeper a bound.
    fn send_sample(&self, id: u64, graph: &mut Present, out: &mut Vec<Message>) {
        let count = 4 * LISTED.div_ceil(graph.workers() as usize);
        let parts = self.parts_of_old(id).iter().map(|it| &self.parts[it.1 as usize]);
        let mut staying = parts.filter(|it| it.stays && it.ring.size >= GIANT).peekable();
        if count < LISTED && staying.peek().is_some() {
            let sample = graph.smallest(staying, count, u64::MAX);
            out.push(Message::ToKeeper(id, ToKeeper::Stayed(sample.into())));
        }
    }

    pub fn flag(&mut self, flag: Flag, graph: &mut Present, out: &mut Vec<Message>) {
        let place = match graph.part_of(flag.account) {
            Ok(part) => self.places[part.index()],
            Err(ring) => return self.flag_in_rest(ring, flag, out),
        };
        let Settled { old, ring, .. } = self.parts[place as usize];
        let was_dealt = self.flags.hear(flag, ring, Some(place));
        self.watch(ring.id, flag.was != flag.is, out);
        if flag.was && !was_dealt {
            match old {
                Some(old) => self.note_flagged_ring(old, graph, out),
                None => self.note_lone_flag(flag.account, ring, graph, out),
            }
        }
    }

    /// An `old` ring that has parts here had a flag.
    fn note_flagged_ring(&mut self, old: Ring, graph: &Present, out: &mut Vec<Message>) {
        if self.flagged_old_rings.insert(old.id)
            && let parts = self.parts_of_old(old.id)
            && self.is_whole(parts)
        {
            self.tell_fate(parts, graph, out);
        }
    }

    /// An `account` that was flagged and alone is now in this `ring`.
    fn note_lone_flag(
        &mut self,
        account: u64,
        ring: Ring,
        graph: &Present,
        out: &mut Vec<Message>,
    ) {
        self.were_alone.push((ring.id, account));
        out.push(Message::ToKeeper(account, ToKeeper::Had(graph.worker(), 1, Fate::In(ring.id))));
    }

    fn flag_in_rest(&mut self, ring: Ring, flag: Flag, out: &mut Vec<Message>) {
        self.flags.hear(flag, ring, None);
        if flag.was != flag.is {
            out.push(match ring.size {
                1 => of_lone_account(flag, self.tells_news),
                size => Message::ToKeeper(ring.id, ToKeeper::IsWatched(size, true)),
            });
        }
    }

    /// Passes a keeper's question on, and answers it for any of the ring's rest that the `trail` has led to.
    pub fn send_rest(&self, trail: Trail, rest: Rest, graph: &mut Present, out: &mut Vec<Message>) {
        let (ring, count) = (rest.ring, if rest.list == List::None { 0 } else { LISTED });
        let onward = |trail| out.push(Message::Rest(trail, rest));
        let Some(smallest) = graph.follow(trail, ring, count, onward) else { return };
        let mut share = self.flags.share_of_rest(ring, self.tells_news);
        if rest.list == List::Remains {
            let mut remains = Remains::default();
            remains.add(ring.id, &smallest);
            out.push(Message::ToKeeper(ring.id, ToKeeper::Remains(remains)));
        } else {
            share.joined = smallest;
        }
        out.push(Message::ToKeeper(ring.id, ToKeeper::Share(share.into())));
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
                    self.watch(self.parts[place].ring.id, false, out);
                }
                self.send_sample(id, graph, out);
            }
            ToHolder::SendShare => out.push(self.share(id, graph)),
            ToHolder::SendRemains(bound) => {
                let mut remains = Remains::default();
                let all = &self.parts;
                let same_ring = |&a: &usize, &b: &usize| all[a].ring == all[b].ring;
                for places in self.places_of_old(id).chunk_by(same_ring) {
                    let Settled { ring, stays, .. } = all[places[0]];
                    let most = if stays { bound } else { u64::MAX };
                    let parts = places.iter().map(|&place| &all[place]);
                    remains.add(ring.id, &graph.smallest(parts, LISTED, most));
                    // Together the pieces can be all of this worker's accounts.
                    if remains.accounts().len() > 16 * LISTED {
                        remains = remains.trimmed();
                    }
                }
                out.push(Message::ToKeeper(id, ToKeeper::Remains(remains.trimmed())));
            }
        }
    }

    /// Whether [`Self::send_whole_rings`] may have anything to send.
    pub fn may_have_alerts(&self) -> bool {
        !self.due.is_empty()
    }

    /// Sends one more of the alerts that [`Self::send_whole_rings`] has left, if there is one.
    pub fn send_next(&mut self, graph: &mut Present, out: &mut Vec<Message>) -> Option<()> {
        self.unsent.pop().map(|id| out.push(self.share(id, graph)))
    }

    /// Begins to send the alerts of the rings that are all in this worker's parts. They can be one for each account,
    /// so they go a step at a time.
    pub fn send_whole_rings(&mut self) {
        self.unsent = std::mem::take(&mut self.due);
        self.flags.sort();
        self.were_alone.sort_unstable();
    }

    fn watch(&mut self, id: u64, has_changed_flag: bool, out: &mut Vec<Message>) {
        let now = if has_changed_flag { Watched::WithChangedFlag } else { Watched::Yes };
        let first = self.parts.partition_point(|it| it.ring.id < id);
        if now <= self.watched[first] {
            return;
        }
        let is_new = std::mem::replace(&mut self.watched[first], now) == Watched::No;
        let parts = &self.parts[self.places_of(id)];
        let is_due = if is_changed(parts) { is_new } else { has_changed_flag };
        if is_shared(parts) {
            // These parts are not all of the ring, so its keeper decides on an alert.
            let size = parts[0].ring.size;
            out.push(Message::ToKeeper(id, ToKeeper::IsWatched(size, has_changed_flag)));
        } else if is_due {
            self.due.push(id);
        }
    }

    fn share(&self, id: u64, graph: &mut Present) -> Message {
        let (places, mut others) = (self.places_of(id), Vec::new());
        let parts = &self.parts[places.clone()];
        let places = places.start as u32..places.end as u32;
        let mut share = self.flags.share_of_parts(places, &self.parts, self.tells_news);
        let were_alone = &self.were_alone[self.were_alone.partition_point(|it| it.0 < id)..];
        let were_alone = &were_alone[..were_alone.partition_point(|it| it.0 == id)];
        for part in parts {
            match part.old.filter(|old| self.flagged_old_rings.contains(&old.id)) {
                Some(old) => share.add_from(old, part.accounts),
                None => others.push(part),
            }
        }
        were_alone.iter().for_each(|&(_, id)| share.add_from(Ring { id, size: 1 }, 1));
        share.joined = graph.smallest(others, LISTED + were_alone.len(), u64::MAX);
        share.joined.retain(|&account| were_alone.binary_search(&(id, account)).is_err());
        share.joined.truncate(LISTED);
        Message::ToKeeper(id, ToKeeper::Share(share.into()))
    }

    fn places_of(&self, id: u64) -> Range<usize> {
        let start = self.parts.partition_point(|it| it.ring.id < id);
        start..start + self.parts[start..].iter().take_while(|it| it.ring.id == id).count()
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

/// The alert of an account that was alone and still is, and whose flag has changed.
pub fn of_lone_account(flag: Flag, tells_news: bool) -> Message {
    let ring = Ring { id: flag.account, size: 1 };
    let mut share = part_flags::share(ring, None, [(flag.account, flag.is)], tells_news);
    match flag.was {
        true => share.add_from(ring, 1),
        false => share.joined = vec![ring.id],
    }
    Message::ToKeeper(ring.id, ToKeeper::Share(share.into()))
}

fn accounts(parts: &[Settled]) -> u64 {
    parts.iter().map(|part| part.accounts).sum()
}

fn is_shared(parts: &[Settled]) -> bool {
    accounts(parts) < parts[0].ring.size
}

fn is_changed(parts: &[Settled]) -> bool {
    parts.iter().any(|part| part.old != Some(part.ring))
}
