//! What a row can do to a job's memory, as far as the row alone tells. Any node can know that, even one without workers.

use std::ops::BitOrAssign;

/// Each field says that a row may do so, or some row of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Impact {
    /// It adds to the state. A batch that does not is taken even while memory is too full for others.
    pub adds: bool,
    /// What it adds builds up the job's [standing](crate::Reserve::standing) reserve.
    pub lapses: bool,
    /// It can need far more memory than its size suggests, so the job must price it by the state.
    pub reworks: bool,
}

impl Impact {
    /// That of a row which only takes from the state, and of an empty batch.
    pub const FREES: Self = Self { adds: false, lapses: false, reworks: false };
    /// That of an ordinary row.
    pub const ADDS: Self = Self { adds: true, ..Self::FREES };
    /// That of a row whose state goes again by itself.
    pub const LAPSES: Self = Self { lapses: true, ..Self::ADDS };
}

impl BitOrAssign for Impact {
    fn bitor_assign(&mut self, other: Self) {
        self.adds |= other.adds;
        self.lapses |= other.lapses;
        self.reworks |= other.reworks;
    }
}
