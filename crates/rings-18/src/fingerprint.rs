//! The hash of a block that an increment stores, from before its log and after it. It is made of sums of the hashes of
//! *facts*, such as that one vertex has one end.

use crate::block::{Block, Origin, mix};
use crate::journal::Journal;

pub fn fingerprint(block: &Block) -> u64 {
    let (mut graph, mut large_sums, mut segments) = (0u64, 0u64, 0u64);
    let add = |sum: &mut u64, fact: u64| *sum = sum.wrapping_add(fact);
    for (slot, vertex) in (0..).zip(&block.vertices) {
        let Some(vertex) = vertex else { continue };
        add(&mut graph, fact(1, slot, vertex.label, vertex.account));
        vertex.range.iter().for_each(|it| add(&mut graph, fact(2, slot, 0, hash(**it))));
        for end in &vertex.ends {
            add(&mut graph, fact(if end.is_inner { 3 } else { 4 }, slot, end.sum as u32, end.far));
        }
        let size = 1 + vertex.ends.len() as u64 + ((vertex.links_out() as u64) << 32);
        add(&mut segments, fact(6, vertex.label, 0, 0).wrapping_mul(size));
    }
    for (&(account, key), &exact) in &block.large_sums {
        add(&mut large_sums, fact(5, 0, 0, hash([account, key, exact as u64])));
    }
    for (label, origin) in (0..).zip(&block.origins) {
        let origin = match *origin {
            None | Some(Origin::WholeRing) => continue,
            Some(Origin::New) => 1,
            Some(Origin::PartOf { ring, is_anchor }) => {
                hash([ring.id, ring.size.0, is_anchor.into()])
            }
        };
        add(&mut segments, fact(7, label, 0, origin).wrapping_sub(fact(7, label, 0, 0)));
    }
    let Block { vertices, origins, journal, .. } = block;
    let Journal { epoch, undo, links, rings, renames, listed, unlisted, moves } = journal;
    let lengths =
        [undo.len(), links.len(), rings.len(), renames.len(), listed.len(), unlisted.len()];
    let unused = origins.iter().filter(|it| it.is_none()).count();
    hash([
        hash([graph, large_sums, vertices.len() as u64, block.vertices().count() as u64]),
        hash([segments, origins.len() as u64, unused as u64]),
        hash(lengths.map(|it| it as u64).into_iter().chain([*epoch, *moves])),
    ])
}

fn fact(kind: u64, subject: u32, detail: u32, word: u64) -> u64 {
    let head = kind << 56 | u64::from(subject) << 32 | u64::from(detail);
    mix(head.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ word)
}

fn hash(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |hash, word| mix(hash ^ word))
}
