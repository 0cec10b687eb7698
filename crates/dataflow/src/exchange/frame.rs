//! Records on their way between workers.
//!
//! A frame is some records of one channel and one time, for one worker. Frames lie end to end in
//! plain bytes, so a node can merge, relay and deliver them without knowing the records' type. With
//! hundreds of workers most frames hold a record or two. So its numbers are varints, and it may leave
//! out a header that is the same as that of the frame before.
//!
//! ```text
//! worker · body's length, and whether a header follows ┃ length · channel · epoch · iterations… ┃ count · records…
//!                        routing                       ┃                 header                 ┃       body
//! ```

use tidewater_progress::varint::{self, put};
use tidewater_progress::{Epoch, Time, WorkerId};

/// Bytes that are not frames of this dataflow.
#[derive(Debug)]
pub(crate) struct Malformed;

/// A frame as a node sees it.
#[derive(Clone, Copy)]
pub(crate) struct Frame<'a> {
    pub worker: WorkerId,
    pub header: &'a [u8],
    pub count: u32,
    pub records: &'a [u8],
}

/// A frame as its worker sees it.
pub(crate) struct Contents<'a> {
    pub channel: usize,
    pub time: Time,
    pub count: u32,
    pub records: &'a [u8],
}

/// Reads frames that lie end to end.
pub(crate) struct Frames<'a> {
    pub rest: &'a [u8],
    header: Option<&'a [u8]>,
}

/// The part that all frames of one batch share.
pub(crate) struct Header(Vec<u8>);

impl Header {
    pub fn new(channel: usize, time: &Time) -> Self {
        let mut header = Vec::with_capacity(16);
        let iterations = time.iterations().iter().copied().map(u64::from);
        let numbers = [channel as u64, time.epoch().0].into_iter().chain(iterations);
        numbers.for_each(|number| put(number, &mut header));
        Self(header)
    }

    /// A frame of `count` encoded `records`.
    pub fn wrap<'a>(&'a self, worker: WorkerId, count: u32, records: &'a [u8]) -> Frame<'a> {
        Frame { worker, header: &self.0, count, records }
    }
}

impl<'a> Frames<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, header: None }
    }

    /// The next frame, if any is left.
    #[inline]
    pub fn take(&mut self) -> Result<Option<Frame<'a>>, Malformed> {
        let rest = &mut self.rest;
        if rest.is_empty() {
            return Ok(None);
        }
        let (worker, length) = (WorkerId(take(rest)?), take::<usize>(rest)?);
        if length & 1 == 1 {
            let length = take(rest)?;
            self.header = rest.split_off(..length);
        }
        let header = self.header.ok_or(Malformed)?;
        let mut records = rest.split_off(..length >> 1).ok_or(Malformed)?;
        Ok(Some(Frame { worker, header, count: take(&mut records)?, records }))
    }
}

impl<'a> Frame<'a> {
    /// Appends it to `frames`. It needs no header if the last of those has the same.
    #[inline]
    pub fn write(&self, has_header: bool, frames: &mut Vec<u8>) {
        let length = (self.count | 1).ilog2() as usize / 7 + 1 + self.records.len();
        put(self.worker.0.into(), frames);
        put((length as u64) << 1 | u64::from(has_header), frames);
        if has_header {
            put(self.header.len() as u64, frames);
            frames.extend_from_slice(self.header);
        }
        put(self.count.into(), frames);
        frames.extend_from_slice(self.records);
    }

    #[inline]
    pub fn open(&self) -> Result<Contents<'a>, Malformed> {
        let Self { mut header, count, records, .. } = *self;
        let (channel, epoch, mut is_whole) = (take(&mut header)?, Epoch(take(&mut header)?), true);
        let iterations = std::iter::from_fn(|| {
            let iteration = (!header.is_empty()).then(|| take(&mut header))?;
            iteration.inspect_err(|_| is_whole = false).ok()
        });
        let time = Time::at(epoch, iterations);
        is_whole.then_some(Contents { channel, time, count, records }).ok_or(Malformed)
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
            let (header, mut bytes) = (Header::new(channel.into(), &time), Vec::new());
            let frame = header.wrap(WorkerId(worker), count, &records);
            frame.write(true, &mut bytes);
            let first = bytes.len();
            frame.write(false, &mut bytes);
            prop_assert!(Frames::new(&bytes[first..]).take().is_err());
            let mut frames = Frames::new(&bytes);
            for _ in 0..2 {
                let frame = frames.take().unwrap().unwrap();
                let opened = frame.open().unwrap();
                prop_assert_eq!((frame.worker.0, opened.channel), (worker, channel.into()));
                prop_assert_eq!((&opened.time, opened.count, opened.records), (&time, count, &records[..]));
            }
            prop_assert!(frames.take().unwrap().is_none());
        }

        #[test]
        fn no_bytes_cause_a_panic(bytes: Vec<u8>) {
            let mut frames = Frames::new(&bytes);
            while let Ok(Some(frame)) = frames.take() {
                let _ = frame.open();
            }
        }
    }
}
