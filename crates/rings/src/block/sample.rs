//! A random sample of a segment's links out, which stays fair as links come and go.
//!
//! A link is in the sample if its hash falls below a threshold. Where a segment has few links out for
//! its weight, as in a tree, each is likely to be needed, and the threshold lets them all in.

use fastrand::Rng;

use super::segments::Segment;
use crate::ids::Address;
use crate::link::Link;
use crate::map::Map;

/// About how many links a sample has, if it does not have them all.
const AIMED_AT: u64 = 12;

#[derive(Clone)]
pub struct Sample {
    /// By its hash, each link and the vertex at its far end.
    links: Map<u128, (Link, Address)>,
    threshold: u32,
    /// It differs between segments, so that two neighbours do not favour the same link.
    salt: u32,
    /// The size at which the threshold is lowered.
    most: u32,
}

/// How many of a segment's links out to probe: `probes`, or all if it has few for its weight.
pub fn probes_for(segment: &Segment, probes: usize) -> usize {
    let links_out = segment.links_out as usize;
    if links_out <= probes * few(segment.weight) as usize { links_out } else { probes }
}

fn few(weight: u32) -> u32 {
    1 + weight.ilog2() / 3 + weight / 384
}

impl Sample {
    /// An empty sample, for a segment whose links out are about to be toggled.
    pub fn new(&Segment { weight, links_out, root, .. }: &Segment) -> Self {
        let most = 8 * few(weight) + 2 * AIMED_AT as u32;
        let threshold = if links_out <= most / 2 { u32::MAX } else { thinned(u32::MAX, links_out) };
        let salt = (root ^ weight << 12).wrapping_mul(0x9E37_79B9);
        Self { links: Map::default(), threshold, salt, most }
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    /// Returns whether that has changed the sample.
    #[inline]
    pub fn toggle(&mut self, hash: u128, end: (Link, Address)) -> bool {
        let is_drawn = draw(hash, self.salt) <= self.threshold;
        if is_drawn && self.links.remove(&hash).is_none() {
            self.links.insert(hash, end);
            if self.links.len() > self.most as usize {
                self.threshold = thinned(self.threshold, self.most);
                self.links.retain(|&hash, _| draw(hash, self.salt) <= self.threshold);
            }
        }
        is_drawn
    }

    /// Each link, with its hash.
    pub fn links(&self) -> impl Iterator<Item = (Link, u128)> {
        self.links.iter().map(|(&hash, &(link, _))| (link, hash))
    }

    /// The far ends of up to `count` of the links.
    pub fn choose(
        &self,
        count: usize,
        random: &mut Rng,
    ) -> impl Iterator<Item = Address> + use<'_> {
        let skipped = if count < self.len() { random.usize(..self.len()) } else { 0 };
        self.links.values().map(|it| it.1).cycle().skip(skipped).take(count.min(self.len()))
    }
}

#[inline]
fn draw(hash: u128, salt: u32) -> u32 {
    ((hash >> 64) as u32).wrapping_add(salt)
}

/// The threshold that lets in about [`AIMED_AT`] links, where `threshold` lets in `links`.
fn thinned(threshold: u32, links: u32) -> u32 {
    (u64::from(threshold) * AIMED_AT / u64::from(links)) as u32
}
