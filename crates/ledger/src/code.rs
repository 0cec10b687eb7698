//! The erasure code: a payload becomes one fragment for each node, and any `needed` give it back.
//!
//! A fragment is a Reed-Solomon shard followed by a checksum. That also covers the blob's id, a digest
//! of its payload and the shard's number, so no sound fragment can pass for another. When one
//! fragment is enough, they are all the payload itself.

mod stripe_engine;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::rate::{DefaultRateDecoder, LowRateDecoder, RateDecoder};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::stripe_engine::StripeEngine;
use crate::{BlobId, NodeId};

const CHECKSUM_BYTES: usize = 8;

/// How much of a blob, with its parity, is worked on at once, so that it stays in the cache.
const STRIPE_BYTES: usize = 1 << 20;

/// The library lays symbols out in blocks of this size, so stripes must be cut between them.
const BLOCK_BYTES: usize = 64;

const SUPPORTED: &str = "the library supports this many shards, of whole blocks";

/// All that is needed to decode a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coding {
    pub len: u64,
    pub needed: u32,
    pub nodes: u32,
    /// Of the payload, and after a salvage also of the [shape](Coding::changed_to).
    pub digest: u64,
}

impl Coding {
    /// Makes an id depend on its fragments. A machine that is restored with its memory counts its
    /// attempts over again, and holders would confirm the old fragments for the new.
    pub fn complete_id(self, draft: BlobId) -> BlobId {
        let hash = xxh3_64_with_seed(
            &self.digest.to_le_bytes(),
            u64::from(self.needed) << 32 | u64::from(self.nodes),
        );
        BlobId { serial: draft.serial | hash >> 32, ..draft }
    }

    /// Another coding of this copy, to be stored under the blob's `name`. A fragment that was once
    /// stored there could have the right length and number for it, and other bytes. So each shape
    /// gets a digest of its own under that name, and the same one whenever it comes back.
    pub fn changed_to(self, (needed, nodes): (u32, u32), copy: BlobId, name: BlobId) -> Coding {
        let changed = Coding { needed, nodes, ..self };
        // A resize's copy may have the first one's digest, and that one's shape is forgotten.
        let former = if copy == name { self.hash_of_shape() } else { 0 };
        Coding { digest: self.digest ^ former ^ changed.hash_of_shape(), ..changed }
    }

    /// Whole copies are the same bytes for any number of nodes.
    fn hash_of_shape(self) -> u64 {
        let nodes = if self.needed == 1 { 0 } else { self.nodes };
        xxh3_64_with_seed(&self.needed.to_le_bytes(), nodes.into())
    }

    /// The nodes in the order of their shards. The first `needed` have the payload as it is and
    /// are the cheapest to read from, so each blob starts at a different node.
    pub fn holders_in_order(self, blob: BlobId) -> impl Iterator<Item = NodeId> {
        let first = self.first_holder(blob);
        (0..self.nodes).map(move |shard| NodeId((first + shard) % self.nodes))
    }

    fn first_holder(self, blob: BlobId) -> u32 {
        (seed(blob) % u64::from(self.nodes)) as u32
    }

    fn shard_of(self, blob: BlobId, node: NodeId) -> usize {
        ((node.0 + self.nodes - self.first_holder(blob)) % self.nodes) as usize
    }

    fn shard_len(self) -> usize {
        match self.needed {
            1 => self.len as usize,
            needed => {
                (self.len as usize).div_ceil(needed as usize).max(1).next_multiple_of(BLOCK_BYTES)
            }
        }
    }

    /// The ranges of every shard that are coded together.
    fn stripes(self) -> impl Iterator<Item = std::ops::Range<usize>> {
        let (len, step) = (self.shard_len(), STRIPE_BYTES / self.nodes as usize);
        let step = step.next_multiple_of(BLOCK_BYTES);
        (0..len).step_by(step).map(move |start| start..len.min(start + step))
    }

    fn counts(self) -> (usize, usize) {
        (self.needed as usize, (self.nodes - self.needed) as usize)
    }

    /// Joins `parts` into a payload, and returns it with each node's fragment.
    pub fn encode(self, blob: BlobId, parts: &[Bytes]) -> (Bytes, Vec<Bytes>) {
        let len: usize = parts.iter().map(Bytes::len).sum();
        assert_eq!(len as u64, self.len, "the coding describes these parts");
        let join = || {
            let mut joined = Vec::with_capacity(len + CHECKSUM_BYTES);
            parts.iter().for_each(|part| joined.extend_from_slice(part));
            joined
        };
        if self.needed == 1 {
            let fragment = self.seal(blob, 0, join());
            return (fragment.slice(..len), vec![fragment; self.nodes as usize]);
        }
        let payload = if let [only] = parts { only.clone() } else { join().into() };
        let mut fragments: Vec<_> = self
            .shards(&payload)
            .enumerate()
            .map(|(number, shard)| self.seal(blob, number, shard))
            .collect();
        fragments.rotate_right(self.first_holder(blob) as usize);
        (payload, fragments)
    }

    fn shards(self, payload: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        let ((plain, parity), shard_len) = (self.counts(), self.shard_len());
        let empty = |_| Vec::with_capacity(shard_len + CHECKSUM_BYTES);
        let mut shards: Vec<Vec<u8>> = (0..plain + parity).map(empty).collect();
        let mut encoder = ReedSolomonEncoder::new(plain, parity, BLOCK_BYTES).expect(SUPPORTED);
        for stripe in self.stripes() {
            encoder.reset(plain, parity, stripe.len()).expect(SUPPORTED);
            for (number, shard) in shards[..plain].iter_mut().enumerate() {
                let rest = payload.get(number * shard_len + stripe.start..).unwrap_or_default();
                shard.extend_from_slice(&rest[..rest.len().min(stripe.len())]);
                // Zeros stand for what is past the payload's end.
                shard.resize(stripe.end, 0);
                encoder.add_original_shard(&shard[stripe.clone()]).expect(SUPPORTED);
            }
            let encoded = encoder.encode().expect(SUPPORTED);
            for (shard, piece) in shards[plain..].iter_mut().zip(encoded.recovery_iter()) {
                shard.extend_from_slice(piece);
            }
        }
        shards.into_iter()
    }

    /// The payload, from at least `needed` fragments; or else the nodes whose fragments are bad.
    pub fn decode(
        self,
        blob: BlobId,
        fragments: &BTreeMap<NodeId, Bytes>,
    ) -> Result<Bytes, Vec<NodeId>> {
        let (mut shards, mut corrupt) = (BTreeMap::new(), Vec::new());
        for (&node, fragment) in fragments {
            match self.unseal(blob, node, fragment) {
                Some(shard) => drop(shards.insert(self.shard_of(blob, node), shard)),
                None => corrupt.push(node),
            }
        }
        match shards.values().next() {
            _ if !corrupt.is_empty() => Err(corrupt),
            Some(whole) if self.needed == 1 => Ok(whole.clone()),
            _ => Ok(Bytes::from(self.restore(&shards)).slice(..self.len as usize)),
        }
    }

    fn restore(self, shards: &BTreeMap<usize, Bytes>) -> Vec<u8> {
        let ((plain, parity), shard_len) = (self.counts(), self.shard_len());
        let mut padded = vec![0; plain * shard_len];
        for (&index, shard) in shards.range(..plain) {
            padded[index * shard_len..][..shard_len].copy_from_slice(shard);
        }
        if shards.range(..plain).count() == plain {
            return padded;
        }
        if plain.next_power_of_two() < parity.next_power_of_two() {
            // The library then uses its low-rate code, in which no parity shard depends on how many follow
            // it. Leaving out those after the last one that is needed can halve the size of the transform.
            let last = shards.keys().nth(plain - 1).expect("enough fragments were fetched");
            let engine = StripeEngine::giving_only(plain);
            self.fill_gaps::<LowRateDecoder<_>>(shards, (last + 1 - plain, engine), &mut padded);
        } else {
            let engine = StripeEngine::giving_only(usize::MAX);
            self.fill_gaps::<DefaultRateDecoder<_>>(shards, (parity, engine), &mut padded);
        }
        padded
    }

    /// Computes the plain shards that are missing from the first `needed` shards.
    fn fill_gaps<Decoder: RateDecoder<StripeEngine>>(
        self,
        shards: &BTreeMap<usize, Bytes>,
        (parity, engine): (usize, StripeEngine),
        padded: &mut [u8],
    ) {
        let (plain, shard_len) = (self.needed as usize, self.shard_len());
        let decoder = Decoder::new(plain, parity, BLOCK_BYTES, engine, None);
        let mut decoder = decoder.expect(SUPPORTED);
        for stripe in self.stripes() {
            decoder.reset(plain, parity, stripe.len()).expect(SUPPORTED);
            for (&index, shard) in shards.iter().take(plain) {
                let piece = &shard[stripe.clone()];
                let added = match index.checked_sub(plain) {
                    None => decoder.add_original_shard(index, piece),
                    Some(index) => decoder.add_recovery_shard(index, piece),
                };
                added.expect(SUPPORTED);
            }
            let decoded = decoder.decode().expect("enough fragments were fetched");
            for (index, piece) in decoded.restored_original_iter() {
                padded[index * shard_len..][stripe.clone()].copy_from_slice(piece);
            }
        }
    }

    fn checksum(self, blob: BlobId, number: usize, shard: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let number = if self.needed == 1 { 0 } else { number as u64 };
        xxh3_64_with_seed(shard, (seed(blob) ^ self.digest).wrapping_add(number)).to_le_bytes()
    }

    fn seal(self, blob: BlobId, number: usize, mut shard: Vec<u8>) -> Bytes {
        shard.extend(self.checksum(blob, number, &shard));
        shard.into()
    }

    /// The shard inside a fragment, if it is the one that `node` should have.
    pub fn unseal(self, blob: BlobId, node: NodeId, fragment: &Bytes) -> Option<Bytes> {
        let (shard, checksum) = fragment.split_last_chunk()?;
        let is_sound = shard.len() == self.shard_len()
            && self.checksum(blob, self.shard_of(blob, node), shard) == *checksum;
        is_sound.then(|| fragment.slice(..shard.len()))
    }
}

fn seed(blob: BlobId) -> u64 {
    xxh3_64(&blob.to_bytes())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IteratorRandom;
    use rand::{RngCore, SeedableRng};

    use super::*;

    fn by_node(fragments: Vec<Bytes>) -> impl Iterator<Item = (NodeId, Bytes)> {
        (0..).map(NodeId).zip(fragments)
    }

    #[test]
    fn any_needed_fragments_give_the_payload_back() {
        let mut rng = StdRng::seed_from_u64(1);
        for (needed, nodes) in [(1, 1), (1, 3), (2, 4), (2, 5), (5, 16), (2, 128), (33, 128)] {
            for len in [0, 1, 63, 64, 1000, 700_001] {
                let mut payload = vec![0; len];
                rng.fill_bytes(&mut payload);
                let parts = [&payload[..len / 3], &payload[len / 3..]].map(Bytes::copy_from_slice);
                let blob = BlobId { serial: rng.next_u64(), ..BlobId::default() };
                let coding = Coding { len: len as u64, needed, nodes, digest: 1 };
                let (joined, fragments) = coding.encode(blob, &parts);
                assert!(joined == payload);
                for _ in 0..4 {
                    let some =
                        by_node(fragments.clone()).choose_multiple(&mut rng, needed as usize);
                    assert!(coding.decode(blob, &some.into_iter().collect()).unwrap() == payload);
                }
            }
        }
    }

    #[test]
    fn every_coding_decodes_whichever_shard_is_the_last_one_used() {
        let (mut rng, blob) = (StdRng::seed_from_u64(2), BlobId::default());
        for nodes in (3..=20).chain([64, 65, 128, 129]) {
            for needed in 2..=nodes / 2 + 1 {
                let mut payload = vec![0; 64 * needed as usize];
                rng.fill_bytes(&mut payload);
                let coding = Coding { len: payload.len() as u64, needed, nodes, digest: 1 };
                let (payload, fragments) = coding.encode(blob, &[payload.into()]);
                for first in [needed + 1, 2 * needed, nodes] {
                    let holders = coding.holders_in_order(blob).take(first as usize);
                    let count = (needed + rng.next_u32() % 2) as usize;
                    let some = holders.map(|node| (node, fragments[node.0 as usize].clone()));
                    let some = some.choose_multiple(&mut rng, count).into_iter().collect();
                    assert!(coding.decode(blob, &some).unwrap() == payload, "{needed} of {nodes}");
                }
            }
        }
    }

    #[test]
    #[ignore = "it only prints times"]
    fn time_decoding_by_a_bare_majority() {
        let mut rng = StdRng::seed_from_u64(3);
        for (needed, nodes) in [(3, 7), (57, 128), (112, 250), (439, 1000)] {
            let mut payload = vec![0; 3 << 20];
            rng.fill_bytes(&mut payload);
            let coding = Coding { len: 3 << 20, needed, nodes, digest: 1 };
            let fragments = coding.encode(BlobId::default(), &[payload.into()]).1;
            let mut times = Vec::from_iter((0..101).map(|_| {
                let left =
                    by_node(fragments.clone()).choose_multiple(&mut rng, nodes as usize / 2 + 1);
                let (left, began) = (BTreeMap::from_iter(left), std::time::Instant::now());
                coding.decode(BlobId::default(), &left).unwrap();
                began.elapsed()
            }));
            times.sort();
            println!("{needed} of {nodes}: least {:?}, median {:?}", times[0], times[50]);
        }
    }

    #[test]
    fn a_flipped_bit_or_another_blobs_fragment_is_named_and_never_decoded() {
        let coding = Coding { len: 300, needed: 3, nodes: 8, digest: 1 };
        let [blob, other] = [1, 2].map(|serial| BlobId { serial, ..BlobId::default() });
        let payload = [Bytes::from(vec![7; 300])];
        let mut fragments = coding.encode(blob, &payload).1;
        let mut flipped = fragments[0].to_vec();
        flipped[5] ^= 1;
        fragments[0] = flipped.into();
        fragments[2] = coding.encode(other, &payload).1.remove(2);
        let three = by_node(fragments).take(3).collect();
        assert_eq!(coding.decode(blob, &three), Err(vec![NodeId(0), NodeId(2)]));
    }
}
