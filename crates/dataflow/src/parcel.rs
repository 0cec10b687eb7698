//! Records on their way between workers.
//!
//! A parcel is some records of one channel and one time, for one worker. Parcels lie end to end in
//! plain bytes, so a node can merge, relay and deliver them without knowing the records' type. With
//! hundreds of workers most parcels hold a record or two, so the header's numbers are varints.
//!
//! ```text
//! worker · length ┃ channel · epoch · depth · iterations… ┃ count · records…
//!    envelope     ┃                label                  ┃
//! ```

use tidewater_progress::{Epoch, Time, WorkerId};

/// Bytes that are not parcels of this dataflow.
#[derive(Debug)]
pub(crate) struct Garbled;

/// A parcel as a node sees it.
pub(crate) struct Parcel<'a> {
    pub worker: WorkerId,
    /// The whole parcel, for passing on.
    pub bytes: &'a [u8],
    contents: &'a [u8],
}

/// A parcel as its worker sees it.
pub(crate) struct Contents<'a> {
    pub channel: usize,
    pub time: Time,
    pub count: u32,
    pub records: &'a [u8],
}

/// The part of a header that all parcels of one batch share.
pub(crate) struct Label(Vec<u8>);

impl Label {
    pub fn new(channel: usize, time: &Time) -> Self {
        let mut label = Vec::with_capacity(16);
        let head = [channel as u64, time.epoch().0, time.depth() as u64];
        let iterations = time.iterations().iter().copied().map(u64::from);
        head.into_iter().chain(iterations).for_each(|number| put(number, &mut label));
        Self(label)
    }

    /// Appends a parcel of `count` encoded `records` to `parcels`.
    pub fn wrap(&self, worker: WorkerId, count: u32, records: &[u8], parcels: &mut Vec<u8>) {
        let count_length = (count | 1).ilog2() as usize / 7 + 1;
        put(worker.0.into(), parcels);
        put((self.0.len() + count_length + records.len()) as u64, parcels);
        parcels.extend_from_slice(&self.0);
        put(count.into(), parcels);
        parcels.extend_from_slice(records);
    }
}

impl<'a> Parcel<'a> {
    /// Takes the first parcel off the front of `parcels`.
    #[inline]
    pub fn take(parcels: &mut &'a [u8]) -> Result<Self, Garbled> {
        let whole = *parcels;
        let worker = WorkerId(take(parcels)?);
        let length = take(parcels)?;
        let contents = parcels.split_off(..length).ok_or(Garbled)?;
        Ok(Self { worker, bytes: &whole[..whole.len() - parcels.len()], contents })
    }

    #[inline]
    pub fn open(&self) -> Result<Contents<'a>, Garbled> {
        let rest = &mut { self.contents };
        let (channel, epoch, depth) = (take(rest)?, Epoch(take(rest)?), take::<u16>(rest)?);
        let time = Time::at(epoch, (0..depth).map_while(|_| take(rest).ok()));
        if time.depth() != usize::from(depth) {
            return Err(Garbled);
        }
        Ok(Contents { channel, time, count: take(rest)?, records: rest })
    }
}

#[inline]
fn put(mut number: u64, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline]
fn take<N: TryFrom<u64>>(bytes: &mut &[u8]) -> Result<N, Garbled> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first().ok_or(Garbled)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return N::try_from(number).map_err(|_| Garbled);
        }
    }
    Err(Garbled)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_parcel_opens_to_what_was_wrapped(
            (worker, channel, epoch, count, shift) in any::<(u32, u16, u64, u32, u8)>(),
            iterations: Vec<u32>,
            records: Vec<u8>,
        ) {
            let (time, count) = (Time::at(Epoch(epoch), iterations), count >> (shift % 32));
            let mut bytes = Vec::new();
            Label::new(channel.into(), &time).wrap(WorkerId(worker), count, &records, &mut bytes);
            let parcel = Parcel::take(&mut &bytes[..]).unwrap();
            prop_assert_eq!((parcel.worker.0, parcel.bytes), (worker, &bytes[..]));
            let opened = parcel.open().unwrap();
            prop_assert_eq!((opened.channel, opened.time), (channel.into(), time));
            prop_assert_eq!((opened.count, opened.records), (count, &records[..]));
        }

        #[test]
        fn no_bytes_cause_a_panic(bytes: Vec<u8>) {
            let _ = Parcel::take(&mut &bytes[..]).and_then(|parcel| parcel.open());
        }
    }
}
