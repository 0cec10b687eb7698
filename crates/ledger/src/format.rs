//! The number of the format in which a cluster stores its data, and how a snapshot says it.
//!
//! A build reads every format since [`OLDEST_FORMAT`]. A cluster stays in the format that it has until a
//! command in its log raises it, and until then it stores nothing that the earlier build cannot read.
//! `docs/formats.md` has the rules for changing what is stored.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// The format of all that this build stores: files, commands, snapshots, batches and checkpoints.
pub const FORMAT: u32 = 16;

/// The earliest format that this build opens. A log that does not name its format is in this one.
pub const OLDEST_FORMAT: u32 = 15;

/// Opens a snapshot that names its format. One of format 15 opens with a log index, which is never this.
const NAMED: [u8; 8] = [0xff; 8];

/// Begins a snapshot. It is always written in this build's format, whichever the state was read from.
pub(crate) fn write_header(_: &u32, to: &mut impl Write) -> io::Result<()> {
    (NAMED, FORMAT).serialize(to)
}

/// Takes the start of a snapshot: its format, and the index of the last entry applied.
pub(crate) fn read_header(from: &mut impl Read) -> io::Result<(u32, u64)> {
    match read(from)? {
        NAMED => read(from),
        applied => Ok((15, u64::from_le_bytes(applied))),
    }
}

/// Takes the next part of a snapshot.
pub(crate) fn read<T: BorshDeserialize>(from: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(from)
}
