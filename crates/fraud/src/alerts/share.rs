//! An alert while it is added up from its holders' shares, and as it is then stored.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::varint;
use tidewater_rings::Ring;

/// Each list in an alert keeps so many of its smallest.
pub const LISTED: usize = 1000;

/// From this format on, an alert names the flags that were cleared, and a cut list keeps those that are new.
/// An earlier epoch may have been announced by a release that did neither, and its alerts are final.
pub const FLAG_NEWS_SINCE_FORMAT: u32 = 17;

/// The size of the ring in which an account was flagged in the last epoch, or 0 if it was not, and that
/// account. So the smallest are those that are news to a giant ring.
type Flagged = (u64, u64);

/// What some of a ring's accounts contribute to its alert.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// That of the whole ring.
    pub size: u64,
    pub flagged: u64,
    flagged_members: Vec<Flagged>,
    has_changed_flag: bool,
    /// By flagged ring of the last epoch: its size, and how many of these accounts were in it. A ring may
    /// be listed more than once. Every account can have an alert of its own, and a map would take ten times the room.
    was: Vec<(u64, (u64, u64))>,
    pub joined: Vec<u64>,
    cleared: Vec<u64>,
}

/// All of an alert but its ring's id and the accounts that left. Many alerts of one epoch have the same.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Body {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub size: u64,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub flagged: u64,
    /// Empty for a single account, and if ids have no kinds.
    pub kinds: Box<[u32]>,
    pub flagged_members: Vec<u64>,
    pub was: Vec<u64>,
    pub joined: Vec<u64>,
    /// The earlier flagged rings of which it has only a part, each with its size.
    pub broken: Vec<(u64, u64)>,
    pub notes: Notes,
    /// A reader with a lower `max_size` is not told.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub least_max_size: u64,
}

/// It is stored as a byte with a bit for each field, and then the list unless that is empty. Without a list,
/// that is the `bool` which format 16 has here.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notes {
    pub truncated: bool,
    pub cleared: Vec<u64>,
}

impl BorshSerialize for Notes {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        match self.cleared.is_empty() {
            true => self.truncated.serialize(to),
            false => (2 | u8::from(self.truncated), &self.cleared).serialize(to),
        }
    }
}

impl BorshDeserialize for Notes {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let bits = u8::deserialize_reader(from)?;
        let cleared = if bits & 2 == 0 { Vec::new() } else { Vec::deserialize_reader(from)? };
        Ok(Self { truncated: bits & 1 == 1, cleared })
    }
}

/// Sorts the list, and cuts it to [`LISTED`].
pub fn keep_smallest<T: Ord>(ids: &mut Vec<T>) {
    if ids.len() > LISTED {
        ids.select_nth_unstable(LISTED);
        ids.truncate(LISTED);
    }
    ids.sort_unstable();
}

impl Share {
    pub fn new(size: u64, mut flagged_members: Vec<Flagged>, has_changed_flag: bool) -> Self {
        let flagged = flagged_members.len() as u64;
        keep_smallest(&mut flagged_members);
        Self { size, flagged, flagged_members, has_changed_flag, ..Self::default() }
    }

    /// Notes whose flags were cleared. It keeps one too many, which shows that the list is cut.
    pub fn with_cleared(self, mut cleared: Vec<u64>) -> Self {
        cleared.sort_unstable();
        cleared.truncate(LISTED + 1);
        Self { cleared, ..self }
    }

    /// Notes that so many `accounts` were in an `old` ring that had a flagged member.
    pub fn add_from(&mut self, old: Ring, accounts: u64) {
        if let Some((_, (_, so_far))) = self.was.last_mut().filter(|it| it.0 == old.id) {
            return *so_far += accounts;
        }
        if self.was.len() == self.was.capacity() {
            self.combine_old_rings();
            self.was.reserve_exact(self.was.len() + 1);
        }
        self.was.push((old.id, (old.size, accounts)));
    }

    /// Leaves each old ring once, in ascending order.
    fn combine_old_rings(&mut self) {
        self.was.sort_unstable();
        self.was.dedup_by(|(id, (_, accounts)), (kept_id, (_, all))| {
            *all += if id == kept_id { *accounts } else { 0 };
            id == kept_id
        });
    }

    pub fn add(&mut self, other: Self) {
        (self.size, self.flagged) = (other.size, self.flagged + other.flagged);
        self.has_changed_flag |= other.has_changed_flag;
        self.flagged_members.extend(other.flagged_members);
        self.joined.extend(other.joined);
        self.cleared.extend(other.cleared);
        for (id, (size, accounts)) in other.was {
            self.add_from(Ring { id, size }, accounts);
        }
    }

    /// Call it once every holder's share has been added.
    pub fn finish(mut self, kinds: Box<[u32]>) -> Body {
        self.combine_old_rings();
        let Self {
            size,
            flagged,
            mut flagged_members,
            has_changed_flag,
            was,
            mut joined,
            mut cleared,
        } = self;
        let all_cleared = cleared.len() as u64;
        keep_smallest(&mut flagged_members);
        let mut flagged_members = Vec::from_iter(flagged_members.iter().map(|it| it.1));
        [&mut flagged_members, &mut joined, &mut cleared].into_iter().for_each(keep_smallest);
        let sizes = || was.iter().map(|(_, (size, _))| *size);
        let stayed: u64 = was.iter().map(|(_, (_, accounts))| accounts).sum();
        let left = sizes().sum::<u64>() - stayed;
        let lengths = [flagged, was.len() as u64, size - stayed, left, all_cleared];
        let truncated = lengths.iter().any(|&length| length > LISTED as u64);
        let least_max_size = match sizes().min().filter(|_| !has_changed_flag) {
            Some(smallest) if flagged > 0 => smallest.min(size),
            smallest => smallest.unwrap_or(0),
        };
        let broken = was.iter().filter(|(_, (size, accounts))| accounts < size);
        Body {
            size,
            flagged,
            kinds,
            flagged_members,
            joined,
            broken: broken.map(|&(id, (size, _))| (id, size)).collect(),
            was: was.iter().map(|it| it.0).take(LISTED).collect(),
            notes: Notes { truncated, cleared },
            least_max_size,
        }
    }
}

impl Body {
    /// The accounts and rings that it names.
    pub fn ids(&self) -> impl Iterator<Item = u64> {
        [&self.flagged_members, &self.was, &self.joined, &self.notes.cleared]
            .into_iter()
            .flatten()
            .copied()
    }

    /// About how many numbers it holds.
    pub fn weight(&self) -> usize {
        16 + self.ids().count() + 2 * self.broken.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_takes_room_for_its_old_rings_and_not_for_its_segments() {
        let mut share = Share::new(3000, Vec::new(), false);
        share.add_from(Ring { id: 2, size: 1001 }, 1);
        assert_eq!(share.was.capacity(), 1);
        for id in (0..2999).map(|it| it % 3) {
            share.add_from(Ring { id, size: 1000 + id / 2 }, 1);
        }
        assert!(share.was.capacity() < 10);
        let body = share.finish(Box::default());
        assert_eq!((body.was, body.broken), (vec![0, 1, 2], vec![(2, 1001)]));
    }
}
