//! Writes lists of numbers into a checkpoint, in few more bits than they have information.
//!
//! A general compressor sees bytes, and mixes those of unlike fields. Here each list is one field, and each number
//! is told as its distance from the nearest of three guesses: zero, the number before it, and a *hint* that the reader
//! also has. Which guess, on which side, and how many bits the distance has make a *token*. Tokens are
//! [coded by their frequency](symbols), and the rest of each distance is written as it is. See `journal/coded-numbers.md`.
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

use std::io;

use tidewater_progress::varint;

use self::bits::{BitReader, BitWriter};

/// The first stored format whose checkpoints may have such lists.
pub const SINCE_FORMAT: u32 = 20;

/// The most numbers in one list.
pub const LONGEST: usize = 1 << 14;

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

/// Appends up to [`LONGEST`] `numbers`, each of which may be near its hint. The reader must know how many they are.
pub fn write(numbers: &[u64], hints: &[u64], bytes: &mut Vec<u8>) {
    assert!(numbers.len() <= LONGEST && hints.len() == numbers.len(), "each number has a hint");
    let (start, widest) = (bytes.len(), width(numbers.iter().fold(0, |all, it| all | it)));
    let sampled = samples(numbers.len()).filter(|&at| at > 0);
    let cost = |at: usize| i64::from(nearest(numbers[at], numbers[at - 1], hints[at]).1 + TOKEN_BITS);
    if sampled.map(|at| i64::from(widest) - cost(at)).sum::<i64>() > 0 {
        write_tokens(numbers, hints, bytes);
        if 8 * (bytes.len() - start) < numbers.len() * widest as usize {
            return;
        }
        bytes.truncate(start);
    }
    bytes.push(widest as u8);
    let mut bits = BitWriter::new(numbers.len(), widest);
    numbers.iter().for_each(|&it| bits.put(it, widest));
    bytes.extend_from_slice(bits.finish());
}

/// Takes a list from the front of `bytes`, and puts each number in the place of its hint.
pub fn read(bytes: &mut &[u8], hints: &mut [u64]) -> io::Result<()> {
    match *bytes.split_off_first().ok_or_else(malformed)? {
        TOKENS => read_tokens(bytes, hints),
        widest @ ..=64 => {
            let length = (hints.len() * usize::from(widest)).div_ceil(8);
            let mut bits = BitReader::new(take(bytes, length)?);
            hints.iter_mut().for_each(|it| *it = bits.take(widest.into()));
            Ok(())
        }
        _ => Err(malformed()),
    }
}

/// A few places, spread over a list of so many.
pub(crate) fn samples(count: usize) -> impl Iterator<Item = usize> + Clone {
    (0..count).step_by((count / SAMPLES) | 1)
}

/// About how many bits `number` takes, with such a `hint`.
pub(crate) fn cost(number: u64, hint: u64) -> u32 {
    nearest(number, 0, hint).1
}

#[inline(always)]
fn width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// The first token of the best kind, and the distance's width and the distance.
#[inline(always)]
fn nearest(number: u64, last: u64, hint: u64) -> (u8, u32, u64) {
    use std::hint::select_unpredictable as select;
    let near = |guess: u64, first: u8| {
        (first + NEAR_WIDTHS * u8::from(number < guess), number.abs_diff(guess))
    };
    let (by_last, by_hint) = (near(last, FIRST_NEAR), near(hint, FIRST_NEAR + 2 * NEAR_WIDTHS));
    let near = select(by_hint.1 < by_last.1 >> LEAST_GAIN, by_hint, by_last);
    let is_near = near.1 < (number >> LEAST_GAIN).min(1 << (NEAR_WIDTHS - 1));
    let (first, distance) = select(is_near, near, (0, number));
    (first, width(distance), distance)
}

fn write_tokens(numbers: &[u64], hints: &[u64], bytes: &mut Vec<u8>) {
    let (mut tokens, mut last) = (vec![0; numbers.len()], 0);
    let mut bits = BitWriter::new(numbers.len(), u64::BITS);
    for ((token, &number), &hint) in tokens.iter_mut().zip(numbers).zip(hints) {
        let (first, width, distance) = nearest(number, last, hint);
        let told = width.saturating_sub(1);
        bits.put(distance & !(1 << told), told);
        (*token, last) = (first + width as u8, number);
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

fn read_tokens(bytes: &mut &[u8], hints: &mut [u64]) -> io::Result<()> {
    let tokens = symbols::read(bytes, hints.len())?;
    let length = varint::take(bytes).ok_or_else(malformed)?;
    let (mut bits, mut last) = (BitReader::new(take(bytes, length)?), 0);
    for (place, token) in hints.iter_mut().zip(tokens) {
        let Meaning { highest_bit, told, of_last, of_hint, is_below } = MEANINGS[usize::from(token)];
        let distance = highest_bit | bits.take(told.into());
        let step = (distance ^ is_below as u64).wrapping_sub(is_below as u64);
        last = (last & of_last as u64 | *place & of_hint as u64).wrapping_add(step);
        *place = last;
    }
    bits.has_ended().then_some(()).ok_or_else(malformed)
}

pub(crate) fn take<'a>(bytes: &mut &'a [u8], count: usize) -> io::Result<&'a [u8]> {
    bytes.split_off(..count).ok_or_else(malformed)
}

pub(crate) fn malformed() -> io::Error {
    io::Error::other("is malformed")
}
