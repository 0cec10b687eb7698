//! A random sample of a segment's links out, which stays fair as links come and go.
//!
//! A link is in the sample if its hash falls below a threshold. Where a segment has few links out for
//! its weight, as in a tree, each is likely to be needed, and the threshold lets them all in.

use fastrand::Rng;
use smallvec::SmallVec;

use super::segments::Segment;
use crate::ids::Address;
use crate::link::Link;

/// About how many links a sample has, if it does not have them all.
const AIMED_AT: u64 = 12;

#[derive(Clone)]
pub struct Sample {
    /// In order.
    links: SmallVec<[Drawn; 4]>,
    threshold: u32,
    /// It differs between segments, so that two neighbours do not favour the same link.
    salt: u32,
    /// The size at which the threshold is lowered.
    most: u32,
}

#[derive(Clone, Copy)]
struct Drawn {
    draw: u32,
    words: [u64; 2],
    is_chain: bool,
    /// Which of the link's [ends](Link::ends) is the far one.
    leads_to_second: bool,
}

impl Drawn {
    #[inline]
    fn order(&self) -> (u32, [u64; 2], bool) {
        (self.draw, self.words, self.is_chain)
    }

    #[inline]
    fn link(&self) -> Link {
        let [a, b] = self.words;
        if self.is_chain { Link::Chain { account: a, boundary: b } } else { Link::Accounts(a, b) }
    }

    #[inline]
    fn far(&self) -> Address {
        self.link().ends()[usize::from(self.leads_to_second)]
    }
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
        Self { links: SmallVec::new(), threshold, salt, most }
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    /// Returns whether that has changed the sample.
    #[inline]
    pub fn toggle(&mut self, hash: u128, (link, far): (Link, Address)) -> bool {
        let draw = ((hash >> 64) as u32).wrapping_add(self.salt);
        if draw > self.threshold {
            return false;
        }
        let (is_chain, leads_to_second) = match link {
            Link::Accounts(_, second) => (false, far.account == second),
            Link::Chain { boundary, .. } => (true, far.key == boundary),
        };
        let drawn = Drawn { draw, words: link.words(), is_chain, leads_to_second };
        match self.links.binary_search_by_key(&drawn.order(), Drawn::order) {
            Ok(position) => _ = self.links.remove(position),
            Err(position) => self.links.insert(position, drawn),
        }
        if self.links.len() > self.most as usize {
            self.threshold = thinned(self.threshold, self.most);
            self.links.retain(|it| it.draw <= self.threshold);
            self.links.shrink_to_fit();
        }
        true
    }

    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.links.iter().map(Drawn::link)
    }

    /// The far ends of up to `count` of the links.
    pub fn choose(
        &self,
        count: usize,
        random: &mut Rng,
    ) -> impl Iterator<Item = Address> + use<'_> {
        let skipped = if count < self.len() { random.usize(..self.len()) } else { 0 };
        self.links[skipped..].iter().chain(&self.links[..skipped]).take(count).map(Drawn::far)
    }
}

/// The threshold that lets in about [`AIMED_AT`] links, where `threshold` lets in `links`.
fn thinned(threshold: u32, links: u32) -> u32 {
    (u64::from(threshold) * AIMED_AT / u64::from(links)) as u32
}
