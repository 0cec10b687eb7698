//! Telling that a file with a footer is several, joined end to end.
//!
//! Its reader would apply the last one's footer to the first one's bytes, and skip all the rest.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};

const BYTES_AT_ONCE: usize = 1 << 20;

/// Files of this format begin and end with `magic`, and the footer does not account for `spare` bytes.
/// Writers do leave gaps. But if files were joined, the last begins within so many bytes of the start.
pub fn refuse_joined(file: &File, magic: &str, spare: u64) -> Result<()> {
    let seam = magic.repeat(2);
    let end = file.metadata()?.len().min(spare.saturating_add(magic.len() as u64));
    for start in (0..end).step_by(BYTES_AT_ONCE) {
        let bytes = bytes_at(file, start, (end - start).min((BYTES_AT_ONCE + seam.len()) as u64))?;
        ensure!(
            memchr::memmem::find(&bytes, seam.as_bytes()).is_none(),
            "it is several files that were joined; give each by itself"
        );
    }
    Ok(())
}

/// Where the footer lies. Its length, and then `magic`, end the file.
pub fn footer(file: &File, magic: &str) -> Result<std::ops::Range<u64>> {
    let end = file.metadata()?.len().saturating_sub(4 + magic.len() as u64);
    Ok(end.saturating_sub(length_at(file, end)?)..end)
}

pub fn length_at(file: &File, start: u64) -> Result<u64> {
    Ok(u32::from_le_bytes(bytes_at(file, start, 4)?[..].try_into()?).into())
}

pub fn bytes_at(file: &File, start: u64, len: u64) -> Result<Vec<u8>> {
    ensure!(start + len <= file.metadata()?.len(), "it has been cut off");
    let mut bytes = vec![0; len.try_into()?];
    file.read_exact_at(&mut bytes, start)?;
    Ok(bytes)
}
