//! One worker's links, read as of a complete epoch.
//!
//! Links are logged by slot. A slot has none when it is given to another account, so to subtract the later changes is
//! right whoever has had it since.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::Epoch;

use super::facts::Member;
use super::journal::Journal;
use super::keys::Keys;
use super::past::{Past, SCATTERED, STEP};
use super::sealed::{INDEXED_EPOCHS, Logs};
use super::table::unfold_sign;
use crate::ids::Slot;
use crate::map::Map;

/// `(account, far account, sum)`.
pub type End = (u64, u64, i64);

/// The place of a slot among those that were asked for, the far slot, and the sum.
pub type SlotEnd = (u32, Slot, i64);

/// Where a read of ends goes on: the place of a slot among those that were asked for, and a far slot.
pub type Cursor = (u32, Slot);

/// A moment: an epoch, and how many changes to links it had logged.
type Mark = (Epoch, usize);

/// The present moment, for a read as of `epoch`.
fn mark(epoch: Epoch, open: Option<&Journal>) -> Mark {
    open.map_or((epoch, 0), |it| (it.epoch, it.links.len()))
}

/// Which link ends a read is about.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum EndFilter {
    /// Those whose sum is above zero.
    Live,
    /// The live ones that lead to a larger account, which is one for each link.
    Upward,
    /// The live ones, and those with this sum.
    AndWithSum(i64),
}

impl EndFilter {
    pub(super) fn takes(self, &(from, to, sum): &End) -> bool {
        self.may_take(sum) && (from < to || !matches!(self, Self::Upward))
    }

    /// Whether it takes some ends with that sum.
    pub(super) fn may_take(self, sum: i64) -> bool {
        sum > 0 || matches!(self, Self::AndWithSum(other) if sum == other)
    }
}

impl Past<'_> {
    /// How many links were live here.
    pub fn live_links(&mut self) -> Option<u64> {
        let (shard, open) = self.present()?;
        let lately = open.map_or(shard.live_links(), |it| it.live_links);
        Some(self.later.iter().find_map(|it| Some(it.logs.as_ref()?.live_links)).unwrap_or(lately))
    }

    /// Shows `each` all ends that some slots had with a sum other than zero, a bounded number at a time.
    pub fn slot_ends(
        &mut self,
        slots: &Keys,
        mut each: impl FnMut(&mut Self, Vec<SlotEnd>) -> Option<()>,
    ) -> Option<()> {
        let mut next = Some(Cursor::default());
        while let Some(first) = next {
            let ends;
            (ends, next) = self.some_slot_ends(slots, first)?;
            each(self, ends)?;
        }
        Some(())
    }

    /// The next few of those, in no order, and where the rest begin unless there are none.
    pub fn some_slot_ends(
        &mut self,
        slots: &Keys,
        first: Cursor,
    ) -> Option<(Vec<SlotEnd>, Option<Cursor>)> {
        let (most, all) = (self.most_ends(), (slots.len() as u32, 0));
        // The present is copied in steps. Each has the place after its last, and its moment.
        let (mut ends, mut steps, mut end) = (Vec::new(), Vec::<(u32, Mark)>::new(), first);
        while end < all && ends.len() < most {
            let epoch = self.epoch;
            let ((shard, open), mut work) = (self.present()?, 0);
            let (graph, mark) = (shard.forest.graph(), mark(epoch, open));
            while end < all && ends.len() < most && work < STEP.get() {
                let (place, slot) = (end.0, slots.at(end.0 as usize));
                (place + 8 < all.0).then(|| graph.prefetch_list(slots.at(place as usize + 8), 0));
                let before = ends.len();
                let next =
                    graph.some_ends(slot, (end.1, most), |it, sum| ends.push((place, it, sum)));
                end = next.map_or((place + 1, 0), |far| (place, far));
                work += SCATTERED * (1 + ends.len() - before);
            }
            steps.push((end.0 + u32::from(end.1 > 0), mark));
            self.spend(work);
        }
        let Some(&(_, last)) = steps.last() else { return Some((ends, None)) };
        let (mut deltas, mut is_changed) = (Map::<_, i64>::default(), vec![false; slots.len()]);
        self.link_changes(slots, last, |moment, (place, far, delta)| {
            if (first..end).contains(&(place, far))
                && moment < steps[steps.partition_point(|it| it.0 <= place)].1
            {
                *deltas.entry((place, far)).or_default() += delta;
                is_changed[place as usize] = true;
                // Any number of links may have gone since.
                if deltas.len() > most + most / 2 {
                    end = *Vec::from_iter(deltas.keys().copied()).select_nth_unstable(most).1;
                    deltas.retain(|&it, _| it < end);
                }
            }
        })?;
        self.spend(ends.len());
        for (place, far, sum) in ends.iter_mut().filter(|it| is_changed[it.0 as usize]) {
            *sum -= deltas.remove(&(*place, *far)).unwrap_or(0);
        }
        ends.extend(deltas.into_iter().map(|((place, far), delta)| (place, far, -delta)));
        ends.retain(|it| it.2 != 0 && (it.0, it.1) < end);
        Some((ends, (end < all).then_some(end)))
    }

    /// For each place in a page that `is_wanted`: how many ends it had that the filter may take, and how many live ones. It reads only the
    /// lists of those whose links have changed since, or that have a sum below zero.
    pub fn degrees(
        &mut self,
        page: Range<Slot>,
        filter: EndFilter,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Option<Vec<(u32, u32)>> {
        let (epoch, wants_debts) = (self.epoch, matches!(filter, EndFilter::AndWithSum(_)));
        let (shard, open) = self.present()?;
        let vertices = &shard.forest.graph().vertices()[page.start as usize..page.end as usize];
        let (mut degrees, mut doubted): (Vec<_>, Vec<_>) = vertices
            .iter()
            .map(|it| ((it.degree(), it.degree()), wants_debts && it.owes()))
            .unzip();
        let mark = mark(epoch, open);
        self.spend(page.len());
        self.link_changes(&Keys::All(page.clone()), mark, |_, it| doubted[it.0 as usize] = true)?;
        let doubted = page.clone().zip(doubted).enumerate().filter(|it| it.1.1 && is_wanted(it.0));
        let slots = Keys::some(doubted.map(|it| it.1.0));
        slots.iter().for_each(|it| degrees[(it - page.start) as usize] = (0, 0));
        self.slot_ends(&slots, |_, ends| {
            for (place, _, sum) in ends {
                let (taken, live) = &mut degrees[(slots.at(place as usize) - page.start) as usize];
                (*taken, *live) =
                    (*taken + u32::from(filter.may_take(sum)), *live + u32::from(sum > 0));
            }
            Some(())
        })?;
        Some(degrees)
    }

    /// The slots of those `accounts` that had one here, and what each held.
    pub fn slots_of(&mut self, accounts: &[u64]) -> Option<(Keys, Vec<Member>)> {
        let mut found = Vec::from_iter(self.find(accounts)?.into_iter().flatten());
        self.spend(SCATTERED * found.len());
        found.sort_unstable_by_key(|it| it.0);
        found.dedup_by_key(|it| it.0);
        Some((Keys::some(found.iter().map(|it| it.0)), found.iter().map(|it| it.1).collect()))
    }

    /// Names the accounts at both ends. `members` are those of the slots that were asked for.
    pub fn with_accounts(
        &mut self,
        members: &[Member],
        mut ends: Vec<SlotEnd>,
    ) -> Option<Vec<End>> {
        self.spend(SCATTERED * ends.len());
        ends.sort_unstable_by_key(|it| it.1);
        let far_members = self.members(&Keys::some(ends.iter().map(|it| it.1)))?;
        self.spend(SCATTERED * ends.len());
        let mut named = Vec::with_capacity(ends.len());
        for (ends, far) in ends.chunk_by(|a, b| a.1 == b.1).zip(far_members) {
            named.extend(ends.iter().map(|it| (members[it.0 as usize].id, far.id, it.2)));
        }
        Some(named)
    }

    /// Tells of each change to an end of these `slots` after the epoch and before `end`, in no order, with its moment.
    fn link_changes(
        &mut self,
        slots: &Keys,
        end: Mark,
        mut each: impl FnMut(Mark, SlotEnd),
    ) -> Option<()> {
        let span = slots.at(0)..=slots.at(slots.len() - 1);
        let find =
            |slot| span.contains(&slot).then(|| slots.find(slot)).flatten().map(|it| it as u32);
        // The last epoch may be sealed while it is read, and keeps its order then.
        let mut read = 0;
        while read < end.1
            && let Some(open) = self.present()?.1.filter(|it| it.epoch == end.0)
        {
            let rows = read..end.1.min(read + STEP.get());
            for (row, link) in rows.clone().zip(&open.links[rows.clone()]) {
                for (near, far) in [(link.ends[0], link.ends[1]), (link.ends[1], link.ends[0])] {
                    find(near).inspect(|&place| each((end.0, row), (place, far, link.delta())));
                }
            }
            read = rows.end;
            self.spend(rows.len());
        }
        self.spend(self.later.iter().filter_map(|it| Some(it.logs.as_ref()?.links.len())).sum());
        for later in self.later.iter().filter(|it| it.epoch <= end.0) {
            let Some(logs @ Logs { links, .. }) = later.logs.as_deref() else { continue };
            let rows = if later.epoch == end.0 { read..end.1 } else { 0..links.len() };
            logs.ends_of(
                slots,
                later.epoch.0 + INDEXED_EPOCHS.get() > end.0.0,
                |place, row, column| {
                    if rows.contains(&row) {
                        let (far, delta) = (links.get(row, 1 - column), links.get(row, 2));
                        each((later.epoch, row), (place as u32, far as Slot, unfold_sign(delta)));
                    }
                },
            );
        }
        Some(())
    }
}
