//! What a look-up says of an account: its ring's counts, and whether it is muted.

use std::ops::{AddAssign, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tidewater::{AsOf, Scope};
use tidewater_rings::Ring;
use utoipa::ToSchema;

use crate::code::kind_of;
use crate::dated::Dated;
use crate::tables::{KindCounts, owner};

const STANDINGS: &str = "standings";

/// An account's ring, and why the account is muted, if it is.
pub type Standing = (Counts, Option<Muted>);

/// By ring, its size and flags, and its kinds if ids have any.
pub type CountTables = (Dated<u64, (u64, u64)>, Option<Dated<u64, KindCounts>>);

/// What a ring's keeper has of it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Stored {
    flagged: u64,
    kinds: Option<KindCounts>,
    is_muted: bool,
    is_ignored: bool,
}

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

/// Has a worker answer [`standings_of`]. Each question costs a node far more than reading a few tables does.
pub fn register(
    scope: &Scope,
    (flagged, kinds): CountTables,
    [muted, ignored]: [Dated<u64, ()>; 2],
) {
    scope.answer_by_key(STANDINGS, move |epoch, rings: Vec<u64>| {
        let flagged = flagged.values(epoch, &rings)?;
        let mut kinds = kinds.as_ref().map_or(Some(Vec::new()), |it| it.values(epoch, &rings))?;
        // A muted account is alone, and so names its ring.
        let (muted, ignored) = (muted.values(epoch, &rings)?, ignored.values(epoch, &rings)?);
        let stored = |at: usize| Stored {
            flagged: flagged[at].map_or(0, |(_, flagged)| flagged),
            kinds: kinds.get_mut(at).and_then(Option::take),
            is_muted: muted[at].is_some(),
            is_ignored: ignored[at].is_some(),
        };
        Some(Vec::from_iter((0..rings.len()).map(stored)))
    });
}

/// The standing of an account in each of these `rings`, in a cluster with so many `kinds`.
pub async fn standings_of<J: AsOf>(
    job: &J,
    rings: &[Ring],
    kinds: usize,
) -> Result<Vec<Standing>, J::Error> {
    let ids = Vec::from_iter(rings.iter().map(|it| it.id));
    let stored: Vec<Stored> = job.ask_by_key(STANDINGS, &ids, owner).await?;
    let standing = |(&ring, it): (&Ring, Stored)| {
        let mut counts = Counts { ring, ..Counts::of(&[ring.id], it.flagged, kinds) };
        if ring.size > 1 {
            counts.kinds = it.kinds.unwrap_or_default().0.to_vec();
            counts.kinds.resize(kinds, 0);
        }
        let why = if it.is_ignored { Muted::Ignored } else { Muted::OverLimit };
        (counts, it.is_muted.then_some(why))
    };
    Ok(rings.iter().zip(stored).map(standing).collect())
}
