//! An l0-sampling sketch: a fixed-size summary of a set of links, from which a few can be recovered.
//!
//! A link that is toggled twice cancels out, and sketches add up. So the sum of the sketches of some
//! segments holds only the links that lead out of all of them, however many join them to each other.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::change::mix;
use crate::link::{Keys, Link};

/// Each link goes into one cell of each copy.
const COPIES: usize = 3;
/// So many cells of a copy share most links equally, which separates a few links from each other.
const EQUAL_CELLS: usize = 15;
/// The other cells get a 32nd of the links, a 64th, and so on, so one is likely to get exactly one.
const CELLS_A_COPY: usize = 48;

/// Chooses which cells the links go to. Only sketches with the same salt can be added.
pub type Salt = u32;

/// The XOR of some links and of their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cell {
    words: [u64; 2],
    hash: u128,
}

#[derive(Clone)]
pub struct Sketch {
    salt: Salt,
    cells: [Cell; COPIES * CELLS_A_COPY],
}

impl Cell {
    #[inline]
    fn add(&mut self, other: &Self) {
        self.words = [self.words[0] ^ other.words[0], self.words[1] ^ other.words[1]];
        self.hash ^= other.hash;
    }

    /// The link in this cell, if there is exactly one.
    fn only_link(&self, keys: &Keys) -> Option<Link> {
        let [a, b] = self.words;
        let readings = [Link::Accounts(a, b), Link::Chain { account: a, boundary: b }];
        readings.into_iter().find(|&link| self.hash != 0 && keys.hash(link) == self.hash)
    }
}

impl Sketch {
    pub fn new(salt: Salt) -> Self {
        Self { salt, cells: [Cell::default(); _] }
    }

    pub fn salt(&self) -> Salt {
        self.salt
    }

    /// Adds a link, or takes it out again.
    #[inline]
    pub fn toggle(&mut self, link: Link, hash: u128) {
        let cell = Cell { words: link.words(), hash };
        for (copy, cells) in self.cells.chunks_exact_mut(CELLS_A_COPY).enumerate() {
            let draw = mix(hash as u64 ^ (u64::from(self.salt) << 8 | copy as u64));
            let rare = EQUAL_CELLS + (draw >> 4).trailing_zeros() as usize;
            let index = Some(draw as usize % 16).filter(|&it| it < EQUAL_CELLS).unwrap_or(rare);
            cells[index.min(CELLS_A_COPY - 1)].add(&cell);
        }
    }

    /// The cells that are not empty, which is how a sketch travels.
    pub fn cells(&self) -> impl Iterator<Item = (u8, Cell)> {
        (0..).zip(self.cells.iter().copied()).filter(|(_, cell)| cell.hash != 0)
    }

    pub fn add(&mut self, cells: impl IntoIterator<Item = (u8, Cell)>) {
        cells.into_iter().for_each(|(index, cell)| self.cells[usize::from(index)].add(&cell));
    }

    /// Takes one link out, if any is alone in a cell. That may leave another alone.
    pub fn pop(&mut self, keys: &Keys) -> Option<Link> {
        let link = self.cells.iter().find_map(|cell| cell.only_link(keys))?;
        self.toggle(link, keys.hash(link));
        Some(link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sum_of_two_sketches_yields_only_links_that_are_in_one_of_them() {
        let keys: Keys = borsh::from_slice(&[7; 24]).unwrap();
        for unshared in [1, 2, 5, 100, 10_000] {
            let yields_one = |salt| {
                let [mut sum, other] = [1000 + unshared, 1000].map(|links| {
                    let mut sketch = Sketch::new(salt);
                    let links = (0..links).map(|it| Link::Accounts(it, it + 1));
                    links.for_each(|link| sketch.toggle(link, keys.hash(link)));
                    sketch
                });
                sum.add(other.cells());
                let found: Vec<_> = std::iter::from_fn(|| sum.pop(&keys)).collect();
                let is_unshared = |it| matches!(it, &Link::Accounts(a @ 1000.., b) if b == a + 1);
                assert!(found.iter().all(is_unshared), "{found:?}");
                !found.is_empty()
            };
            assert!((0..100).filter(|&salt| yields_one(salt)).count() >= 95, "{unshared} links");
        }
    }
}
