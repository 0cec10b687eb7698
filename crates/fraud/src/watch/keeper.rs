//! What one worker learns in an epoch about the rings whose ids hash to it.

use std::collections::BTreeMap;

use tidewater::{Epoch, WorkerId};
use tidewater_rings::{Present, Ring};

use super::message::{Fate, List, Message, Rest, ToHolder, ToKeeper};
use crate::alerts::{LISTED, Remains, Share, Store, keep_smallest};
use crate::dated::Dated;
use crate::tables::KindCounts;

#[derive(Default)]
pub struct Keeper {
    /// The last epoch's flagged rings that may have changed.
    old_rings: BTreeMap<u64, OldRing>,
    /// By old ring, some of its accounts that have stayed.
    stayed: BTreeMap<u64, Vec<u64>>,
    /// A ring, one of its several holders, how many accounts that one has in parts, and whether it saw a change.
    holdings: Vec<(u64, WorkerId, u64, bool)>,
    /// The rings that are watched and not all in one worker's parts, each with its size and whether a flag has changed.
    watched: BTreeMap<u64, (u64, bool)>,
    /// What it has yet to ask. One row can give every ring an alert, so these go a step at a time.
    for_holders: Vec<(WorkerId, u64, ToHolder)>,
    for_rests: Vec<Rest>,
    /// Each different share, with its number. The parts that a giant ring sheds have few between them.
    shares: BTreeMap<Share, u32>,
    /// A ring that has an alert, and the number of one of its shares.
    alerts: Vec<(u64, u32)>,
    remains: BTreeMap<u64, Remains>,
}

struct OldRing {
    size: u64,
    /// What has become of those of its accounts that are in parts, how many they are, and who has them.
    fate: Fate,
    in_parts: u64,
    holders: Vec<WorkerId>,
}

impl Keeper {
    pub fn handle(
        &mut self,
        (id, message): (u64, ToKeeper),
        flagged_rings: &Dated<u64, (u64, u64)>,
        out: &mut Vec<Message>,
    ) {
        match message {
            ToKeeper::Had(holder, accounts, fate) => {
                let Some(&(size, _)) = flagged_rings.now().get(&id) else { return };
                let new = OldRing { size, fate, in_parts: 0, holders: Vec::new() };
                let old = self.old_rings.entry(id).or_insert(new);
                (old.fate, old.in_parts) = (old.fate.and(fate), old.in_parts + accounts);
                old.holders.push(holder);
                out.push(Message::ToHolder(holder, id, ToHolder::WasFlagged));
            }
            ToKeeper::Stayed(accounts) => self.stayed.entry(id).or_default().extend(accounts),
            ToKeeper::Has(holder, accounts, is_changed) => {
                self.holdings.push((id, holder, accounts, is_changed))
            }
            ToKeeper::IsWatched(size, has_changed) => {
                self.watched.entry(id).or_insert((size, false)).1 |= has_changed
            }
            ToKeeper::Share(share) => self.add_share(id, *share),
            ToKeeper::Remains(remains) => self.remains.entry(id).or_default().absorb(remains),
        }
    }

    fn add_share(&mut self, id: u64, share: Share) {
        let next = self.shares.len() as u32;
        self.alerts.push((id, *self.shares.entry(share).or_insert(next)));
    }

    /// Once every holder has spoken: decides what the alerts need of them.
    pub fn ask_holders(&mut self, flagged_rings: &Dated<u64, (u64, u64)>) {
        let (mut holdings, mut watched) =
            (std::mem::take(&mut self.holdings), std::mem::take(&mut self.watched));
        for (&id, old) in self.old_rings.iter_mut().filter(|it| it.1.fate != Fate::Same) {
            if old.in_parts < old.size {
                // The others are the rest of a ring that has taken in as many as have left.
                old.fate = Fate::Scattered;
                watched.entry(id).or_insert((old.size, false));
            }
            if old.fate == Fate::Scattered {
                // Without a bound, each holder of a giant ring would read and send a whole list.
                let mut stayed = self.stayed.remove(&id).unwrap_or_default();
                keep_smallest(&mut stayed);
                let request =
                    ToHolder::SendRemains(stayed.get(LISTED - 1).copied().unwrap_or(u64::MAX));
                self.for_holders.extend(old.holders.iter().map(|&it| (it, id, request)));
            }
        }
        holdings.retain(|it| watched.contains_key(&it.0));
        holdings.sort_unstable();
        let mut by_ring = holdings.chunk_by(|a, b| a.0 == b.0).peekable();
        for (id, (size, has_changed_flag)) in watched {
            let holders = by_ring.next_if(|it| it[0].0 == id).unwrap_or_default();
            if has_changed_flag || holders.iter().any(|it| it.3) {
                self.for_holders.extend(holders.iter().map(|it| (it.1, id, ToHolder::SendShare)));
                let rest = size - holders.iter().map(|it| it.2).sum::<u64>();
                if rest > 0 {
                    let was_flagged = flagged_rings.now().contains_key(&id);
                    self.ask_rest(Ring { id, size }, rest, was_flagged);
                }
            }
        }
    }

    fn ask_rest(&mut self, ring: Ring, accounts: u64, was_flagged: bool) {
        let list = match self.old_rings.get(&ring.id) {
            Some(old) if old.fate == Fate::Scattered => List::Remains,
            _ if was_flagged => List::None,
            _ => List::Joined,
        };
        if was_flagged {
            let mut share = Share::new(ring.size, Vec::new(), false);
            share.add_from(ring, accounts);
            self.add_share(ring.id, share);
        }
        self.for_rests.push(Rest { ring, list });
    }

    /// Sends one more of its questions, if there is one.
    pub fn ask_next(&mut self, graph: &Present, out: &mut Vec<Message>) -> Option<()> {
        out.push(match self.for_holders.pop() {
            Some((holder, id, request)) => Message::ToHolder(holder, id, request),
            None => self.for_rests.pop().map(|it| Message::Rest(graph.trail_of(it.ring), it))?,
        });
        Some(())
    }

    pub fn has_work(&self) -> bool {
        self.old_rings.values().any(|it| it.fate != Fate::Same)
            || !self.watched.is_empty()
            || !self.alerts.is_empty()
    }

    /// Once every share has come: counts the flags anew, and stores the alerts.
    pub fn finish(
        mut self,
        epoch: Epoch,
        flagged_rings: &Dated<u64, (u64, u64)>,
        kinds_of: impl Fn(u64) -> KindCounts,
        store: &Store,
    ) {
        let mut shares = Vec::from_iter(self.shares);
        shares.sort_unstable_by_key(|it| it.1);
        let share = |it: &(u64, u32)| &shares[it.1 as usize].0;
        self.alerts.sort_unstable();
        let by_ring = || self.alerts.chunk_by(|a, b| a.0 == b.0);

        let mut counts = flagged_rings.write(epoch);
        for (id, OldRing { fate, .. }) in self.old_rings {
            if fate != Fate::Same && self.alerts.binary_search_by_key(&id, |it| it.0).is_err() {
                counts.set(id, None);
            }
        }
        for parts in by_ring() {
            let flagged = parts.iter().map(|it| share(it).flagged).sum();
            counts.set(parts[0].0, (flagged > 0).then_some((share(&parts[0]).size, flagged)));
        }
        drop(counts);
        let alerts = by_ring().map(|parts| {
            let (id, mut all) = (parts[0].0, share(&parts[0]).clone());
            parts[1..].iter().for_each(|it| all.add(share(it).clone()));
            (id, all.finish(kinds_of(id).0[..].into()))
        });
        store.add(epoch, alerts, self.remains.into_iter().map(|(id, it)| (id, it.trimmed())));
    }
}
