//! What one worker learns in an epoch about the rings whose ids hash to it.

use std::collections::BTreeMap;

use tidewater::{Epoch, WorkerId};

use super::message::{Fate, Message, ToHolder, ToKeeper};
use crate::alerts::{LISTED, Remains, Share, Store, keep_smallest};
use crate::dated::Dated;
use crate::tables::KindCounts;

#[derive(Default)]
pub struct Keeper {
    /// The last epoch's flagged rings that may have changed.
    old_rings: BTreeMap<u64, (Fate, Vec<WorkerId>)>,
    /// By old ring, some of its accounts that have stayed.
    stayed: BTreeMap<u64, Vec<u64>>,
    /// A ring, one of its several holders, and whether that one saw a change.
    holdings: Vec<(u64, WorkerId, bool)>,
    /// Those of them that are watched, and whether a flag has changed.
    watched: BTreeMap<u64, bool>,
    /// Each different share, with its number. The parts that a giant ring sheds have few between them.
    shares: BTreeMap<Share, u32>,
    /// A ring that has an alert, and the number of one of its shares.
    alerts: Vec<(u64, u32)>,
    remains: BTreeMap<u64, Remains>,
}

impl Keeper {
    pub fn handle(
        &mut self,
        (id, message): (u64, ToKeeper),
        flagged_rings: &Dated<u64, (u64, u64)>,
        out: &mut Vec<Message>,
    ) {
        match message {
            ToKeeper::Had(holder, fate) if flagged_rings.now().contains_key(&id) => {
                let (all, holders) = self.old_rings.entry(id).or_insert((fate, Vec::new()));
                *all = all.and(fate);
                holders.push(holder);
                out.push(Message::ToHolder(holder, id, ToHolder::WasFlagged));
            }
            ToKeeper::Had(..) => {}
            ToKeeper::Stayed(accounts) => self.stayed.entry(id).or_default().extend(accounts),
            ToKeeper::Has(holder, is_changed) => self.holdings.push((id, holder, is_changed)),
            ToKeeper::IsWatched(has_changed) => *self.watched.entry(id).or_default() |= has_changed,
            ToKeeper::Share(share) => {
                let next = self.shares.len() as u32;
                self.alerts.push((id, *self.shares.entry(*share).or_insert(next)));
            }
            ToKeeper::Remains(remains) => self.remains.entry(id).or_default().absorb(remains),
        }
    }

    /// Once every holder has spoken: asks them for what the alerts need.
    pub fn ask_holders(&mut self, out: &mut Vec<Message>) {
        let (mut holdings, watched) =
            (std::mem::take(&mut self.holdings), std::mem::take(&mut self.watched));
        holdings.retain(|it| watched.contains_key(&it.0));
        holdings.sort_unstable();
        for holders in holdings.chunk_by(|a, b| a.0 == b.0) {
            if watched[&holders[0].0] || holders.iter().any(|it| it.2) {
                out.extend(
                    holders.iter().map(|it| Message::ToHolder(it.1, it.0, ToHolder::SendShare)),
                );
            }
        }
        for (&id, (_, holders)) in self.old_rings.iter().filter(|it| it.1.0 == Fate::Scattered) {
            // Without a bound, each holder of a giant ring would read and send a whole list.
            let mut stayed = self.stayed.remove(&id).unwrap_or_default();
            keep_smallest(&mut stayed);
            let request =
                ToHolder::SendRemains(stayed.get(LISTED - 1).copied().unwrap_or(u64::MAX));
            out.extend(holders.iter().map(|&it| Message::ToHolder(it, id, request)));
        }
    }

    pub fn has_work(&self) -> bool {
        self.old_rings.values().any(|it| it.0 != Fate::Same)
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
        for (id, (fate, _)) in self.old_rings {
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
