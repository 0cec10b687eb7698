//! Reads gzip as a broker does, in place of librdkafka's own function.
//!
//! That one stops after the first member. If a member ends between two records, the later ones vanish
//! without an error, and look just like an aborted transaction. It is alone in its object file, so a linker
//! that finds this definition first leaves it out.
#![allow(unsafe_code, reason = "a C library calls this")]

use std::ffi::{c_int, c_void};
use std::io::Read;
use std::{ptr, slice};

use bytes::Buf;
use flate2::bufread::DeflateDecoder;
use rdkafka::bindings::rd_kafka_mem_malloc;

/// The checksum and length that end a member.
const TRAILER_BYTES: usize = 8;

/// # Safety
/// `compressed` points to `length` bytes. The caller frees the result.
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_gz_decompress(
    compressed: *const u8,
    length: c_int,
    plain_length: &mut u64,
) -> *mut c_void {
    let plain = gunzip(unsafe { slice::from_raw_parts(compressed, length as usize) });
    *plain_length = plain.len() as u64;
    for_librdkafka(&plain)
}

/// A copy of some decompressed records that librdkafka can free, or null if there are none.
pub fn for_librdkafka(plain: &[u8]) -> *mut c_void {
    if plain.is_empty() {
        return ptr::null_mut();
    }
    // SAFETY: librdkafka aborts if it cannot allocate.
    unsafe {
        let copy = rd_kafka_mem_malloc(ptr::null_mut(), plain.len());
        copy.copy_from_nonoverlapping(plain.as_ptr().cast(), plain.len());
        copy
    }
}

/// A broker reads every member, and ignores what follows them. So an error is no fault in itself: the
/// record batch's checksum shows any damage.
fn gunzip(mut members: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    while let Some(mut rest) = after_header(members)
        && DeflateDecoder::new(&mut rest).read_to_end(&mut records).is_ok()
    {
        members = rest.get(TRAILER_BYTES..).unwrap_or_default();
    }
    records
}

/// Unlike `flate2`, a broker takes flags that it does not know, and a name of any length.
fn after_header(member: &[u8]) -> Option<&[u8]> {
    let (&[0x1f, 0x8b, 8, flags, ..], mut rest) = member.split_first_chunk::<10>()? else {
        return None;
    };
    let [checksum, extra, name, comment] = [2, 4, 8, 16].map(|flag| flags & flag != 0);
    if extra {
        let length = rest.try_get_u16_le().ok()?;
        rest = rest.get(length.into()..)?;
    }
    for _ in [name, comment].into_iter().filter(|&it| it) {
        rest = rest.splitn(2, |&byte| byte == 0).nth(1)?;
    }
    rest.get(if checksum { 2 } else { 0 }..)
}
