//! Writes a large value to its device a little at a time.
//!
//! A sync hands the device everything that is dirty at once, and a sync of the log then waits for all
//! of it: 3 s for a fragment of 16 MiB on a disk of 5 MiB/s, in which the node could not vote. Here
//! the device never has more than two slices of one file, however slow it is.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;

/// Two slices keep a fast device busy. A shorter write is left to its sync, and costs nothing more.
const SLICE_BYTES: u64 = 256 << 10;

/// Appends to a file. Nothing is durable until the caller has synced it.
pub(crate) struct PacedWriter<'a> {
    file: &'a File,
    offset: u64,
    /// Where the slice that is being filled begins, and where the one that the device has does.
    filling: u64,
    in_flight: Option<u64>,
}

impl PacedWriter<'_> {
    pub(crate) fn new(file: &File, offset: u64) -> PacedWriter<'_> {
        PacedWriter { file, offset, filling: offset, in_flight: None }
    }

    pub(crate) fn offset(&self) -> u64 {
        self.offset
    }

    /// Takes as much from the front of `parts` as the slice has room for, without waiting for the device.
    pub(crate) fn fill_slice(&mut self, parts: &mut VecDeque<Bytes>) -> io::Result<()> {
        while let Some(front) = parts.front_mut()
            && self.offset < self.slice_end()
        {
            let part = front.split_to(front.len().min((self.slice_end() - self.offset) as usize));
            self.file.write_all_at(&part, self.offset)?;
            self.offset += part.len() as u64;
            parts.pop_front_if(|rest| rest.is_empty());
        }
        Ok(())
    }

    /// Gives the device the slice, if that is full. Returns whether it waited for the one before.
    pub(crate) fn pace(&mut self) -> io::Result<bool> {
        if self.offset < self.slice_end() {
            return Ok(false);
        }
        let start = std::mem::replace(&mut self.filling, self.offset);
        write_back(self.file, start, self.offset, false)?;
        let Some(earlier) = self.in_flight.replace(start) else { return Ok(false) };
        write_back(self.file, earlier, start, true).map(|()| true)
    }

    /// Slices end on page boundaries, so that no page is written again while in flight.
    fn slice_end(&self) -> u64 {
        (self.filling + SLICE_BYTES).next_multiple_of(SLICE_BYTES)
    }
}

/// Starts to write a range of the file to its device, and perhaps waits until that is done. An
/// error that a wait reports is not reported again by the sync, so it must not be dropped.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix does not wrap sync_file_range")]
fn write_back(file: &File, start: u64, end: u64, waits: bool) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let wait = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let flags = libc::SYNC_FILE_RANGE_WRITE | if waits { wait } else { 0 };
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    let result =
        unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, (end - start) as _, flags) };
    match (result != 0).then(io::Error::last_os_error) {
        // A sandbox may not offer the call. The sync then does all the work.
        Some(error) if !matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) => {
            Err(error)
        }
        _ => Ok(()),
    }
}

#[cfg(not(target_os = "linux"))]
fn write_back(_: &File, _: u64, _: u64, _: bool) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn every_byte_is_written_in_place_and_only_a_long_write_waits_for_the_device() {
        let file = tempfile::tempfile().unwrap();
        let bytes: Vec<u8> = (0..5 * SLICE_BYTES).map(|index| (index % 251) as u8).collect();
        let (mut writer, waits) = (PacedWriter::new(&file, 100), Cell::new(0));
        let (short, long) = bytes.split_at(SLICE_BYTES as usize);
        let mut write = |bytes| {
            let mut parts = VecDeque::from([Bytes::copy_from_slice(bytes)]);
            while !parts.is_empty() {
                writer.fill_slice(&mut parts).unwrap();
                waits.set(waits.get() + u32::from(writer.pace().unwrap()));
            }
        };
        write(short);
        assert_eq!(waits.get(), 0);
        write(long);
        assert_eq!((waits.get(), writer.offset()), (3, 100 + 5 * SLICE_BYTES));
        let mut found = vec![0; bytes.len()];
        file.read_exact_at(&mut found, 100).unwrap();
        assert!(found == bytes);
    }
}
