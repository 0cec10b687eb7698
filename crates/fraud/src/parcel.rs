//! Rows on their way to the registrars of their ids.
//!
//! A row passes two registrars. All that one worker has for another go as one record, and are read where they lie.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::{Router, Tuning, WorkerId};

use crate::code::registrar;
use crate::inputs::Says;

/// A parcel ends once it has so many bytes. Tests take few, so that they have many.
const FULL_BYTES: Tuning<usize> = Tuning::new(60 << 10, 256);
/// About what a row of two UUIDs takes.
const USUAL_ROW_BYTES: usize = 112;
const PACKED_HERE: &str = "a worker of this build packed it";

/// A code, and whether it may be provisional.
pub type Named = (u64, bool);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub to: WorkerId,
    rows: u32,
    bytes: Vec<u8>,
}

/// A row for the registrar of `text`.
pub struct Traveller<'a, R> {
    pub first_choice: u64,
    pub text: &'a [u8],
    pub rest: R,
    pub says: Says,
}

/// The row's other account: the second one's text if it has one, or the first one's code.
pub trait Rest<'a> {
    fn write(self, bytes: &mut Vec<u8>);

    fn read(bytes: &mut &'a [u8]) -> Self;
}

pub struct Packer {
    router: Router,
    /// One for each worker.
    open: Vec<Parcel>,
    full: Vec<Parcel>,
    /// The bytes that each is expected to get.
    share: usize,
}

impl Parcel {
    pub fn rows_in(parcels: &[Self]) -> usize {
        parcels.iter().map(|it| it.rows as usize).sum()
    }

    #[inline]
    pub fn rows<'a, R: Rest<'a>>(&'a self) -> impl Iterator<Item = Traveller<'a, R>> {
        let mut bytes = &self.bytes[..];
        (0..self.rows).map(move |_| Traveller {
            first_choice: take(&mut bytes),
            text: take_text(&mut bytes),
            rest: R::read(&mut bytes),
            says: take(&mut bytes),
        })
    }

    fn empty(to: WorkerId) -> Self {
        Self { to, rows: 0, bytes: Vec::new() }
    }
}

impl Packer {
    /// For about so many `rows`.
    pub fn new(router: Router, rows: usize) -> Self {
        let open = Vec::from_iter((0..router.workers()).map(WorkerId).map(Parcel::empty));
        let share = (rows.div_ceil(open.len()) * USUAL_ROW_BYTES).min(FULL_BYTES.get() + 1024);
        Self { router, open, full: Vec::new(), share }
    }

    #[inline]
    pub fn add<'a>(&mut self, first_choice: u64, text: &[u8], rest: impl Rest<'a>, says: &Says) {
        let parcel = &mut self.open[registrar(&self.router, &first_choice).index()];
        if parcel.rows == 0 {
            parcel.bytes.reserve(self.share);
        }
        parcel.rows += 1;
        put(&first_choice, &mut parcel.bytes);
        put_text(text, &mut parcel.bytes);
        rest.write(&mut parcel.bytes);
        put(says, &mut parcel.bytes);
        if parcel.bytes.len() >= FULL_BYTES.get() {
            self.full.push(std::mem::replace(parcel, Parcel::empty(parcel.to)));
        }
    }

    pub fn finish(mut self) -> Vec<Parcel> {
        self.full.extend(self.open.into_iter().filter(|it| it.rows > 0));
        self.full
    }
}

/// No id is empty.
impl<'a> Rest<'a> for Option<&'a [u8]> {
    #[inline]
    fn write(self, bytes: &mut Vec<u8>) {
        put_text(self.unwrap_or_default(), bytes);
    }

    #[inline]
    fn read(bytes: &mut &'a [u8]) -> Self {
        Some(take_text(bytes)).filter(|it| !it.is_empty())
    }
}

impl Rest<'_> for Named {
    #[inline]
    fn write(self, bytes: &mut Vec<u8>) {
        put(&self, bytes);
    }

    #[inline]
    fn read(bytes: &mut &[u8]) -> Self {
        take(bytes)
    }
}

#[inline]
pub fn put(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("a vector takes any bytes");
}

#[inline]
pub fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> T {
    T::deserialize(bytes).expect(PACKED_HERE)
}

#[inline]
fn put_text(text: &[u8], bytes: &mut Vec<u8>) {
    bytes.push(u8::try_from(text.len()).expect("its batch was checked"));
    bytes.extend_from_slice(text);
}

#[inline]
fn take_text<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let length = *bytes.split_off_first().expect(PACKED_HERE);
    bytes.split_off(..usize::from(length)).expect(PACKED_HERE)
}
