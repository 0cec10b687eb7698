//! Reads Snappy as a broker does, in place of librdkafka's own functions.
//!
//! Those take the header of a second stream for the length of a block. They share one object file, which a
//! linker leaves out only if every one of them that is called is defined here.
#![allow(unsafe_code, reason = "a C library calls these")]

use std::ffi::{c_char, c_int, c_void};
use std::{ptr, slice};

use bytes::Buf;
use snap::raw::{Decoder, Encoder, decompress_len, max_compress_len};

use super::gzip::for_librdkafka;

const MAGIC: &[u8] = b"\x82SNAPPY\0";
/// The two version numbers that follow it.
const VERSIONS_BYTES: usize = 8;
const FAILURE: c_int = -1;

/// C's `iovec`.
#[repr(C)]
struct Buffer(*mut u8, usize);

/// The blocks of one stream after its header, and then any further streams.
fn unframe(mut rest: &[u8]) -> Option<Vec<u8>> {
    let mut records = Vec::new();
    while !rest.is_empty() {
        if let Some(header) = rest.strip_prefix(MAGIC) {
            rest = header.get(VERSIONS_BYTES..)?;
        } else {
            let length = rest.try_get_u32().ok()? as usize;
            records.extend(Decoder::new().decompress_vec(rest.split_off(..length)?).ok()?);
        }
    }
    Some(records)
}

/// # Safety
/// `framed` points to `length` bytes. The caller frees the result.
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_kafka_snappy_java_uncompress(
    framed: *const u8,
    length: usize,
    plain_length: &mut usize,
    reason: &mut c_char,
    _room_for_reason: usize,
) -> *mut c_void {
    let plain = unframe(unsafe { slice::from_raw_parts(framed, length) }).unwrap_or_default();
    (*plain_length, *reason) = (plain.len(), 0);
    for_librdkafka(&plain)
}

/// # Safety
/// `block` points to `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_kafka_snappy_uncompressed_length(
    block: *const u8,
    length: usize,
    plain_length: &mut usize,
) -> bool {
    let found = decompress_len(unsafe { slice::from_raw_parts(block, length) });
    found.map(|found| *plain_length = found).is_ok()
}

/// # Safety
/// `block` points to `length` bytes, and `plain` to room for their uncompressed length.
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_kafka_snappy_uncompress(
    block: *const u8,
    length: usize,
    plain: *mut u8,
) -> c_int {
    let block = unsafe { slice::from_raw_parts(block, length) };
    let Ok(bytes) = Decoder::new().decompress_vec(block) else { return FAILURE };
    unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), plain, bytes.len()) };
    0
}

/// # Safety
/// `parts` points to `count` buffers, and `block` has room for the length that it gives.
#[unsafe(no_mangle)]
unsafe extern "C" fn rd_kafka_snappy_compress_iov(
    _scratch: *mut c_void,
    parts: *const Buffer,
    count: usize,
    _length: usize,
    block: &mut Buffer,
) -> c_int {
    let parts = unsafe { slice::from_raw_parts(parts, count) }.iter();
    let plain =
        Vec::from_iter(parts.map(|it| unsafe { slice::from_raw_parts(it.0, it.1) })).concat();
    let bytes = Encoder::new().compress_vec(&plain).ok().filter(|it| it.len() <= block.1);
    let Some(bytes) = bytes else { return FAILURE };
    unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), block.0, bytes.len()) };
    block.1 = bytes.len();
    0
}

#[unsafe(no_mangle)]
extern "C" fn rd_kafka_snappy_max_compressed_length(length: usize) -> usize {
    max_compress_len(length)
}

#[unsafe(no_mangle)]
extern "C" fn rd_kafka_snappy_init_env_sg(_scratch: *mut c_void, _is_scattered: bool) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn rd_kafka_snappy_free_env(_scratch: *mut c_void) {}
