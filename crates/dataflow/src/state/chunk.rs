//! The layout of a chunk.
//!
//! ```text
//! chunk    = MARK, sections end to end, contents, the length of the contents (u32)
//! contents = the states' names, and each section's state, segment and length
//! section  = items, all of one segment of one state
//! item     = a run of entries, which begins with their number
//!          | 0, REMOVAL, key
//!          | 0, LOG, key, fingerprint (u64), length (varint), operations
//! ```
//!
//! A column has items of its own kind; see `column/item.rs`.
//!
//! A section has the segment that its writer gave it, and readers go by that. Another build may hash
//! the same keys to other segments.
//!
//! Format 15 had no segments and only runs, with each section after its state's name and its length
//! (u64). Such a chunk begins with the length of a name, and so never with `MARK`.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::{SegmentSet, varint};

use crate::{encode, numbers};

const MARK: [u8; 4] = [u8::MAX; 4];
const REMOVAL: [u8; 2] = [0, 0];
const LOG: [u8; 2] = [0, 1];

/// Each chunk costs a round trip and an entry in the ledger. So whatever size is asked for, a chunk
/// is not full until it has so many bytes or so many segments.
const LEAST_BYTES: usize = 64 << 10;
const LEAST_SEGMENTS: usize = SegmentSet::COUNT / 4;

/// A large chunk is given its room at once, since doubling at the very end would copy all of it.
const LARGE: usize = 256 << 10;
const MOST_RESERVED: usize = 16 << 20;

/// The next piece of a worker's checkpoint.
#[derive(Debug)]
pub enum Saved {
    /// This rank does not yet know the epoch to be complete.
    NotYet,
    /// Bytes for [`Engine::restore`](crate::Engine::restore).
    Chunk {
        /// They may exceed the size asked for, by 64 KiB, a few entries and a table of contents.
        bytes: Bytes,
        /// Whether the worker has nothing more to save for this cut.
        last: bool,
        /// The segments that it has anything for.
        segments: SegmentSet,
        /// How many of the bytes are changes, and neither images nor known to have made the state larger.
        change_bytes: usize,
    },
    /// The checkpoint was given up, a later one has replaced it, or it is an increment whose changes
    /// the worker has not tracked.
    Abandoned,
}

impl Saved {
    /// For each keyed state, how many of a chunk's bytes it has in `segments`.
    pub fn bytes_by_state(
        chunk: &[u8],
        segments: SegmentSet,
    ) -> io::Result<BTreeMap<String, usize>> {
        let mut sums = BTreeMap::new();
        for_each_section(chunk, segments, |state, section| {
            *sums.entry(state.to_owned()).or_default() += section.items.len();
            io::Result::Ok(())
        })?;
        Ok(sums)
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Contents {
    states: Vec<String>,
    sections: Vec<Heading>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Heading {
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    state: u64,
    segment: u8,
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    length: u64,
}

pub(crate) struct ChunkWriter {
    bytes: Vec<u8>,
    max_bytes: usize,
    contents: Contents,
    segments: SegmentSet,
    change_bytes: usize,
    format: u32,
}

impl ChunkWriter {
    pub fn new(max_bytes: usize, format: u32) -> Self {
        let (contents, segments) = Default::default();
        Self { bytes: MARK.into(), max_bytes, contents, segments, change_bytes: 0, format }
    }

    /// Whether all who may read it know [`numbers`].
    pub fn may_code_numbers(&self) -> bool {
        self.format >= numbers::SINCE_FORMAT
    }

    /// How many more bytes it wants.
    pub fn room(&self) -> usize {
        let least = if self.segments.len() < LEAST_SEGMENTS { LEAST_BYTES } else { 0 };
        self.max_bytes.max(least).saturating_sub(self.bytes.len())
    }

    /// Whether it has enough to be worth its round trip.
    pub fn is_worth_a_trip(&self) -> bool {
        self.bytes.len() >= LEAST_BYTES
    }

    /// Lets `write` append at least one item, which is part of an image or else a change.
    pub fn add(
        &mut self,
        state: &str,
        segment: usize,
        is_image: bool,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.bytes.len();
        if (LARGE..MOST_RESERVED).contains(&start) {
            self.bytes.reserve_exact(self.room().min(MOST_RESERVED - start) + LARGE);
        }
        write(&mut self.bytes);
        let length = self.bytes.len() - start;
        self.segments.insert(segment);
        self.change_bytes += if is_image { 0 } else { length };

        let Contents { states, sections } = &mut self.contents;
        let state = states.iter().position(|known| known == state).unwrap_or_else(|| {
            states.push(state.to_owned());
            states.len() - 1
        });
        let (state, segment, length) = (state as u64, segment as u8, length as u64);
        match sections.last_mut() {
            Some(last) if (last.state, last.segment) == (state, segment) => last.length += length,
            _ => sections.push(Heading { state, segment, length }),
        }
    }

    pub fn finish(self, last: bool) -> Saved {
        let Self { mut bytes, contents, segments, change_bytes, .. } = self;
        let start = bytes.len();
        encode(&contents, &mut bytes);
        encode(&((bytes.len() - start) as u32), &mut bytes);
        Saved::Chunk { bytes: bytes.into(), last, segments, change_bytes }
    }
}

pub(crate) struct Section<'a> {
    /// `None` in format 15.
    pub segment: Option<usize>,
    pub items: &'a [u8],
}

/// Shows `visit` each section of `segments`, with the name of its state.
pub(super) fn for_each_section<E: From<io::Error>>(
    chunk: &[u8],
    segments: SegmentSet,
    mut visit: impl FnMut(&str, Section) -> Result<(), E>,
) -> Result<(), E> {
    let Some(rest) = chunk.strip_prefix(&MARK) else {
        return for_each_section_of_format_15(chunk, segments, visit);
    };
    let (rest, length) = rest.split_last_chunk().ok_or_else(malformed)?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize);
    let (mut rest, contents) = rest.split_at(start.ok_or_else(malformed)?);
    let Contents { states, sections } = Contents::try_from_slice(contents)?;
    for Heading { state, segment, length } in sections {
        let (segment, items) = (usize::from(segment), take(&mut rest, length)?);
        let state = states.get(state as usize).filter(|_| segment < SegmentSet::COUNT);
        let state = state.ok_or_else(malformed)?;
        if segments.contains(segment) {
            visit(state, Section { segment: Some(segment), items })?;
        }
    }
    if rest.is_empty() { Ok(()) } else { Err(malformed().into()) }
}

fn for_each_section_of_format_15<E: From<io::Error>>(
    mut chunk: &[u8],
    segments: SegmentSet,
    mut visit: impl FnMut(&str, Section) -> Result<(), E>,
) -> Result<(), E> {
    if segments != SegmentSet::ALL {
        return Err(io::Error::other("a chunk of format 15 cannot be read in part").into());
    }
    while !chunk.is_empty() {
        let (state, length) = <(String, u64)>::deserialize(&mut chunk)?;
        visit(&state, Section { segment: None, items: take(&mut chunk, length)? })?;
    }
    Ok(())
}

/// An item that is not a run of entries: what has become of a key since the cut before.
pub(super) enum Edit<'a> {
    Removal,
    Log { operations: &'a [u8], fingerprint: u64 },
}

impl<'a> Edit<'a> {
    pub fn write(&self, key: &impl BorshSerialize, bytes: &mut Vec<u8>) {
        match *self {
            Edit::Removal => encode(&(REMOVAL, key), bytes),
            Edit::Log { operations, fingerprint } => {
                encode(&(LOG, key, fingerprint), bytes);
                varint::put(operations.len() as u64, bytes);
                bytes.extend_from_slice(operations);
            }
        }
    }

    /// Takes the next item, with its key, unless that is a run.
    pub fn read<K: BorshDeserialize>(items: &mut &'a [u8]) -> io::Result<Option<(K, Self)>> {
        if items.first() != Some(&0) {
            return Ok(None);
        }
        match BorshDeserialize::deserialize(items)? {
            (REMOVAL, key) => Ok(Some((key, Edit::Removal))),
            (LOG, key) => {
                let (fingerprint, length) = (u64::deserialize(items)?, varint::read(items)?);
                Ok(Some((key, Edit::Log { operations: take(items, length)?, fingerprint })))
            }
            _ => Err(malformed()),
        }
    }
}

fn take<'a>(bytes: &mut &'a [u8], length: u64) -> io::Result<&'a [u8]> {
    bytes.split_off(..length as usize).ok_or_else(malformed)
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a chunk is malformed")
}
