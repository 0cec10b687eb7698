//! A growing array that is never copied once it is large.
//!
//! The allocator grows a block by copying it, which for gigabytes takes a second and twice the memory. So a
//! large array is a mapping of its own, which the kernel grows by moving page tables. Room that was never
//! written takes no memory.
//!
//! The invariant: `start` points to `room` elements that `memory` owns, and those from `len` on are zero.

use std::alloc::{Layout, handle_alloc_error};
use std::io;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::{MmapMut, MmapOptions};

const HUGE_PAGE: usize = 2 << 20;

/// A growing array of plain values that is never copied once it is large, so that no step is long. It is not saved.
pub struct Array<T> {
    start: *mut T,
    len: usize,
    room: usize,
    memory: Memory<T>,
}

enum Memory<T> {
    Small(Vec<T>),
    Mapped(MmapMut),
}

impl<T: Pod> Default for Array<T> {
    fn default() -> Self {
        Self::zeros(0)
    }
}

impl<T: Pod> Array<T> {
    /// So many elements whose bytes are all zero.
    pub fn zeros(len: usize) -> Self {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= 4096) };
        let mut elements = Vec::new();
        let start = elements.as_mut_ptr();
        let mut array = Self { start, len: 0, room: 0, memory: Memory::Small(elements) };
        array.grow_to(len);
        array
    }

    /// Appends zeros until there are at least `len` elements.
    #[inline]
    pub fn grow_to(&mut self, len: usize) {
        if len > self.room {
            self.make_room(len.max(2 * self.room));
        }
        self.len = self.len.max(len);
    }

    /// Gives the system back each huge page that has only zeros. No element changes. A smaller part would come back
    /// in small pages, which are slow.
    #[allow(unsafe_code, reason = "memmap2 cannot tell that the pages hold nothing")]
    pub fn release_zeros(&mut self) {
        #[cfg(target_os = "linux")]
        if let Memory::Mapped(map) = &self.memory {
            let first = map.as_ptr().align_offset(HUGE_PAGE);
            let is_zero = |some: &[u8]| some.iter().fold(0, |any, it| any | it) == 0;
            let end = (self.len * size_of::<T>()).min(map.len() - HUGE_PAGE + 1);
            for start in (first..end).step_by(HUGE_PAGE) {
                if map[start..][..HUGE_PAGE].chunks(4096).all(is_zero) {
                    let advice = memmap2::UncheckedAdvice::DontNeed;
                    // SAFETY: the mapping is private and anonymous, so the page goes on reading as zeros.
                    // A refusal costs only memory.
                    let _ = unsafe { map.unchecked_advise_range(advice, start, HUGE_PAGE) };
                }
            }
        }
    }

    pub(super) fn truncate(&mut self, len: usize) {
        bytemuck::fill_zeroes(&mut self[len..]);
        self.len = len;
    }

    #[cold]
    fn make_room(&mut self, room: usize) {
        let layout = Layout::array::<T>(room).expect("the array fits the address space");
        match &mut self.memory {
            Memory::Small(elements) if layout.size() <= HUGE_PAGE => {
                elements.resize(room, T::zeroed());
                self.start = elements.as_mut_ptr();
            }
            memory => {
                // The kernel aligns a mapping of whole huge pages, and can then move them unsplit.
                let start = memory.map(layout.size().next_multiple_of(HUGE_PAGE));
                self.start = start.unwrap_or_else(|_| handle_alloc_error(layout)).cast();
            }
        }
        self.room = room;
    }
}

impl<T: Pod> Memory<T> {
    /// Becomes a mapping of so many bytes that begins with what it held, and returns its start.
    fn map(&mut self, bytes: usize) -> io::Result<*mut u8> {
        let old: &[u8] = match self {
            #[cfg(target_os = "linux")]
            #[allow(unsafe_code, reason = "memmap2 cannot tell that the mapping has no file")]
            Self::Mapped(map) => {
                // SAFETY: the mapping is anonymous, so it cannot reach past the end of a file.
                unsafe { map.remap(bytes, memmap2::RemapOptions::new().may_move(true))? };
                return Ok(map.as_mut_ptr());
            }
            #[cfg(not(target_os = "linux"))]
            Self::Mapped(map) => map,
            Self::Small(elements) => bytemuck::cast_slice(elements),
        };
        let mut map = MmapOptions::new().len(bytes).no_reserve_swap().map_anon()?;
        // A kernel that has no huge pages refuses, which costs only speed.
        #[cfg(target_os = "linux")]
        let _ = map.advise(memmap2::Advice::HugePage);
        map[..old.len()].copy_from_slice(old);
        let start = map.as_mut_ptr();
        *self = Self::Mapped(map);
        Ok(start)
    }
}

#[allow(unsafe_code, reason = "a read must not ask which kind of memory it has")]
impl<T> Deref for Array<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: by the invariant, since `len <= room`, a mapping is aligned, and any bytes are a `T`.
        unsafe { std::slice::from_raw_parts(self.start, self.len) }
    }
}

#[allow(unsafe_code, reason = "a write must not ask which kind of memory it has")]
impl<T> DerefMut for Array<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as for `deref`, and nothing else refers to the memory.
        unsafe { std::slice::from_raw_parts_mut(self.start, self.len) }
    }
}

// SAFETY: it owns its elements, as a `Vec` does.
#[allow(unsafe_code, reason = "it holds a pointer")]
unsafe impl<T: Send> Send for Array<T> {}

// SAFETY: a shared reference only reads them.
#[allow(unsafe_code, reason = "it holds a pointer")]
unsafe impl<T: Sync> Sync for Array<T> {}
