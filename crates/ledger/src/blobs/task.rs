//! Work in proportion to a payload's size, which must not hold up the ledger's thread.

use std::collections::BTreeMap;

use bytes::Bytes;
use siphasher::sip::SipHasher24;
use xxhash_rust::xxh3::xxh3_64;

use crate::code::Coding;
use crate::disk::encode;
use crate::{BlobId, NodeId, Urgency};

/// Half of the key of a batch's hash, which keeps this use of the secret apart from the job's.
const CONTENTS_KEY: u64 = u64::from_le_bytes(*b"contents");

/// The hash that is kept with a batch's id, in the cluster that has this `secret`.
pub fn hash_of_contents(secret: u64, payload: &[u8]) -> u64 {
    SipHasher24::new_with_keys(secret, CONTENTS_KEY).hash(payload)
}

/// Coding or checking to be run on any thread.
#[derive(Debug)]
pub struct Task {
    pub(super) blob: BlobId,
    pub(super) coding: Coding,
    pub(super) urgency: Urgency,
    pub(super) work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    /// The `secret` is given for batches. Their hashes tell a resend from other rows under the same
    /// id, so those who choose the rows must not be able to make two of them equal.
    Encode {
        parts: Vec<Bytes>,
        secret: Option<u64>,
    },
    Decode {
        fragments: BTreeMap<NodeId, Bytes>,
    },
    Rebuild {
        payload: Bytes,
        node: NodeId,
    },
    Rescue {
        payload: Bytes,
    },
    Verify {
        fragment: Bytes,
        node: NodeId,
    },
}

/// What a [`Task`] came to.
#[derive(Debug)]
pub struct TaskDone {
    pub(super) blob: BlobId,
    pub(super) product: Product,
}

#[derive(Debug)]
pub(super) enum Product {
    Encoded(Encoded),
    /// The payload, or the nodes whose fragments were corrupt.
    Decoded(Result<Bytes, Vec<NodeId>>),
    Rebuilt(Bytes),
    /// Every fragment, by node.
    Rescued(Vec<Bytes>),
    Verified {
        is_sound: bool,
    },
}

#[derive(Debug)]
pub(super) struct Encoded {
    pub payload: Bytes,
    pub part_hashes: Vec<u64>,
    /// For the blob's coding.
    pub digest: u64,
    /// By node.
    pub fragments: Vec<Bytes>,
}

impl Task {
    /// Does the work.
    pub fn run(self) -> TaskDone {
        let Self { blob, coding, work, .. } = self;
        let product = match work {
            Work::Encode { parts, secret } => {
                let hash = |part: &Bytes| match secret {
                    Some(secret) => hash_of_contents(secret, part),
                    None => xxh3_64(part),
                };
                let part_hashes = parts.iter().map(hash).collect();
                let digest = xxh3_64(&encode(&part_hashes));
                let coding = Coding { digest, ..coding };
                let (payload, fragments) = coding.encode(coding.complete_id(blob), &parts);
                Product::Encoded(Encoded { payload, part_hashes, digest, fragments })
            }
            Work::Decode { fragments } => Product::Decoded(coding.decode(blob, &fragments)),
            Work::Rebuild { payload, node } => {
                Product::Rebuilt(coding.encode(blob, &[payload]).1.swap_remove(node.index()))
            }
            Work::Rescue { payload } => Product::Rescued(coding.encode(blob, &[payload]).1),
            Work::Verify { fragment, node } => {
                Product::Verified { is_sound: coding.unseal(blob, node, &fragment).is_some() }
            }
        };
        TaskDone { blob, product }
    }

    /// Whether anyone is waiting for it.
    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// The length of the payload concerned.
    pub fn size(&self) -> usize {
        self.coding.len as usize
    }
}
