//! How large a state is that has grown since most of its images were saved.
//!
//! Only images show the size, so [the checkpoint's figure](Checkpoint::image_bytes) lags by up to a turn of the segments.
//! Once images have been coming out far larger than that figure foretold, **the latest few count instead, as a sample.**
//! Each node keeps this for itself, and one that has restarted has it again after the next increment.

use tidewater_progress::SegmentSet;

use crate::{Checkpoint, Cut};

/// About so many of the latest images make the sample.
const SAMPLED_SEGMENTS: f64 = 8.0;

#[derive(Default)]
pub(crate) struct Growth {
    /// The sealed checkpoint, and its figure.
    last: Option<(Cut, u64)>,
    /// Over about one turn of the segments: what their images were expected to take, and how much more they did.
    expected: f64,
    surplus: f64,
    /// The bytes of the sample, and its share of the segments.
    sample: (f64, f64),
}

impl Growth {
    pub fn follow(&mut self, sealed: &Checkpoint) {
        let last = self.last.replace((sealed.cut(), sealed.image_bytes()));
        if let Some((_, before)) = last.filter(|it| it.0 != sealed.cut()) {
            self.add(sealed.images().len(), before as f64, sealed.image_bytes() as f64);
        }
    }

    /// The images of so many `segments` have taken the figure from `before` to `after`.
    fn add(&mut self, segments: usize, before: f64, after: f64) {
        let share = segments as f64 / SegmentSet::COUNT as f64;
        self.expected = self.expected * (1.0 - share) + before * share;
        self.surplus = self.surplus * (1.0 - share) + after - before;
        let (kept, (bytes, of)) =
            ((1.0 - segments as f64 / SAMPLED_SEGMENTS).max(0.0), self.sample);
        self.sample = (bytes * kept + after - before * (1.0 - share), of * kept + share);
    }

    /// An image is half a turn old on average, and the disks allow for a state that is an eighth larger.
    pub fn is_fast(&self) -> bool {
        self.surplus > self.expected / 4.0
    }

    /// About what a full save would take now. A state is never larger than its chain.
    pub fn state_bytes(&self, sealed: &Checkpoint) -> u64 {
        self.sampled_bytes().clamp(sealed.image_bytes(), sealed.bytes())
    }

    /// A map's segments differ by a factor of two, so the figure is better than a sample unless it has fallen behind.
    fn sampled_bytes(&self) -> u64 {
        if self.is_fast() { (self.sample.0 / self.sample.1) as u64 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figure and the sample, after increments with two images of a state that has each of these sizes.
    fn after(sizes: impl Iterator<Item = f64>) -> (u64, u64) {
        let (mut growth, mut figure) = (Growth::default(), 1000.0);
        for size in sizes {
            let before = figure;
            figure += (size - before) / 64.0;
            growth.add(2, before, figure);
        }
        (figure as u64, growth.sampled_bytes())
    }

    #[test]
    fn a_state_that_doubles_within_a_third_of_a_turn_is_seen_to() {
        let (figure, sampled) = after((1..=20).map(|it| 1000.0 + 50.0 * f64::from(it)));
        assert!(figure < 1200 && (1800..=2000).contains(&sampled), "{figure}, {sampled}");
    }

    #[test]
    fn neither_uneven_segments_nor_a_lack_of_images_look_like_growth() {
        let uneven = (0..200).map(|it| 667.0 + f64::from(it % 64) * 667.0 / 63.0);
        assert!((0..200).all(|count| after(uneven.clone().take(count)).1 == 0));
    }
}
