//! Writes the state as a snapshot of the cluster's format, and reads one of any format since the oldest.
//!
//! The layout here is fixed. Whatever is new goes in a [section](super::sections), which follows it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::checkpoints::Checkpoints15;
use super::times::Times;
use super::{Access, Backups, Bookmarks, Builds, Sections, State};
use crate::format::{SECTIONS_FORMAT, read, read_header, write_header};

impl BorshSerialize for State {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        write_header(&self.format, to)?;
        (self.applied, &self.terms, self.clock, self.settings, &self.members).serialize(to)?;
        (&self.runs, &self.epochs, &self.announcements, &self.builds).serialize(to)?;
        (&self.generations, &self.checkpoints, &self.catalog, &self.read_back).serialize(to)?;
        (&self.lifetimes, &self.access, &self.bookmarks, &self.times).serialize(to)?;
        (&self.earlier_bookmarks, &self.backups).serialize(to)?;
        if self.format >= 17 {
            (&self.deletions, self.doubt, self.is_time_unshared, &self.times.switches)
                .serialize(to)?;
            (self.epochs.turns, &self.holds, self.newcomer, &self.formats_since).serialize(to)?;
            self.access.tokens.owners().expect("the format has risen").serialize(to)?;
            self.epochs.ids().cohorts.as_ref().expect("the format has risen").serialize(to)?;
        }
        if self.format >= 18 {
            self.epochs.after_alone.serialize(to)?;
        }
        if self.format >= SECTIONS_FORMAT {
            return self.sections.serialize(to);
        }
        assert_eq!(self.sections, Sections::default(), "format {} has no sections", self.format);
        Ok(())
    }
}

/// A part that the snapshot's format lacks is left at its default, or converted from its earlier type.
impl BorshDeserialize for State {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let (format, applied) = read_header(from)?;
        let mut state = Self {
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
            deletions: Default::default(),
            doubt: None,
            is_time_unshared: false,
            newcomer: None,
            formats_since: Vec::new(),
            holds: Default::default(),
            sections: Sections::default(),
            restores_from: None,
        };
        if format >= 17 {
            (state.deletions, state.doubt, state.is_time_unshared, state.times.switches) =
                read(from)?;
            (state.epochs.turns, state.holds, state.newcomer, state.formats_since) = read(from)?;
            state.access.tokens.owners = Some(read(from)?);
            state.epochs.ids_mut().cohorts = Some(read(from)?);
        }
        if format >= 18 {
            state.epochs.after_alone = read(from)?;
        }
        if format >= SECTIONS_FORMAT {
            state.sections = read(from)?;
        }
        Ok(state)
    }
}
