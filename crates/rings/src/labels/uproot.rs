//! Gathers a whole large ring into one piece: when it meets a heavier one, when a loss in it is
//! taking too long, or when it has become small.
//!
//! A flood would merge rings too, but it has to wait for the close, and then takes two more waits
//! and a hop for each level of the ring.
//!
//! The ring's home knows which workers have members, and they know
//! which accounts, so the whole ring is lost in three hops, however deep it is.

use super::account::{Handle, Origin, Piece, Place, Weight};
use super::message::{Message, Standing};
use super::moves::Share;
use super::worker::Worker;

/// About how many accounts can be solved in the time of one hop.
const WORTH_A_HOP: u64 = 512;

/// A large ring, as seen from one of its accounts.
#[derive(Clone, Copy)]
pub struct Side {
    pub ring: Handle,
    pub weight: Weight,
    pub rank: u32,
}

impl Worker<'_> {
    /// Two large rings seem to touch: over the link `bridge`, or else through a piece, whose solver
    /// will find any bridges that are left. Returns the heavier.
    pub(super) fn merge(&mut self, one: Side, other: Side, bridge: Option<(u64, u64)>) -> Side {
        let mut sides = [one, other];
        sides.sort_by_key(|side| side.ring.priority(side.weight));
        let [lighter, heavier] = sides;
        // A very deep ring is mostly chains, of which a piece holds more.
        let piece = self.limits.piece as u64;
        let most = if lighter.rank > self.limits.deep { piece * 4 } else { piece / 3 };
        self.send(Message::Uproot { ring: lighter.ring, most, bridge });
        heavier
    }

    /// A loss in `ring` is `overdue` by so many hops. It would end at once if the ring were dissolved.
    pub(super) fn consider_uprooting(&mut self, ring: Handle, overdue: u8) {
        let most = (WORTH_A_HOP * u64::from(overdue).pow(2)).min(self.limits.piece as u64 / 32);
        let is_light = |share: &Share| share.weight <= Weight::of(most);
        if overdue > 0 && self.tables.shares.get(&ring).is_some_and(is_light) {
            self.send(Message::Uproot { ring, most, bridge: None });
        }
    }

    /// At a ring's home: has it dissolved, unless it has more than `most` members.
    pub(super) fn uproot(&mut self, handle: Handle, most: u64, bridge: Option<(u64, u64)>) {
        let ring = self.tables.large_rings.get(&handle).expect("a ring with members has a home");
        if ring.summary.size <= most && self.work.uprooted.insert(handle) {
            let origin = Origin::Group(Weight::of(ring.summary.size));
            let piece = Piece { origin, id: ring.anchor };
            for worker in ring.workers() {
                self.send(Message::Dissolve { worker, ring: handle, piece });
            }
        } else if let Some((to, from)) = bridge.filter(|_| !self.work.uprooted.contains(&handle)) {
            self.send(Message::Bridge { to, from });
        }
    }

    /// Loses this worker's members of a ring, all into one piece.
    pub(super) fn dissolve(&mut self, ring: Handle, piece: Piece) {
        let share = self.tables.shares.get(&ring).expect("a home knows where its shares are");
        let members = share.members.starting_at(ring.0, self.tables.member_pages, 0);
        for id in members.map(|member| member.0).collect::<Vec<_>>() {
            if matches!(self.place(id), Place::Held(_)) {
                self.lose(id, Some(Standing::Dissolved { piece, ring }));
            }
        }
    }
}
