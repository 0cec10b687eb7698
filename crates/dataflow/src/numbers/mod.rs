//! Writes lists of numbers into a checkpoint, in few more bits than they have information.
//!
//! A general compressor sees bytes, and mixes those of unlike fields. Here each list is one field, and each number
//! is told as its distance from the nearest of three guesses: zero, the number before it, and a *hint* that the reader
//! also has. Which guess, on which side, and how many bits the distance has make a *token*. zstd codes the
//! tokens by their frequency, and the rest of each distance is written as it is. See `journal/coded-numbers.md`.
//!
//! ```text
//! list = a width from 0 to 64, and each number in so many bits
//!      | TOKENS, the tokens as symbols, the length of the rest (varint), each distance without its highest bit
//! ```
//!
//! Stored checkpoints depend on all of it, but for how the writer chooses.

mod bits;
pub(crate) mod symbols;
#[cfg(test)]
mod tests;

use std::hint::select_unpredictable;
use std::io;
use std::iter::{repeat_n, zip};

use tidewater_progress::varint;

use self::bits::{BitReader, BitWriter};
pub(crate) use self::bits::{malformed, take};

/// The first stored format whose checkpoints may have such lists.
pub const SINCE_FORMAT: u32 = 20;

const TOKENS: u8 = 65;
/// The tokens below this are the widths of numbers that are told as they are.
const FIRST_NEAR: u8 = 65;
/// Each of the four other kinds of token has a width below this: above and below the last number, and then the hint.
const NEAR_WIDTHS: u8 = 32;
/// A guess must spare more bits than this. Otherwise chance would choose it, and the tokens would be noise.
const LEAST_GAIN: u32 = 2;
/// About the bits of a token. A list whose samples gain no more is written in one width, which is quicker.
const TOKEN_BITS: u32 = 2;
const SAMPLES: usize = 32;

/// Appends some thousands of `numbers`. The reader must know how many they are, and have the same `hints`. There is one
/// for each number, or none.
pub fn write(numbers: &[u64], hints: &[u64], bytes: &mut Vec<u8>) {
    assert!(hints.is_empty() || hints.len() == numbers.len(), "each number has a hint");
    let (start, widest) = (bytes.len(), width(numbers.iter().fold(0, |all, it| all | it)));
    let sampled = samples(numbers.len()).skip(1);
    let cost = |by_last: bool, by_hint: bool| -> u32 {
        let of = |at: usize| {
            let hint = hints.get(at).copied().filter(|_| by_hint);
            nearest(numbers[at], by_last.then(|| numbers[at - 1]), hint).1
        };
        sampled.clone().map(of).sum()
    };
    let (count, best) = (sampled.clone().count() as u32, cost(true, true));
    if best + count * TOKEN_BITS < count * widest {
        // A guess that spares under a bit for each number is not worth its time.
        match (cost(false, false) < best + count, cost(true, false) < best + count) {
            (true, _) => write_tokens(numbers.iter().map(|&it| (it, None)), widest, false, bytes),
            (_, true) => write_tokens(numbers.iter().map(|&it| (it, None)), widest, true, bytes),
            _ => write_tokens(
                zip(numbers, hints).map(|it| (*it.0, Some(*it.1))),
                widest,
                true,
                bytes,
            ),
        }
        if 8 * (bytes.len() - start) < numbers.len() * widest as usize {
            return;
        }
        bytes.truncate(start);
    }
    bytes.push(widest as u8);
    let mut bits = BitWriter::new(numbers.len(), widest);
    match widest {
        0 => {}
        32 => bytes.extend(numbers.iter().flat_map(|&it| (it as u32).to_le_bytes())),
        64 => bytes.extend(numbers.iter().flat_map(|it| it.to_le_bytes())),
        _ => numbers.iter().for_each(|&it| bits.put(it, widest)),
    }
    bytes.extend_from_slice(bits.finish());
}

/// Takes a list of `count` numbers from the front of `bytes`.
pub fn read(bytes: &mut &[u8], count: usize, hints: &[u64]) -> io::Result<Vec<u64>> {
    let widest = match take(bytes, 1)?[0] {
        TOKENS if hints.is_empty() => return read_tokens(bytes, repeat_n(0, count)),
        TOKENS => return read_tokens(bytes, hints[..count].iter().copied()),
        widest @ ..=64 => widest,
        _ => return Err(malformed()),
    };
    let bytes = take(bytes, (count * usize::from(widest)).div_ceil(8))?;
    let mut bits = BitReader::new(bytes);
    Ok(match widest {
        0 => vec![0; count],
        32 => bytes.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it).into()).collect(),
        64 => bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).collect(),
        _ => (0..count).map(|_| bits.take(widest.into())).collect(),
    })
}

/// A few places, spread over a list of so many.
pub(crate) fn samples(count: usize) -> impl Iterator<Item = usize> + Clone {
    (0..count).step_by((count / SAMPLES) | 1)
}

/// About how many bits `number` takes, with such a `hint`.
pub(crate) fn cost(number: u64, hint: Option<u64>) -> u32 {
    // A hint that spares under a bit for each number is not worth its time.
    nearest(number, None, hint).1 + u32::from(hint.is_some())
}

#[inline(always)]
fn width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// The first token of the best kind, and the distance's width and the distance.
#[inline(always)]
fn nearest(number: u64, last: Option<u64>, hint: Option<u64>) -> (u8, u32, u64) {
    let better = |best: (u8, u64), guess: Option<u64>, first: u8| {
        let Some(guess) = guess else { return best };
        let first = select_unpredictable(number < guess, first + NEAR_WIDTHS, first);
        let bound = (best.1 >> LEAST_GAIN).min(1 << (NEAR_WIDTHS - 1));
        select_unpredictable(number.abs_diff(guess) < bound, (first, number.abs_diff(guess)), best)
    };
    let best = better((0, number), last, FIRST_NEAR);
    let (first, distance) = better(best, hint, FIRST_NEAR + 2 * NEAR_WIDTHS);
    (first, width(distance), distance)
}

/// Each number may come with its hint, and has at most the `widest` bits.
#[inline(always)]
fn write_tokens(
    numbers: impl ExactSizeIterator<Item = (u64, Option<u64>)>,
    widest: u32,
    is_by_last: bool,
    bytes: &mut Vec<u8>,
) {
    let (mut tokens, mut last) = (vec![0; numbers.len()], 0);
    let mut bits = BitWriter::new(numbers.len(), widest);
    for (token, (number, hint)) in zip(&mut tokens, numbers) {
        let (first, width, distance) = nearest(number, is_by_last.then_some(last), hint);
        (*token, last) = (first.wrapping_add(width as u8), number);
        let Meaning { highest_bit, told, .. } = MEANINGS[usize::from(*token)];
        bits.put(distance ^ highest_bit, told.into());
    }
    bytes.push(TOKENS);
    symbols::write(&tokens, bytes);
    let rest = bits.finish();
    varint::put(rest.len() as u64, bytes);
    bytes.extend_from_slice(rest);
}

/// What a token says, as masks, since the processor could not foresee a branch.
#[derive(Clone, Copy)]
struct Meaning {
    highest_bit: u64,
    told: u8,
    of_last: i8,
    of_hint: i8,
    is_below: i8,
}

/// One that no writer gives means zero.
static MEANINGS: [Meaning; 256] = {
    let mut all = [Meaning { highest_bit: 0, told: 0, of_last: 0, of_hint: 0, is_below: 0 }; 256];
    let mut token = 0;
    while token < FIRST_NEAR + 4 * NEAR_WIDTHS {
        let (it, mut width) = (&mut all[token as usize], token);
        if let Some(near) = token.checked_sub(FIRST_NEAR) {
            let kind = (near / NEAR_WIDTHS) as i8;
            (it.of_last, it.of_hint, it.is_below) = (kind / 2 - 1, -(kind / 2), -(kind % 2));
            width = near % NEAR_WIDTHS;
        }
        if width > 0 {
            (it.highest_bit, it.told) = (1 << (width - 1), width - 1);
        }
        token += 1;
    }
    all
};

fn read_tokens(
    bytes: &mut &[u8],
    hints: impl ExactSizeIterator<Item = u64>,
) -> io::Result<Vec<u64>> {
    let tokens = symbols::read(bytes, hints.len())?;
    let length = varint::take(bytes).ok_or_else(malformed)?;
    let (mut bits, mut last) = (BitReader::new(take(bytes, length)?), 0);
    let mut numbers = vec![0; tokens.len()];
    for (number, (&token, hint)) in zip(&mut numbers, zip(&tokens, hints)) {
        let Meaning { highest_bit, told, of_last, of_hint, is_below } =
            MEANINGS[usize::from(token)];
        let distance = highest_bit | bits.take(told.into());
        let step = (distance ^ is_below as u64).wrapping_sub(is_below as u64);
        last = (last & of_last as u64 | hint & of_hint as u64).wrapping_add(step);
        *number = last;
    }
    bits.has_ended().then_some(numbers).ok_or_else(malformed)
}
