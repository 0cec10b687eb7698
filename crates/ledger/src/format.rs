//! The number of the format in which a cluster stores and sends its data, and how a snapshot says it.
//!
//! A build reads every format since [`OLDEST_FORMAT`]. A cluster stays in the format that it has until a
//! command in its log raises it. Until then it stores and sends nothing that the earlier build cannot read.
//! `docs/formats.md` has the rules for changing what is stored or sent.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// The latest format of this release: of files, commands, snapshots, batches, checkpoints and messages.
pub const FORMAT: u32 = 20;

/// The earliest format that this build opens. A log that does not name its format is in this one.
pub const OLDEST_FORMAT: u32 = 15;

/// The earliest format in which this build writes snapshots and backups, and talks to other nodes.
pub const OLDEST_SPOKEN_FORMAT: u32 = 16;

/// The first format whose snapshots and heartbeats have [sections](crate::sections!).
pub const SECTIONS_FORMAT: u32 = 19;

/// The latest format that this process knows. In the product that is always [`FORMAT`].
pub fn latest_format() -> u32 {
    #[cfg(feature = "planted-bugs")]
    if crate::rehearsal::is_asked_for() {
        return FORMAT + 1;
    }
    FORMAT
}

/// A cluster has moved on to a format that this build does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this cluster has been upgraded beyond format {0}, the latest that this program knows; start \
     this node with the program that the others run"
)]
pub struct Outdated(pub u32);

/// Opens a snapshot that names its format. One of format 15 opens with a log index, which is never this.
const NAMED: [u8; 8] = [0xff; 8];

/// Begins a snapshot. It is in the cluster's `format`, since it may be sent to a node of an earlier build.
pub(crate) fn write_header(format: &u32, to: &mut impl Write) -> io::Result<()> {
    (NAMED, OLDEST_SPOKEN_FORMAT.max(*format)).serialize(to)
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
