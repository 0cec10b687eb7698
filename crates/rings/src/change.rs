//! What goes into the job, and how what comes out is summed up.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Fields, Invalid, Row};

/// The name of the input of [`Change`]s.
pub const LINKS: &str = "links";

/// A link added or removed. Links have no direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// One end.
    pub from: u64,
    /// The other end.
    pub to: u64,
    /// 1 or -1.
    pub delta: i8,
}

impl Row for Change {
    const COLUMNS: &[&str] = &["from", "to", "delta"];

    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        Ok(Self { from: row.u64()?, to: row.u64()?, delta: Self::read_delta(row)? })
    }
}

impl Change {
    /// Takes a row's next field as a delta.
    #[inline]
    pub fn read_delta(row: &mut impl Fields) -> Result<i8, Invalid> {
        match row.i64()? {
            delta @ (1 | -1) => Ok(delta as i8),
            other => Err(Invalid::new(format!("must be 1 or -1, not {other}"))),
        }
    }
}

/// SplitMix64's step, from which the digest is made.
#[inline]
pub fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}
