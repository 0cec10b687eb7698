//! Writes a list of bytes so that the more frequent take fewer bits. Each list has frequencies of its own.
//!
//! ```text
//! symbols = AS_THEY_ARE, each symbol
//!         | ALL_ALIKE, the symbol
//!         | ZSTD, a length (varint), a frame of that length
//! ```

use std::cell::RefCell;
use std::io;

use tidewater_progress::varint;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use super::bits::{malformed, take};

const AS_THEY_ARE: u8 = 0;
const ALL_ALIKE: u8 = 1;
const ZSTD: u8 = 2;

/// A shorter list could hardly pay for its frame.
const SHORTEST_COMPRESSED: usize = 32;
/// Most repeats come by chance, and cost more than their symbols would. So zstd is to find as few as it can.
const SHORTEST_REPEAT: u32 = 7;
const SMALLEST_TABLE: u32 = 6;

thread_local! {
    // To make one takes longer than a list does.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(compressor().expect("zstd has these settings"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compressor() -> io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(1)?;
    compressor.set_parameter(CParameter::MinMatch(SHORTEST_REPEAT))?;
    compressor.set_parameter(CParameter::HashLog(SMALLEST_TABLE))?;
    compressor.include_contentsize(false)?;
    Ok(compressor)
}

/// Appends the symbols. The reader must know how many they are.
pub(crate) fn write(symbols: &[u8], bytes: &mut Vec<u8>) {
    if let [first, rest @ ..] = symbols
        && rest.iter().all(|it| it == first)
    {
        return bytes.extend([ALL_ALIKE, *first]);
    }
    if symbols.len() >= SHORTEST_COMPRESSED {
        let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(symbols));
        let (frame, start) = (frame.expect("its buffer has room for any bytes"), bytes.len());
        bytes.push(ZSTD);
        varint::put(frame.len() as u64, bytes);
        if bytes.len() - start + frame.len() <= symbols.len() {
            return bytes.extend(frame);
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
        ZSTD => {
            let length = varint::take(bytes).ok_or_else(malformed)?;
            let frame = take(bytes, length)?;
            let symbols = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(frame, count));
            symbols.ok().filter(|it| it.len() == count).ok_or_else(malformed)
        }
        _ => Err(malformed()),
    }
}
