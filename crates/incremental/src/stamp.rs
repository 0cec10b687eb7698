//! The iterations of all the loops around a change, packed into one number.
//!
//! The loops share 64 bits equally, outermost highest. So one type serves every depth, and a dataflow
//! can be put together while the program runs.

use std::iter::successors;

use tidewater_dataflow::{Capability, Scope, Time};

/// Iterations, as some [`Depth`] packs them. Outside every loop it is 0.
pub(crate) type Stamp = u64;

/// How many loops are around a scope, which decides how its stamps are packed.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Depth {
    loops: u32,
    bits: u32,
}

impl Depth {
    pub fn of(scope: &Scope) -> Self {
        let loops = successors(scope.parent(), Scope::parent).count() as u32;
        Self { loops, bits: Stamp::BITS / loops.max(2) }
    }

    pub fn stamp(self, time: &Time) -> Stamp {
        self.pack(time.iterations().iter().copied())
    }

    /// A capability for `stamp`, which must be at or after the time of the one that is `held`.
    pub fn delay(self, held: &Capability, stamp: Stamp) -> Capability {
        held.delayed(Time::at(held.epoch(), self.unpack(stamp)))
    }

    /// The earliest stamp that is at or after both, in every loop.
    #[inline]
    pub fn least_upper_bound(self, one: Stamp, other: Stamp) -> Stamp {
        if self.loops <= 1 {
            return one.max(other);
        }
        let masks = (0..self.loops).map(|place| self.largest() << (place * self.bits));
        masks.map(|mask| (one & mask).max(other & mask)).sum()
    }

    /// A stamp of the scope `outer` as it enters this one, at iteration 0 of the loops between.
    #[inline]
    pub fn entered(self, outer: Depth, stamp: Stamp) -> Stamp {
        if stamp == 0 || self == outer { stamp } else { self.pack(outer.unpack(stamp)) }
    }

    #[inline]
    fn largest(self) -> Stamp {
        (1 << self.bits) - 1
    }

    fn pack(self, mut iterations: impl Iterator<Item = u32>) -> Stamp {
        (0..self.loops).fold(0, |stamp, _| {
            let iteration = Stamp::from(iterations.next().unwrap_or(0));
            assert!(
                iteration <= self.largest(),
                "a loop reached iteration {iteration}, but loops that are nested {} deep may each \
                 have only {}: nest fewer loops",
                self.loops,
                self.largest(),
            );
            stamp << self.bits | iteration
        })
    }

    fn unpack(self, stamp: Stamp) -> impl Iterator<Item = u32> {
        (0..self.loops)
            .rev()
            .map(move |place| (stamp >> (place * self.bits) & self.largest()) as u32)
    }
}
