//! Applies rows and ghosts' labels to a shard, names its hubs, and repairs it.
//!
//! Only [`Shard::repair`] may be called while the forest is in the middle of one.

use smallvec::SmallVec;

use super::{COUNTED, Derived, Shard, Witness};
use crate::fetch::GROUP;
use crate::graph::Vertex;
use crate::ids::{ABSENT, Home, Label, Port, Slot};
use crate::message::{Message, Row};
use crate::route;
use crate::top::{FromTop, ToTop};

/// An account with so many times [`Limits::hub`] links is a hub even if its neighbours are all at its home.
const HUB_AMONG_NEIGHBOURS: u32 = 16;
/// On an overfull shard, so is one with that divided by so many.
const HUB_OF_THE_OVERFULL: u32 = 16;

/// A shard is collapsing once an epoch has left it fewer links by one for so many that it still has.
const COLLAPSING_ONE_IN: u64 = 16;

impl Shard<'_> {
    /// Whether this epoch removes so many links that the shard should repair only once, when all rows have arrived.
    /// Until then a graph falls into many open trees, which the middles would hear of only to see them go.
    #[inline]
    pub fn is_collapsing(&self) -> bool {
        let Derived { counts, live_links, .. } = &*self.derived;
        let fewest = (self.saved.limits.staged as u64 / 2).max(live_links / COLLAPSING_ONE_IN);
        counts.went > counts.came + fewest
    }

    /// Applies rows whose key has its home here.
    pub fn apply(&mut self, rows: &[Row], witness: &mut impl Witness, out: &mut Vec<Message>) {
        let prefetch = |shard: &Self, group: Option<&[Row]>| {
            let accounts = group.into_iter().flatten().flat_map(|it| [it.key, it.far]);
            accounts.for_each(|it| shard.prefetch_slot(it));
        };
        prefetch(self, rows.chunks(GROUP).next());
        for (at, group) in rows.chunks(GROUP).enumerate() {
            prefetch(self, rows.chunks(GROUP).nth(at + 1));
            let (mut ends, slots, me) = ([[0; 2]; GROUP], &mut self.derived.slots, self.saved.me);
            for (ends, row) in ends.iter_mut().zip(group) {
                ends[0] = slots.get_or_make(&mut self.forest, row.key, None, witness);
                ends[1] = match row.home.map(|home| Some(home).filter(|&it| it != me)) {
                    Some(home) => slots.get_or_make(&mut self.forest, row.far, home, witness),
                    None => slots.get(row.far).unwrap_or(0),
                };
            }
            ends.as_flattened().iter().for_each(|&it| self.forest.graph().prefetch_vertex(it));
            for &[key, far] in &ends[..group.len()] {
                self.forest.graph().prefetch_link(key, far);
            }
            ends.into_iter()
                .zip(group)
                .for_each(|(ends, &row)| self.apply_one(ends, row, witness, out));
        }
    }

    /// `far` is 0 if the row removes a link to an account that is not here.
    #[inline]
    fn apply_one(
        &mut self,
        ends: [Slot; 2],
        row: Row,
        witness: &mut impl Witness,
        out: &mut Vec<Message>,
    ) {
        let ([key, far], Row { delta, is_move, .. }) = (ends, row);
        let is_hub = self.forest.graph().at(key).is(Vertex::HUB);
        if let Some(by_now) = is_hub.then(|| self.hubs.row(row.key, row.far, delta))
            && by_now.key != row.key
        {
            out.push(route::start(Row { is_move, ..by_now }));
        } else if far == 0 {
            out.push(Message::AskFar(Row { home: Some(self.saved.me), ..row }));
        } else {
            let old = self.add(ends, delta, is_move, witness);
            if old <= 0 && old + delta > 0 {
                ends.into_iter().for_each(|it| self.consider_hub(it, witness, out));
            } else if self.is_collapsing() {
                self.withdraw_if_unused(far, out);
            }
            return;
        }
        let slots = &mut self.derived.slots;
        ends.into_iter()
            .filter(|&it| it != 0)
            .for_each(|it| slots.note_if_unused(&self.forest, it));
    }

    /// A ghost that has lost its last link need not wait for a repair to say so. Its home then opens no tree for it.
    #[inline]
    fn withdraw_if_unused(&mut self, slot: Slot, out: &mut Vec<Message>) {
        let vertex = self.forest.graph().at(slot);
        if let Some(to) = vertex.home().filter(|_| !vertex.has_ends())
            && let Some(old) = self.derived.sharing.withdraw(slot)
        {
            out.push(Message::Ghost { to, account: vertex.id, old, new: ABSENT });
        }
    }

    /// Returns the old sum.
    #[inline]
    pub(super) fn add(
        &mut self,
        [a, b]: [Slot; 2],
        delta: i64,
        is_move: bool,
        witness: &mut impl Witness,
    ) -> i64 {
        witness.link(a, b, delta, is_move);
        let old = self.forest.add(a, b, delta, witness);
        let (Derived { slots, sharing, counts, live_links, changed, .. }, new) =
            (&mut *self.derived, old + delta);
        *live_links = *live_links + u64::from(new > 0) - u64::from(old > 0);
        counts.came += u64::from(!is_move && old <= 0 && new > 0);
        counts.went += u64::from(!is_move && old > 0 && new <= 0);
        changed.resize(changed.len().max(a.max(b) as usize / COUNTED + 1), 0);
        for page in [a, b].map(|it| it as usize / COUNTED) {
            // A job with no stage never takes them.
            changed[page] = changed[page].saturating_add(1);
        }
        if new == 0 {
            [a, b].into_iter().for_each(|it| slots.note_if_unused(&self.forest, it));
        }
        if old.min(new) < 0 {
            [a, b].into_iter().for_each(|it| sharing.doubt(it));
        }
        old
    }

    /// Hears of the labels of ghosts whose home is here: each account, with the old label and the new port.
    pub fn hear_from_ghosts(&mut self, news: &[(u64, Label, Port)], witness: &mut impl Witness) {
        for group in news.chunks(GROUP) {
            let found = self.find_or_make(group.iter().map(|it| it.0), witness);
            let Derived { slots, sharing, .. } = &mut *self.derived;
            for (&slot, &(_, old, new)) in found.iter().zip(group) {
                sharing.hear_from_ghost(
                    (&mut self.forest, &mut self.ghosts),
                    slot,
                    (old, new),
                    witness,
                );
                slots.note_if_unused(&self.forest, slot);
            }
        }
    }

    /// The slots of up to [`GROUP`] accounts, with all fetched that a change to their sharing needs. One that is not here
    /// gets a vertex at home.
    #[inline]
    pub(super) fn find_or_make(
        &mut self,
        accounts: impl Iterator<Item = u64> + Clone,
        witness: &mut impl Witness,
    ) -> SmallVec<[Slot; GROUP]> {
        accounts.clone().for_each(|it| self.prefetch_slot(it));
        let slots =
            accounts.map(|it| self.derived.slots.get_or_make(&mut self.forest, it, None, witness));
        let slots = SmallVec::from_iter(slots);
        slots.iter().for_each(|&it| self.forest.graph().prefetch_vertex(it));
        slots.iter().for_each(|&it| self.prefetch_sharing(it));
        slots.iter().for_each(|&it| self.forest.prefetch_tree_of(it));
        slots
    }

    #[inline]
    fn consider_hub(&mut self, slot: Slot, witness: &mut impl Witness, out: &mut Vec<Message>) {
        let (graph, least) = (self.forest.graph(), self.saved.limits.hub);
        let (vertex, degree) = (graph.at(slot), graph.at(slot).degree());
        if degree < if self.is_overfull { least / HUB_OF_THE_OVERFULL } else { least }
            || !(self.is_overfull || degree.is_power_of_two())
            || vertex.home().is_some()
            || vertex.is(Vertex::HUB)
        {
            return;
        }
        let ghosts = graph.neighbours(slot).map(|it| graph.at(it)).filter(|it| it.home().is_some());
        let others = ghosts.filter(|it| self.hubs.home(it.id).is_none()).count() as u64;
        if self.is_overfull
            || degree / HUB_AMONG_NEIGHBOURS >= least
            || 4 * others >= 3 * u64::from(least)
        {
            let account = vertex.id;
            self.announce_hub(account, Some(self.saved.me), out);
            self.become_hub(account, witness, out);
        }
    }

    pub fn announce_hub(&mut self, account: u64, home: Option<Home>, out: &mut Vec<Message>) {
        self.hubs.set(account, home);
        out.extend((0..self.saved.workers as Home).map(|to| Message::Hub { to, account, home }));
    }

    /// On a new hub's home: sends its links away to their new keys. Sums add up, so changes may get there first.
    pub fn become_hub(&mut self, account: u64, witness: &mut impl Witness, out: &mut Vec<Message>) {
        let slot = self.derived.slots.get_or_make(&mut self.forest, account, None, witness);
        if self.forest.graph().at(slot).is(Vertex::HUB) {
            return;
        }
        self.forest.update(slot, witness, |it| it.set(Vertex::HUB, true));
        self.derived.slots.note_if_unused(&self.forest, slot);
        for (far, sum) in Vec::from_iter(self.forest.graph().ends(slot)) {
            let other = self.forest.graph().at(far);
            let row = Row { is_move: true, ..self.hubs.row(account, other.id, sum) };
            if let Some(to) = other.home().filter(|_| row.key != account) {
                out.push(Message::Apply(to, row));
                self.add([slot, far], -sum, true, witness);
            }
        }
    }

    /// Whether a repair would change anything, or tell anyone anything.
    pub fn needs_repair(&self) -> bool {
        self.forest.needs_repair() || self.derived.sharing.has_news()
    }

    /// Mends the forest for about `budget` vertices. If that finishes the repair, it sends what has changed for other
    /// workers, and returns true.
    pub fn repair(
        &mut self,
        mut budget: usize,
        witness: &mut impl Witness,
        (out, top): (&mut Vec<Message>, &mut Vec<ToTop>),
    ) -> bool {
        let has_finished = self.forest.repair(&mut budget, witness);
        if has_finished {
            let mut tell_home =
                |to, _, account, old, new| out.push(Message::Ghost { to, account, old, new });
            self.derived.sharing.publish(
                (&mut self.forest, &self.ghosts),
                witness,
                (&mut tell_home, top),
            );
        }
        has_finished
    }

    pub fn hear_from_middle(&mut self, middle: Home, news: &[FromTop], witness: &mut impl Witness) {
        self.verdicts.hear(news, (middle, self.saved.me), witness);
    }
}
