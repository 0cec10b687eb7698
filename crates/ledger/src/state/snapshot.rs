//! Reads the state from a snapshot of any format since the oldest.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use super::checkpoints::Checkpoints15;
use super::times::Times;
use super::{Access, Backups, Bookmarks, Builds, State};
use crate::format::{read, read_header};

/// A part that a later format adds or changes is read as
/// `if format >= 16 { read(from)? } else { Default::default() }`, or converted from its earlier type.
impl BorshDeserialize for State {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let (format, applied) = read_header(from)?;
        Ok(Self {
            format,
            applied,
            terms: read(from)?,
            clock: read(from)?,
            settings: read(from)?,
            members: read(from)?,
            runs: read(from)?,
            epochs: read(from)?,
            announcements: read(from)?,
            builds: Builds::read(format, from)?,
            generations: read(from)?,
            checkpoints: if format >= 16 {
                read(from)?
            } else {
                Checkpoints15::deserialize_reader(from)?.into()
            },
            catalog: read(from)?,
            read_back: read(from)?,
            lifetimes: read(from)?,
            access: if format >= 16 { read(from)? } else { Access::default() },
            bookmarks: if format >= 16 { read(from)? } else { Bookmarks::default() },
            times: if format >= 16 { read(from)? } else { Times::default() },
            earlier_bookmarks: if format >= 16 { read(from)? } else { Default::default() },
            backups: if format >= 16 { read(from)? } else { Backups::default() },
            #[cfg(feature = "planted-bugs")]
            rehearsals: (format > crate::FORMAT).then(|| read(from)).transpose()?,
            restores_from: None,
        })
    }
}
