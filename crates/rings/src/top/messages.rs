//! What the top hears and says.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::varint;

use crate::forest::Totals;
use crate::ids::Label;
use crate::look_up::Ring;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToTop {
    /// These replace the label's last. With a giant's accounts it stays at the top, even with no edge.
    Totals { label: Label, totals: Totals },
    /// Two labels are in one ring while these add up to more than zero.
    Edge { a: Label, b: Label, delta: i8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Ring(#[borsh(serialize_with = "write_ring", deserialize_with = "read_ring")] Ring),
    /// The ring of this alias.
    Giant(#[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")] u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Giant {
    pub alias: u32,
    pub ring: Ring,
    /// The ring of the last epoch that it continues. In an epoch with no such message, a giant continues itself.
    pub continues: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromTop {
    /// It holds until the next for that label, and may be the same as the last.
    Verdict {
        label: Label,
        verdict: Verdict,
    },
    Giant(Giant),
    /// None of the worker's labels in use has this alias any more.
    Forget {
        alias: u32,
    },
}

impl FromTop {
    /// The label, if this is a verdict.
    #[inline]
    pub fn label(&self) -> Option<Label> {
        if let Self::Verdict { label, .. } = *self { Some(label) } else { None }
    }
}

/// A ring in a verdict is small.
#[inline]
fn write_ring(ring: &Ring, writer: &mut impl io::Write) -> io::Result<()> {
    ring.id.serialize(writer).and_then(|()| varint::write(&ring.size, writer))
}

#[inline]
fn read_ring(reader: &mut impl io::Read) -> io::Result<Ring> {
    Ok(Ring { id: u64::deserialize_reader(reader)?, size: varint::read(reader)? })
}
