//! Answers about past epochs, worked out backwards from the present.
//!
//! The state holds only the latest of everything, often in the middle of an epoch. But whatever
//! changes first leaves its old value in a log. So a value as of epoch `E` is the first one logged
//! after `E`, or else the present one.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Epoch, Reads, Record};

use super::account::{Handle, Label};
use super::large_ring::Summary;
use super::log::Log;
use super::stage::Part;
use super::tables::Tables;

/// Some of one worker's members of a large ring.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SomeMembers {
    /// In ascending order.
    pub members: Vec<u64>,
    /// None is missing up to and including this id.
    pub complete_to: u64,
}

impl Tables<'_> {
    /// Notes that `epoch` has begun, and drops what has become too old.
    pub fn advance_history(&mut self, epoch: Epoch) {
        self.newest_epoch.insert((), epoch);
        for old in self.look_ups.expire() {
            self.old_labels.forget(old);
            self.old_summaries.forget(old);
            self.crossings.forget(old);
        }
        for old in self.feeds.expire() {
            self.renames.forget(old);
            self.names.forget(old);
            for part in [Part::Early, Part::Late] {
                self.moves.forget((old, part));
                self.arrivals.forget((old, part));
            }
        }
    }

    /// Whether `epoch` has begun here, and has not expired for those reads.
    pub fn remembers(&self, epoch: Epoch, reads: Reads) -> bool {
        let retention = match reads {
            Reads::LookUps => self.look_ups,
            Reads::Feeds => self.feeds,
        };
        epoch <= self.newest() && retention.keeps(epoch)
    }

    /// The ring that an account was in.
    pub fn label_at(&self, epoch: Epoch, id: u64) -> Label {
        let logged = self.after(&self.old_labels, epoch).find(|row| row.0 == id).map(|row| row.1);
        logged.unwrap_or_else(|| {
            let place = self.accounts.get(&id).map(|account| account.place).unwrap_or_default();
            place.label(id).expect("an account is logged before it leaves its ring")
        })
    }

    /// The name and size of a large ring, if it existed.
    pub fn summary_at(&self, epoch: Epoch, ring: Handle) -> Option<Summary> {
        let logged = self.after(&self.old_summaries, epoch).find(|row| row.0 == ring);
        logged.map(|row| row.1).or_else(|| Some(self.large_rings.get(&ring)?.summary))
    }

    /// The members, in ascending order, of the small or lone ring that was called `name`.
    pub fn small_ring_at(&self, epoch: Epoch, name: u64) -> Vec<u64> {
        let mut members =
            self.small_rings.get(&name).map_or_else(Vec::new, |ring| ring.members.to_vec());
        for &(_, id) in self.after(&self.crossings, epoch).filter(|row| row.0 == name) {
            match members.binary_search(&id) {
                Ok(position) => _ = members.remove(position),
                Err(position) => members.insert(position, id),
            }
        }
        if members.is_empty() { vec![name] } else { members }
    }

    /// About `wanted` of this worker's members of a large ring, from the id `first` upwards.
    pub fn share_at(&self, epoch: Epoch, ring: Handle, first: u64, wanted: usize) -> SomeMembers {
        let share = self.shares.get(&ring).into_iter();
        let present =
            share.flat_map(|share| share.members.starting_at(ring.0, self.member_pages, first));
        let present: Vec<u64> = present.map(|member| member.0).take(wanted.max(1)).collect();
        let complete_to = present.get(wanted.max(1) - 1).copied().unwrap_or(u64::MAX);

        let logged = self.after(&self.old_labels, epoch);
        let logged = logged.filter(|row| (first..=complete_to).contains(&row.0));
        let mut verdicts: Vec<(u64, bool)> =
            logged.map(|&(id, label)| (id, label == Label::Handle(ring))).collect();
        verdicts.extend(present.into_iter().map(|id| (id, true)));
        // The sort is stable, so each account keeps its earliest verdict.
        verdicts.sort_by_key(|verdict| verdict.0);
        verdicts.dedup_by_key(|verdict| verdict.0);
        let members =
            verdicts.into_iter().filter_map(|(id, member)| member.then_some(id)).collect();
        SomeMembers { members, complete_to }
    }

    /// The last epoch to have begun here.
    pub fn newest(&self) -> Epoch {
        self.newest_epoch.get(&()).copied().unwrap_or_default()
    }

    fn after<'a, T: Record>(
        &self,
        log: &'a Log<'_, T>,
        epoch: Epoch,
    ) -> impl Iterator<Item = &'a T> {
        (epoch.0 + 1..=self.newest().0).flat_map(|later| log.rows(Epoch(later)))
    }
}
