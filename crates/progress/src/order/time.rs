//! Logical times, and what a path through the graph does to them.
//!
//! A time is an epoch and one iteration count for each loop around it. Times are compared
//! coordinate by coordinate, so iteration 3 of epoch 8 is neither before nor after iteration 30 of
//! epoch 7. That is what lets many epochs go round one loop at once, each at its own pace.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::{Epoch, varint};

/// An epoch, and an iteration for each enclosing loop, outermost first.
///
/// The order that matters is the partial one, [`Time::at_or_before`]. `Ord` is a total order that
/// agrees with it wherever it decides, so that times can be sorted and used as keys.
///
/// ```
/// use tidewater_progress::{Epoch, Time};
/// let (deep, new) = (Time::at(Epoch(7), [30]), Time::at(Epoch(8), [3]));
/// assert!(!deep.at_or_before(&new) && !new.at_or_before(&deep));
/// ```
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time {
    epoch: Epoch,
    iterations: SmallVec<[u32; 4]>,
}

/// The least that any path between two locations of one scope adds to that scope's iteration.
///
/// An inner loop gives back the time it was given, and nothing but an input moves to a later
/// epoch. So within a scope a path can only add to the last coordinate, and one number sums it up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Summary(pub u32);

impl Summary {
    /// The summary of a path that leaves times as they are.
    pub const SAME: Self = Self(0);

    /// The summary of this path followed by another.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        Self(self.0.saturating_add(next.0))
    }
}

impl Time {
    /// A time outside every loop.
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, iterations: SmallVec::new() }
    }

    /// A time inside as many loops as there are `iterations`.
    pub fn at(epoch: Epoch, iterations: impl IntoIterator<Item = u32>) -> Self {
        Self { epoch, iterations: iterations.into_iter().collect() }
    }

    /// The epoch that this time belongs to.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The iteration of each enclosing loop, outermost first.
    pub fn iterations(&self) -> &[u32] {
        &self.iterations
    }

    /// The iteration of the innermost loop, or 0 outside every loop.
    pub fn iteration(&self) -> u32 {
        self.iterations.last().copied().unwrap_or(0)
    }

    /// How many loops enclose this time.
    pub fn depth(&self) -> usize {
        self.iterations.len()
    }

    /// Whether no coordinate of this time is greater than the same coordinate of `other`.
    ///
    /// Times of different depths are compared on the coordinates that they share.
    pub fn at_or_before(&self, other: &Self) -> bool {
        let mut pairs = self.iterations.iter().zip(&other.iterations);
        self.epoch <= other.epoch && pairs.all(|(mine, theirs)| mine <= theirs)
    }

    /// This time as it enters a loop: at iteration 0.
    #[must_use]
    pub fn entered(&self) -> Self {
        let mut inner = self.clone();
        inner.iterations.push(0);
        inner
    }

    /// This time as seen from a scope `depth` loops deep, which knows nothing of the loops within.
    #[must_use]
    pub fn truncated(&self, depth: usize) -> Self {
        let kept = &self.iterations[..depth.min(self.depth())];
        Self { epoch: self.epoch, iterations: SmallVec::from_slice(kept) }
    }

    /// This time at the far end of a path.
    #[must_use]
    pub fn advanced(&self, summary: Summary) -> Self {
        let mut later = self.clone();
        if let Some(iteration) = later.iterations.last_mut() {
            *iteration = iteration.saturating_add(summary.0);
        }
        later
    }
}

impl Clone for Time {
    fn clone(&self) -> Self {
        // The derived clone goes element by element; times are cloned on every hot path.
        Self { epoch: self.epoch, iterations: SmallVec::from_slice(&self.iterations) }
    }
}

impl From<Epoch> for Time {
    fn from(epoch: Epoch) -> Self {
        Self::new(epoch)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "({}", self.epoch)?;
        for iteration in &self.iterations {
            write!(formatter, ", {iteration}")?;
        }
        write!(formatter, ")")
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl BorshSerialize for Time {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let depth = u16::try_from(self.depth()).map_err(io::Error::other)?;
        varint::write(&self.epoch.0, writer)?;
        varint::write(&depth, writer)?;
        self.iterations.iter().try_for_each(|iteration| varint::write(iteration, writer))
    }
}

impl BorshDeserialize for Time {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut time = Self::new(Epoch(varint::read(reader)?));
        for _ in 0..varint::read::<u16, _>(reader)? {
            time.iterations.push(varint::read(reader)?);
        }
        Ok(time)
    }
}
