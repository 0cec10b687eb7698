//! A queue of batches in which every producer gets an equal share of the bytes that leave.
//!
//! This is self-clocked fair queueing. Each batch is tagged with where it would end if every
//! producer's bytes were served at the same rate, and the lowest tag leaves first. So a producer's
//! batches keep their order, a small batch passes another producer's large ones, and none starves.

use std::collections::{BTreeMap, HashMap};

/// A batch's place in the queue: its tag, and then its order of arrival.
pub(super) type Place = (u64, u64);

pub(super) struct FairQueue<T> {
    entries: BTreeMap<Place, Entry<T>>,
    /// Only the producers that have something waiting.
    producers: HashMap<String, Share>,
    /// The tag of the last batch to leave.
    clock: u64,
    arrivals: u64,
    bytes: usize,
}

struct Entry<T> {
    producer: String,
    bytes: usize,
    item: T,
}

#[derive(Default)]
struct Share {
    batches: usize,
    last_tag: u64,
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        let (entries, producers) = Default::default();
        FairQueue { entries, producers, clock: 0, arrivals: 0, bytes: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether `producer` has nothing waiting, and asks for far less than those that have.
    pub(super) fn is_light(&self, producer: &str, bytes: usize) -> bool {
        !self.producers.contains_key(producer) && 2 * bytes * self.producers.len() <= self.bytes
    }

    pub(super) fn push(&mut self, producer: &str, bytes: usize, item: T) -> Place {
        let share = self.producers.entry(producer.to_owned()).or_default();
        share.batches += 1;
        share.last_tag = share.last_tag.max(self.clock) + bytes as u64;
        self.arrivals += 1;
        self.bytes += bytes;
        let place = (share.last_tag, self.arrivals);
        self.entries.insert(place, Entry { producer: producer.to_owned(), bytes, item });
        place
    }

    /// Takes the next batch and its size, if `fits` accepts that size.
    pub(super) fn pop_if(&mut self, fits: impl FnOnce(usize) -> bool) -> Option<(usize, T)> {
        let (&place, _) = self.entries.first_key_value().filter(|(_, it)| fits(it.bytes))?;
        self.clock = place.0;
        self.remove(place)
    }

    pub(super) fn remove(&mut self, place: Place) -> Option<(usize, T)> {
        let Entry { producer, bytes, item } = self.entries.remove(&place)?;
        self.bytes -= bytes;
        let share = self.producers.get_mut(&producer).expect("every entry has a share");
        share.batches -= 1;
        if share.batches == 0 {
            self.producers.remove(&producer);
        }
        Some((bytes, item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_batch_passes_a_backfill_and_small_batches_cannot_starve_a_large_one() {
        let mut queue = FairQueue::new();
        (0..3).for_each(|_| _ = queue.push("backfill", 1000, "backfill"));
        let next = |queue: &mut FairQueue<_>| {
            queue.push("live", 300, "live");
            queue.pop_if(|_| true).unwrap().1
        };
        let order = [(); 5].map(|()| next(&mut queue));
        assert_eq!(order, ["live", "live", "live", "backfill", "live"]);
    }
}
