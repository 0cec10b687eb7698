//! What a look-up says of an account: its ring's counts, and whether it is muted.

use std::ops::{AddAssign, SubAssign};

use serde::Serialize;
use tidewater::AsOf;
use tidewater_rings::Ring;
use utoipa::ToSchema;

use crate::code::kind_of;
use crate::tables::{IGNORED_ACCOUNTS, MUTED};

/// Why an account's links connect nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Muted {
    /// It is ignored, however many links it has.
    Ignored,
    /// It has more links than its limit.
    OverLimit,
}

/// A ring, or a part of one, with its members counted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts {
    /// Its smallest member and its size.
    pub ring: Ring,
    /// How many members are flagged.
    pub flagged: u64,
    /// By the place of each of the cluster's kinds, how many members are of it.
    pub kinds: Vec<u32>,
}

impl Counts {
    /// Those of some `members`, of which there must be one, in a cluster with so many `kinds`.
    pub(crate) fn of(members: &[u64], flagged: u64, kinds: usize) -> Self {
        let id = *members.iter().min().expect("a ring has a member");
        let of_kind = |kind| members.iter().filter(|&&it| kind_of(it) == kind).count() as u32;
        let ring = Ring { id, size: members.len() as u64 };
        Self { ring, flagged, kinds: (0..kinds).map(of_kind).collect() }
    }
}

impl AddAssign<&Self> for Counts {
    fn add_assign(&mut self, other: &Self) {
        self.ring.id = self.ring.id.min(other.ring.id);
        self.ring.size += other.ring.size;
        self.flagged += other.flagged;
        self.kinds.iter_mut().zip(&other.kinds).for_each(|(it, more)| *it += more);
    }
}

/// It keeps its name, even if the part had that member.
impl SubAssign<&Self> for Counts {
    fn sub_assign(&mut self, part: &Self) {
        self.ring.size -= part.ring.size;
        self.flagged -= part.flagged;
        self.kinds.iter_mut().zip(&part.kinds).for_each(|(it, fewer)| *it -= fewer);
    }
}

/// For the account of each of these `rings`, why it is muted, if it is.
pub async fn muted_in<J: AsOf>(job: &J, rings: &[Ring]) -> Result<Vec<Option<Muted>>, J::Error> {
    // A muted account is alone, and so names its ring.
    let ids = |places: &[usize]| Vec::from_iter(places.iter().map(|&it| rings[it].id));
    let mut places = Vec::from_iter((0..rings.len()).filter(|&it| rings[it].size == 1));
    let mut found = MUTED.get(job, &ids(&places)).await?.into_iter();
    places.retain(|_| found.next().flatten().is_some());
    let mut muted = vec![None; rings.len()];
    for (&place, ignored) in places.iter().zip(IGNORED_ACCOUNTS.get(job, &ids(&places)).await?) {
        muted[place] = Some(ignored.map_or(Muted::OverLimit, |()| Muted::Ignored));
    }
    Ok(muted)
}
