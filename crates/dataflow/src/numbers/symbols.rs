//! Writes a list of bytes so that the more frequent take fewer bits, by an asymmetric numeral system (rANS).
//!
//! Lists are short, and each has frequencies of its own. So these are told only as *classes*, which are the widths of
//! the counts, and both sides work out the same shares from those.
//!
//! ```text
//! symbols = AS_THEY_ARE, each symbol
//!         | ALL_ALIKE, the symbol
//!         | CODED, the length of the classes (varint), classes, the length of the words (varint), words
//! classes = for each symbol in turn, four bits: its class; or 0, and how many more after it do not occur
//! words   = the state of each lane (u32), and then what the lanes take in as they run low (u16)
//! ```

use std::hint::select_unpredictable;
use std::io;

use tidewater_progress::varint;

use super::bits::{BitReader, BitWriter};
use super::{LONGEST, malformed, take};

const AS_THEY_ARE: u8 = 0;
const ALL_ALIKE: u8 = 1;
const CODED: u8 = 2;

/// The symbols' shares add up to two to this power.
const PRECISION: u32 = 11;
const WHOLE: u32 = 1 << PRECISION;
/// A lane's state is never below this, and starts there.
const LOW: u32 = 1 << 16;
/// Symbols take turns among so many states, so that the processor works on them side by side.
const LANES: usize = 4;
/// A shorter list could hardly pay for the states and the classes.
const SHORTEST_CODED: usize = 32;

type Classes = [u8; 256];

/// A symbol's part of [`WHOLE`].
#[derive(Clone, Copy, Default)]
struct Share {
    start: u16,
    size: u16,
}

/// Appends up to [`LONGEST`] symbols. The reader must know how many they are.
pub(crate) fn write(symbols: &[u8], bytes: &mut Vec<u8>) {
    assert!(symbols.len() <= LONGEST, "a class has four bits");
    if let [first, rest @ ..] = symbols
        && rest.iter().all(|it| it == first)
    {
        return bytes.extend([ALL_ALIKE, *first]);
    }
    if symbols.len() >= SHORTEST_CODED {
        let start = bytes.len();
        write_coded(symbols, bytes);
        if bytes.len() - start <= symbols.len() {
            return;
        }
        bytes.truncate(start);
    }
    bytes.push(AS_THEY_ARE);
    bytes.extend_from_slice(symbols);
}

/// Takes `count` symbols from the front of `bytes`.
pub(crate) fn read(bytes: &mut &[u8], count: usize) -> io::Result<Vec<u8>> {
    match take(bytes, 1)?[0] {
        AS_THEY_ARE => Ok(take(bytes, count)?.into()),
        ALL_ALIKE => Ok(vec![take(bytes, 1)?[0]; count]),
        CODED => read_coded(bytes, count).ok_or_else(malformed),
        _ => Err(malformed()),
    }
}

fn write_coded(symbols: &[u8], bytes: &mut Vec<u8>) {
    let classes = classes_of(symbols);
    let shares = shares(&classes).expect("the list has symbols");
    // A product is quicker than a quotient, and exact for every state that is not full.
    let mut inverses = [0; 256];
    for (inverse, share) in inverses.iter_mut().zip(&shares).filter(|it| it.1.size > 0) {
        *inverse = (1u64 << (u32::BITS + PRECISION)).div_ceil(share.size.into());
    }
    // The reader goes forwards, so the writer goes backwards. A symbol gives out one word at most.
    let (mut words, mut first) = (vec![[0; 2]; symbols.len() + 1], symbols.len() + 1);
    let mut put = |state: &mut u32, symbol: u8| {
        let Share { start, size } = shares[usize::from(symbol)];
        let is_full = *state >> (u32::BITS - PRECISION) >= u32::from(size);
        words[first.wrapping_sub(1)] = (*state as u16).to_le_bytes();
        first = first.wrapping_sub(is_full.into());
        let kept = select_unpredictable(is_full, *state >> 16, *state);
        let wholes =
            u64::from(kept).wrapping_mul(inverses[usize::from(symbol)]) >> (u32::BITS + PRECISION);
        let others = (wholes as u32).wrapping_mul(WHOLE.wrapping_sub(size.into()));
        *state = kept.wrapping_add(start.into()).wrapping_add(others);
    };
    let (mut states, (rounds, rest)) = ([LOW; LANES], symbols.as_chunks::<LANES>());
    (0..rest.len()).rev().for_each(|lane| put(&mut states[lane], rest[lane]));
    for round in rounds.iter().rev() {
        (0..LANES).rev().for_each(|lane| put(&mut states[lane], round[lane]));
    }
    bytes.push(CODED);
    write_classes(&classes, bytes);
    varint::put((4 * LANES + 2 * words[first..].len()) as u64, bytes);
    bytes.extend_from_slice(states.map(u32::to_le_bytes).as_flattened());
    bytes.extend_from_slice(words[first..].as_flattened());
}

fn read_coded(bytes: &mut &[u8], count: usize) -> Option<Vec<u8>> {
    let shares = shares(&read_classes(take_counted(bytes)?)?)?;
    let mut owners = [0; WHOLE as usize];
    for (symbol, Share { start, size }) in (0..=u8::MAX).zip(shares).filter(|it| it.1.size > 0) {
        owners[start.into()..(start + size).into()].fill(symbol);
    }
    let (states, words) = take_counted(bytes)?.split_at_checked(4 * LANES)?;
    let mut states: [u32; LANES] =
        std::array::from_fn(|it| u32::from_le_bytes(states.as_chunks().0[it]));
    let (words, mut next) = (words.as_chunks().0, 0usize);
    let mut take = |state: &mut u32| {
        let symbol = owners[(*state % WHOLE) as usize];
        let Share { start, size } = shares[usize::from(symbol)];
        let rest = (u32::from(size).wrapping_mul(*state >> PRECISION))
            .wrapping_add((*state % WHOLE).wrapping_sub(start.into()));
        let word = words.get(next).map_or(0, |&it| u16::from_le_bytes(it));
        *state = select_unpredictable(rest < LOW, rest << 16 | u32::from(word), rest);
        next = next.wrapping_add(usize::from(rest < LOW));
        symbol
    };
    let mut symbols = vec![0; count];
    let (rounds, rest) = symbols.as_chunks_mut::<LANES>();
    for round in rounds {
        (0..LANES).for_each(|lane| round[lane] = take(&mut states[lane]));
    }
    (0..rest.len()).for_each(|lane| rest[lane] = take(&mut states[lane]));
    (states == [LOW; LANES] && next == words.len()).then_some(symbols)
}

fn classes_of(symbols: &[u8]) -> Classes {
    // With one count for each symbol, a frequent one would wait for its own last write.
    let mut counts = [[0u16; 256]; LANES];
    let mut count = |round: &[u8]| {
        for (counts, &symbol) in counts.iter_mut().zip(round) {
            counts[usize::from(symbol)] = counts[usize::from(symbol)].wrapping_add(1);
        }
    };
    let (rounds, rest) = symbols.as_chunks::<LANES>();
    rounds.iter().for_each(|round| count(round));
    count(rest);
    let sum = |symbol: usize| counts.iter().fold(0u16, |sum, it| sum.wrapping_add(it[symbol]));
    std::array::from_fn(|symbol| (u16::BITS - sum(symbol).leading_zeros()) as u8)
}

/// Each symbol that occurs gets one part, and the rest are dealt by class. The most frequent gets what is left over.
fn shares(classes: &Classes) -> Option<[Share; 256]> {
    let present = Vec::from_iter((0..classes.len()).filter(|&it| classes[it] > 0));
    let commonest = *present.iter().max_by_key(|&&it| classes[it])?;
    let total: u32 = present.iter().map(|&it| 1 << classes[it]).sum();
    let (dealt, mut shares) = (WHOLE - present.len() as u32, [Share::default(); 256]);
    present.iter().for_each(|&it| shares[it].size = 1 + ((dealt << classes[it]) / total) as u16);
    shares[commonest].size += WHOLE as u16 - present.iter().map(|&it| shares[it].size).sum::<u16>();
    let mut next = 0;
    for it in present {
        (shares[it].start, next) = (next, next + shares[it].size);
    }
    Some(shares)
}

fn write_classes(classes: &Classes, bytes: &mut Vec<u8>) {
    let mut rest = &classes[..classes.iter().rposition(|&it| it > 0).map_or(0, |last| last + 1)];
    let mut bits = BitWriter::new(rest.len(), 8);
    while let Some(&class) = rest.split_off_first() {
        bits.put(class.into(), 4);
        if class == 0 {
            let absent = rest.iter().take(15).take_while(|&&it| it == 0).count();
            bits.put(absent as u64, 4);
            rest = &rest[absent..];
        }
    }
    varint::put(bits.finish().len() as u64, bytes);
    bytes.extend_from_slice(bits.finish());
}

fn read_classes(bytes: &[u8]) -> Option<Classes> {
    let (mut bits, mut classes, mut symbol) = (BitReader::new(bytes), [0; 256], 0);
    let mut halves = (0..2 * bytes.len()).map(|_| bits.take(4) as u8);
    while let Some(class) = halves.next() {
        match class {
            0 => symbol += usize::from(halves.next().unwrap_or(0)),
            _ => *classes.get_mut(symbol)? = class,
        }
        symbol += 1;
    }
    Some(classes)
}

fn take_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length: usize = varint::take(bytes)?;
    bytes.split_off(..length)
}
