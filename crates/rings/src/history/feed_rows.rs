//! One worker's share of an epoch's feed, as it is kept.

use borsh::{BorshDeserialize, BorshSerialize};

use super::table::{Coded, HasTables, Table};
use crate::ids::Slot;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FeedRows {
    /// Other workers may have the same.
    pub renames: Vec<(u64, u64)>,
    /// Each account, with 0 if its ring is named for it, and otherwise with its ring's place in `rings`, from 1.
    pub listed: Table<2>,
    pub rings: Table<1>,
    /// The trees whose accounts all move and are not listed, in ascending order, each with its ring.
    pub unlisted: Vec<(u32, u64)>,
    /// From this slot on, each account that its ring is not named for moves too.
    pub loaded: Option<Slot>,
}

impl HasTables for FeedRows {
    fn coded(&self) -> impl BorshSerialize {
        let Self { renames, listed, rings, unlisted, loaded } = self;
        (renames, Coded(listed), Coded(rings), unlisted, loaded)
    }
}
