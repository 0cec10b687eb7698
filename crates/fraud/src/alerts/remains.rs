//! The smallest members of a flagged ring that has broken up, each with the ring that it is in now.
//!
//! They are enough to tell each of those rings the smallest [`LISTED`] members that it lacks.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::share::LISTED;

/// Each is an account and its new ring.
#[derive(Clone, Default)]
pub struct Remains(Vec<(u64, u64)>);

/// What makes some remains out of a sorted list of accounts.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Difference {
    /// The accounts that only one of the two has, in ascending order.
    toggled: Vec<u64>,
    /// The new ring of all accounts but the `others`.
    usual_ring: u64,
    others: Remains,
}

impl Difference {
    pub fn drift(&self) -> usize {
        self.toggled.len()
    }

    /// About how many numbers it holds.
    pub fn weight(&self) -> usize {
        4 + self.toggled.len() + 2 * self.others.0.len()
    }

    pub fn apply_to(&self, base: &[u64]) -> Remains {
        let mut others = self.others.0.iter().copied().peekable();
        let with_ring =
            |account| others.next_if(|it| it.0 == account).unwrap_or((account, self.usual_ring));
        let accounts = in_only_one(base, self.toggled.iter().copied());
        Remains(accounts.into_iter().map(with_ring).collect())
    }
}

/// All three lists are in ascending order.
fn in_only_one(some: &[u64], others: impl Iterator<Item = u64>) -> Vec<u64> {
    let (mut some, mut found) = (some.iter().copied().peekable(), Vec::new());
    for other in others {
        found.extend(std::iter::from_fn(|| some.next_if(|&it| it < other)));
        if some.next_if_eq(&other).is_none() {
            found.push(other);
        }
    }
    found.extend(some);
    found
}

impl Remains {
    pub fn add(&mut self, ring: u64, accounts: &[u64]) {
        self.0.extend(accounts.iter().map(|&account| (account, ring)));
    }

    pub fn absorb(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Sorted, and without those that no ring would list. At most twice [`LISTED`] are left.
    pub fn trimmed(mut self) -> Self {
        // Each holder's are in order already, which this sort makes use of.
        self.0.sort();
        if self.0.len() <= LISTED {
            return self;
        }
        let (mut kept, mut counts, mut most) = (Vec::new(), BTreeMap::<u64, usize>::new(), 0);
        for (account, ring) in self.0 {
            let count = counts.entry(ring).or_default();
            if kept.len() - most == LISTED {
                break;
            } else if *count < LISTED {
                *count += 1;
                most = most.max(*count);
                kept.push((account, ring));
            }
        }
        Self(kept)
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = u64> {
        self.0.iter().map(|it| it.0)
    }

    /// They must have been trimmed.
    pub fn difference_from(&self, base: &[u64]) -> Difference {
        // Boyer and Moore's vote finds the ring that has most of the accounts, if one has.
        let (usual_ring, _) = self.0.iter().fold((0, 0), |(ring, lead), it| match lead {
            0 => (it.1, 1),
            _ => (ring, if it.1 == ring { lead + 1 } else { lead - 1 }),
        });
        let others = Self(self.0.iter().copied().filter(|it| it.1 != usual_ring).collect());
        Difference { toggled: in_only_one(base, self.accounts()), usual_ring, others }
    }

    /// Appends the smallest that are not in `ring`.
    pub fn lacked_by(&self, ring: u64, accounts: &mut Vec<u64>) {
        accounts.reserve(self.0.len().min(LISTED));
        accounts.extend(self.0.iter().filter(|it| it.1 != ring).map(|it| it.0).take(LISTED));
    }
}

/// These give what deriving them would, several times faster. Remains are most of the bytes of alerts.
impl BorshSerialize for Remains {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let pairs =
            Vec::from_iter(self.0.iter().map(|it| [it.0.to_le_bytes(), it.1.to_le_bytes()]));
        (pairs.len() as u32).serialize(writer)?;
        writer.write_all(pairs.as_flattened().as_flattened())
    }
}

impl BorshDeserialize for Remains {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)? as usize;
        if count > 2 * LISTED {
            return Err(io::Error::other("these remains have not been trimmed"));
        }
        let mut pairs = vec![[[0; 8]; 2]; count];
        reader.read_exact(pairs.as_flattened_mut().as_flattened_mut())?;
        Ok(Self(
            pairs.iter().map(|it| (u64::from_le_bytes(it[0]), u64::from_le_bytes(it[1]))).collect(),
        ))
    }
}
