//! How the large tables are written into a checkpoint.
//!
//! They are nearly all ids, which no general compressor can shorten. But ids in order differ by
//! little, those made from a clock share their high bits, and an account's ring or parent is often
//! one of its neighbours. Everything else is a small number.
//!
//! The invariant: any entry reads back as it was. What is unusual only takes more room.

mod bits;
#[cfg(test)]
mod tests;

use std::hint::black_box;
use std::io;

use tidewater::{Epoch, Packing};

use self::bits::{Reader, Writer, width_of};
use super::account::{Account, Handle, Hold, Link, Mark, Place};
use super::feed::runs;
use super::id_map::{Entry, IdMap, Page, Value, touch};
use super::small_ring::SmallRing;
use super::stage::Part;

/// A key of some table, and its value.
pub trait Packed: Sized {
    /// The id in the key. Those of a run are written together, and the rest may refer to it.
    fn id(&self) -> u64;
    /// Brings the value into the cache. Doing that for a whole run first lets the misses overlap.
    fn touch(&self) {}
    fn pack(&self, out: &mut Writer);
    fn unpack(id: u64, bits: &mut Reader) -> Self;
}

/// What is kept with each id of a page.
pub trait PackedValue: Value {
    fn pack(self, out: &mut Writer);
    fn unpack(bits: &mut Reader) -> Self;
}

/// The packing of a table.
pub fn packing<K, V>() -> Packing<K, V>
where
    (K, V): Packed,
{
    Packing { pack: pack_run, unpack: unpack_run, longest_run: 16 }
}

fn pack_run<T: Packed>(run: &[&T], bytes: &mut Vec<u8>) {
    run.iter().for_each(|entry| entry.touch());
    let (mut out, first) = (Writer::new(bytes), run[0].id());
    let width = width_of(run.iter().map(|entry| entry.id() ^ first));
    out.bits(first, u64::BITS);
    run[0].pack(&mut out);
    out.small(run.len() as u32 - 1);
    out.width(width);
    for entry in &run[1..] {
        out.bits(entry.id() ^ first, width);
        entry.pack(&mut out);
    }
    out.finish();
}

fn unpack_run<T: Packed>(bytes: &mut &[u8], entries: &mut Vec<T>) -> io::Result<()> {
    let mut bits = Reader::new(bytes);
    let first = bits.bits(u64::BITS);
    entries.push(T::unpack(first, &mut bits));
    let (others, width) = (bits.count(), bits.width());
    entries.extend((0..others).map(|_| T::unpack(bits.bits(width) ^ first, &mut bits)));
    *bytes = bits.finish()?;
    Ok(())
}

/// Writes a list of ascending ids: its length, the first near `known`, and the gaps at one width.
/// `rest` writes whatever else each item holds.
#[inline]
fn pack_list<T>(
    items: &[T],
    known: u64,
    out: &mut Writer,
    id: impl Fn(&T) -> u64,
    rest: impl Fn(&T, &mut Writer),
) {
    out.small(items.len() as u32);
    let Some(first) = items.first() else { return };
    out.near(id(first), known);
    rest(first, out);
    if items.len() > 1 {
        let gaps = items.array_windows().map(|[low, high]| id(high).wrapping_sub(id(low)));
        let width = width_of(gaps.clone());
        out.width(width);
        for (gap, item) in gaps.zip(&items[1..]) {
            out.bits(gap, width);
            rest(item, out);
        }
    }
}

/// Fills a list whose length has been read.
#[inline]
fn unpack_list<T>(
    items: &mut [T],
    known: u64,
    bits: &mut Reader,
    item: impl Fn(u64, &mut Reader) -> T,
) {
    let [first, others @ ..] = items else { return };
    let mut id = bits.near(known);
    *first = item(id, bits);
    if !others.is_empty() {
        let width = bits.width();
        for other in others {
            id = id.wrapping_add(bits.bits(width));
            *other = item(id, bits);
        }
    }
}

#[inline]
fn pack_page<V: PackedValue>(page: &Page<V>, known: u64, out: &mut Writer) {
    pack_list(page, known, out, Entry::id, |entry, out| entry.value.pack(out));
}

#[inline]
fn unpack_page<V: PackedValue>(known: u64, bits: &mut Reader) -> Page<V> {
    let mut page = Page::blank(bits.count());
    unpack_list(&mut page, known, bits, |id, bits| Entry::new(id, V::unpack(bits)));
    page
}

impl PackedValue for bool {
    #[inline]
    fn pack(self, out: &mut Writer) {
        out.bits(self.into(), 1);
    }

    #[inline]
    fn unpack(bits: &mut Reader) -> Self {
        bits.bits(1) == 1
    }
}

// A new field would be lost without a word.
const _: () = assert!(size_of::<Link>() == 2);

impl PackedValue for Link {
    #[inline]
    fn pack(self, out: &mut Writer) {
        out.small((self.sum.wrapping_sub(1) as u8).into());
        out.small(self.rank().map_or(0, |rank| rank + 1));
    }

    #[inline]
    fn unpack(bits: &mut Reader) -> Self {
        Link::new((bits.small() as i8).wrapping_add(1), bits.small().checked_sub(1))
    }
}

/// The kinds of place, in two bits.
const HELD: u64 = 0;
const SMALL: u64 = 1;
const SMALL_OF_ITS_OWN: u64 = 2;
const OTHER: u64 = 3;

/// A parent is looked for among so many links. One further on would be no shorter than its mark.
const LIKELY_PARENTS: usize = 16;

impl Packed for (u64, Account) {
    fn id(&self) -> u64 {
        self.0
    }

    fn touch(&self) {
        self.1.links.touch();
    }

    #[inline]
    fn pack(&self, out: &mut Writer) {
        let (id, Account { place, links: IdMap(links) }) = self;
        pack_page(links, *id, out);
        match *place {
            Place::Held(Hold { ring, parent, rank, flooding: None }) => {
                out.bits(HELD, 2);
                let width = width_of([ring.0]);
                out.small(width);
                out.bits(ring.0, width);
                out.small(rank);
                let mut marks = links.iter().take(LIKELY_PARENTS).map(|link| Mark::of(link.id()));
                match marks.position(|mark| mark == parent) {
                    Some(position) => out.small(position as u32),
                    None => {
                        out.small(links.len().min(LIKELY_PARENTS) as u32);
                        out.bits(parent.0.into(), u16::BITS);
                    }
                }
            }
            Place::Small(name) if name == *id => out.bits(SMALL_OF_ITS_OWN, 2),
            Place::Small(name) => {
                out.bits(SMALL, 2);
                // A ring is named for its smallest account, which would be the first neighbour.
                let is_first = links.first().is_some_and(|link| link.id() == name);
                is_first.pack(out);
                if !is_first {
                    out.near(name, *id);
                }
            }
            other => {
                out.bits(OTHER, 2);
                out.record(&other);
            }
        }
    }

    #[inline]
    fn unpack(id: u64, bits: &mut Reader) -> Self {
        let links: Page<Link> = unpack_page(id, bits);
        let place = match bits.bits(2) {
            HELD => {
                let width = bits.small().min(u64::BITS);
                let (ring, rank) = (Handle(bits.bits(width)), bits.small());
                let parent =
                    match links[..links.len().min(LIKELY_PARENTS)].get(bits.small() as usize) {
                        Some(link) => Mark::of(link.id()),
                        None => Mark(bits.bits(u16::BITS) as u16),
                    };
                Place::Held(Hold { ring, parent, rank, flooding: None })
            }
            SMALL_OF_ITS_OWN => Place::Small(id),
            SMALL if bool::unpack(bits) => {
                Place::Small(links.first().map_or_else(|| bits.fail(), Entry::id))
            }
            SMALL => Place::Small(bits.near(id)),
            _ => bits.record().unwrap_or_default(),
        };
        (id, Account { place, links: IdMap(links) })
    }
}

impl<V: PackedValue> Packed for ((u64, u64), Page<V>) {
    fn id(&self) -> u64 {
        self.0.0
    }

    fn touch(&self) {
        touch(&self.1);
    }

    fn pack(&self, out: &mut Writer) {
        let ((_, lowest), page) = self;
        out.bits(*lowest, u64::BITS);
        pack_page(page, *lowest, out);
    }

    fn unpack(owner: u64, bits: &mut Reader) -> Self {
        let lowest = bits.bits(u64::BITS);
        ((owner, lowest), unpack_page(lowest, bits))
    }
}

impl Packed for (u64, SmallRing) {
    fn id(&self) -> u64 {
        self.0
    }

    fn touch(&self) {
        black_box((self.1.members.first().copied(), self.1.links.first().copied()));
    }

    fn pack(&self, out: &mut Writer) {
        let (name, SmallRing { members, links }) = self;
        pack_list(members, *name, out, |&id| id, |_, _| {});
        let width = width_of(links.iter().map(|&(low, high)| (low | high).into()));
        out.small(links.len() as u32);
        out.small(width);
        for &(low, high) in links {
            out.bits(u64::from(low) | u64::from(high) << width, 2 * width);
        }
    }

    fn unpack(name: u64, bits: &mut Reader) -> Self {
        let mut members: Box<[u64]> = vec![0; bits.count()].into();
        unpack_list(&mut members, name, bits, |id, _| id);
        let (count, width) = (bits.count(), bits.small().min(u8::BITS));
        let links = (0..count).map(|_| (bits.bits(width) as u8, bits.bits(width) as u8)).collect();
        (name, SmallRing { members, links })
    }
}

/// A chunk of the feed's arrivals.
impl Packed for (((Epoch, Part), u32), Vec<u64>) {
    fn id(&self) -> u64 {
        self.0.0.0.0
    }

    fn pack(&self, out: &mut Writer) {
        let (((_, part), number), arrivals) = self;
        (*part == Part::Late).pack(out);
        out.small(*number);
        out.small(runs(arrivals).count() as u32);
        let mut known = 0;
        for (ring, accounts) in runs(arrivals) {
            out.near(ring.0, 0);
            pack_list(accounts, known, out, |&id| id, |_, _| {});
            known = accounts.first().copied().unwrap_or(known);
        }
    }

    fn unpack(epoch: u64, bits: &mut Reader) -> Self {
        let part = if bool::unpack(bits) { Part::Late } else { Part::Early };
        let (number, mut arrivals, mut known) = (bits.small(), Vec::new(), 0);
        for _ in 0..bits.count() {
            let (ring, count, start) = (bits.near(0), bits.count(), arrivals.len() + 2);
            arrivals.extend([ring, count as u64]);
            arrivals.resize(start + count, 0);
            unpack_list(&mut arrivals[start..], known, bits, |id, _| id);
            known = arrivals.get(start).copied().unwrap_or(known);
        }
        arrivals.shrink_to_fit();
        (((Epoch(epoch), part), number), arrivals)
    }
}
