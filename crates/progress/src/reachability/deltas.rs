//! Changes to the counts of pointstamps.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::counts;
use crate::{Location, Time, varint};

/// A time at a location: where and when some work is outstanding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pointstamp {
    /// Where the work is.
    pub location: Location,
    /// Its logical time.
    pub time: Time,
}

/// A sum of changes to counts. Changes to one pointstamp cancel; those to different ones never do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Deltas {
    sums: BTreeMap<Pointstamp, i64>,
}

impl Deltas {
    /// Adds `delta` to the count of `time` at `location`.
    pub fn add(&mut self, location: Location, time: Time, delta: i64) {
        counts::add(&mut self.sums, Pointstamp { location, time }, delta);
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
        } else {
            other.into_iter().for_each(|(at, delta)| self.add(at.location, at.time, delta));
        }
    }

    /// The net change at one pointstamp.
    pub fn get(&self, pointstamp: &Pointstamp) -> i64 {
        self.sums.get(pointstamp).copied().unwrap_or(0)
    }

    /// Whether everything has cancelled out.
    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    /// Each pointstamp with its net change.
    pub fn iter(&self) -> impl Iterator<Item = (&Pointstamp, i64)> {
        self.sums.iter().map(|(pointstamp, delta)| (pointstamp, *delta))
    }
}

impl IntoIterator for Deltas {
    type Item = (Pointstamp, i64);
    type IntoIter = std::collections::btree_map::IntoIter<Pointstamp, i64>;

    fn into_iter(self) -> Self::IntoIter {
        self.sums.into_iter()
    }
}

impl BorshSerialize for Deltas {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        varint::write(&(self.sums.len() as u64), writer)?;
        self.iter().try_for_each(|(at, delta)| {
            varint::write(&at.location.0, writer)?;
            at.time.serialize(writer)?;
            varint::write_signed(delta, writer)
        })
    }
}

impl BorshDeserialize for Deltas {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count: u32 = varint::read(reader)?;
        let sums = (0..count).map(|_| {
            let location = Location(varint::read(reader)?);
            let time = Time::deserialize_reader(reader)?;
            Ok((Pointstamp { location, time }, varint::read_signed(reader)?))
        });
        Ok(Self { sums: sums.collect::<io::Result<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Epoch;

    proptest! {
        #[test]
        fn deltas_of_every_magnitude_survive_the_wire(
            changes in prop::collection::vec(any::<(u32, u64, Vec<u32>, i64)>(), 0..4),
            shift in 0..64u32,
        ) {
            let mut deltas = Deltas::default();
            for (location, epoch, iterations, delta) in changes {
                let time = Time::at(Epoch(epoch >> shift), iterations);
                deltas.add(Location(location >> (shift / 2)), time, delta >> shift);
            }
            prop_assert_eq!(Deltas::try_from_slice(&borsh::to_vec(&deltas)?)?, deltas);
        }
    }
}
