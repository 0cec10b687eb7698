//! Records on their way between workers.
//!
//! A frame is some records of one channel and one time, for one worker. Frames lie end to end in
//! plain bytes, so a node can merge, relay and deliver them without knowing the records' type. With
//! hundreds of workers most frames hold a record or two, so its numbers are varints.
//!
//! ```text
//! worker · length ┃ channel · epoch · depth · iterations… ┃ count · records…
//!     routing     ┃                header                 ┃
//! ```

use tidewater_progress::varint::{self, put};
use tidewater_progress::{Epoch, Time, WorkerId};

/// Bytes that are not frames of this dataflow.
#[derive(Debug)]
pub(crate) struct Malformed;

/// A frame as a node sees it.
pub(crate) struct Frame<'a> {
    pub worker: WorkerId,
    /// The whole frame, for passing on.
    pub bytes: &'a [u8],
    contents: &'a [u8],
}

/// A frame as its worker sees it.
pub(crate) struct Contents<'a> {
    pub channel: usize,
    pub time: Time,
    pub count: u32,
    pub records: &'a [u8],
}

/// The part that all frames of one batch share.
pub(crate) struct Header(Vec<u8>);

impl Header {
    pub fn new(channel: usize, time: &Time) -> Self {
        let mut header = Vec::with_capacity(16);
        let head = [channel as u64, time.epoch().0, time.depth() as u64];
        let iterations = time.iterations().iter().copied().map(u64::from);
        head.into_iter().chain(iterations).for_each(|number| put(number, &mut header));
        Self(header)
    }

    /// Appends a frame of `count` encoded `records` to `frames`.
    pub fn wrap(&self, worker: WorkerId, count: u32, records: &[u8], frames: &mut Vec<u8>) {
        let count_length = (count | 1).ilog2() as usize / 7 + 1;
        put(worker.0.into(), frames);
        put((self.0.len() + count_length + records.len()) as u64, frames);
        frames.extend_from_slice(&self.0);
        put(count.into(), frames);
        frames.extend_from_slice(records);
    }
}

impl<'a> Frame<'a> {
    /// Takes the first frame off the front of `frames`.
    #[inline]
    pub fn take(frames: &mut &'a [u8]) -> Result<Self, Malformed> {
        let whole = *frames;
        let worker = WorkerId(take(frames)?);
        let length = take(frames)?;
        let contents = frames.split_off(..length).ok_or(Malformed)?;
        Ok(Self { worker, bytes: &whole[..whole.len() - frames.len()], contents })
    }

    #[inline]
    pub fn open(&self) -> Result<Contents<'a>, Malformed> {
        let rest = &mut { self.contents };
        let (channel, epoch, depth) = (take(rest)?, Epoch(take(rest)?), take::<u16>(rest)?);
        let time = Time::at(epoch, (0..depth).map_while(|_| take(rest).ok()));
        if time.depth() != usize::from(depth) {
            return Err(Malformed);
        }
        Ok(Contents { channel, time, count: take(rest)?, records: rest })
    }
}

#[inline]
fn take<N: TryFrom<u64>>(bytes: &mut &[u8]) -> Result<N, Malformed> {
    varint::take(bytes).ok_or(Malformed)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_frame_opens_to_what_was_wrapped(
            (worker, channel, epoch, count, shift) in any::<(u32, u16, u64, u32, u8)>(),
            iterations: Vec<u32>,
            records: Vec<u8>,
        ) {
            let (time, count) = (Time::at(Epoch(epoch), iterations), count >> (shift % 32));
            let mut bytes = Vec::new();
            Header::new(channel.into(), &time).wrap(WorkerId(worker), count, &records, &mut bytes);
            let frame = Frame::take(&mut &bytes[..]).unwrap();
            prop_assert_eq!((frame.worker.0, frame.bytes), (worker, &bytes[..]));
            let opened = frame.open().unwrap();
            prop_assert_eq!((opened.channel, opened.time), (channel.into(), time));
            prop_assert_eq!((opened.count, opened.records), (count, &records[..]));
        }

        #[test]
        fn no_bytes_cause_a_panic(bytes: Vec<u8>) {
            let _ = Frame::take(&mut &bytes[..]).and_then(|frame| frame.open());
        }
    }
}
