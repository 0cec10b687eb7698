//! Asks for memory ahead of its use, so that many cache misses overlap.
//!
//! A prefetch instruction holds up the processor until its address is translated, which on a virtual machine
//! is most of a miss. Only those within a few hundred instructions of each other overlap. So addresses are
//! gathered first, and then asked for in a tight loop. See `journal/cost-of-a-change.md`.

use arrayvec::ArrayVec;

const LINE_BYTES: usize = 64;

/// The most values that are gathered before they are fetched.
const GATHERED: usize = 128;

/// Gathers values, and brings them into the processor's cache together.
#[derive(Default)]
pub struct Prefetcher(ArrayVec<(*const u8, usize), GATHERED>);

impl Prefetcher {
    /// Notes where `value` lies, and does not read it.
    #[inline(always)]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        if size_of_val(value) > 0 {
            self.push(std::ptr::from_ref(value).cast(), size_of_val(value));
        }
    }

    /// Notes the place just after `list`, where more will be appended.
    #[inline(always)]
    pub fn add_end<T>(&mut self, list: &[T]) {
        if !list.is_empty() {
            self.push(list.as_ptr_range().end.cast(), LINE_BYTES);
        }
    }

    /// Starts to fetch all that has been noted, and does not wait for it.
    #[inline(never)]
    pub fn fetch(&mut self) {
        let fetch = branches::prefetch_read_data::<u8, 0>;
        self.0.iter().for_each(|&(start, _)| fetch(start));
        for &(start, bytes) in &self.0 {
            let mut offset = LINE_BYTES - start.addr() % LINE_BYTES;
            while offset < bytes {
                fetch(start.wrapping_add(offset));
                offset += LINE_BYTES;
            }
        }
        self.0.clear();
    }

    #[inline(always)]
    fn push(&mut self, start: *const u8, bytes: usize) {
        self.0.push((start, bytes));
        if self.0.len() == GATHERED {
            self.fetch();
        }
    }
}

/// Starts to bring all these values into the processor's cache, and does not wait for them.
#[inline]
pub fn prefetch<'a, T: ?Sized + 'a>(values: impl IntoIterator<Item = &'a T>) {
    let mut prefetcher = Prefetcher::default();
    values.into_iter().for_each(|value| prefetcher.add(value));
    prefetcher.fetch();
}
