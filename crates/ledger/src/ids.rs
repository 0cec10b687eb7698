//! The names of nodes, clusters, requests and blobs.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// A machine's place in the cluster's configuration, from 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct NodeId(pub u32);

impl NodeId {
    /// The number, for indexing.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Drawn at random when a cluster forms, so that one history is never mistaken for another.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// A log entry that is known to have committed in some cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownCommit {
    /// The cluster.
    pub cluster: ClusterId,
    /// The entry's term.
    pub term: u64,
    /// Its index.
    pub index: u64,
}

/// One run of a node's process: the index of the log entry that recorded its start.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Incarnation(pub u64);

/// A node in one of its runs.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Member {
    /// Which node.
    pub node: NodeId,
    /// Which run of it.
    pub incarnation: Incarnation,
}

/// Names one request. Each gets exactly one [`Effect::Answer`](crate::Effect::Answer).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// One attempt to store one payload. It is never reused, so it always means the same bytes.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct BlobId {
    /// The node that wrote it.
    pub node: NodeId,
    /// That node's run.
    pub incarnation: Incarnation,
    /// The upper half counts the attempts of that run, and the lower is a hash of the contents.
    pub serial: u64,
    /// The last tick of the ledger's clock at which its descriptor may commit, unless the log has
    /// extended that. It is part of the name so that a holder can tell from a listing which
    /// fragments are orphans.
    pub expires: u64,
}

impl BlobId {
    /// Grows by one with each attempt of a run, and so shares its blobs out evenly.
    pub fn turn(self) -> u64 {
        self.serial >> 32
    }

    /// A key that sorts as the ids do.
    pub fn to_bytes(self) -> [u8; 28] {
        let mut bytes = [0; 28];
        bytes[..4].copy_from_slice(&self.node.0.to_be_bytes());
        bytes[4..12].copy_from_slice(&self.incarnation.0.to_be_bytes());
        bytes[12..20].copy_from_slice(&self.serial.to_be_bytes());
        bytes[20..].copy_from_slice(&self.expires.to_be_bytes());
        bytes
    }

    /// The inverse of [`BlobId::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (node, rest) = bytes.split_first_chunk()?;
        let (incarnation, rest) = rest.split_first_chunk()?;
        let (serial, expires) = rest.split_first_chunk()?;
        Some(Self {
            node: NodeId(u32::from_be_bytes(*node)),
            incarnation: Incarnation(u64::from_be_bytes(*incarnation)),
            serial: u64::from_be_bytes(*serial),
            expires: u64::from_be_bytes(expires.try_into().ok()?),
        })
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}-{}", self.node, self.incarnation.0, self.serial, self.expires)
    }
}

impl FromStr for BlobId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str = "a blob id is four numbers joined by dashes";
        let numbers: Result<Vec<u64>, _> = text.split('-').map(str::parse).collect();
        let Ok(&[node, incarnation, serial, expires]) = numbers.as_deref() else {
            return Err(EXPECTED);
        };
        let node = NodeId(node.try_into().map_err(|_| EXPECTED)?);
        Ok(Self { node, incarnation: Incarnation(incarnation), serial, expires })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blob_id_survives_as_a_key_and_as_a_file_name() {
        let blob = BlobId { node: NodeId(7), incarnation: Incarnation(8), serial: 9, expires: 10 };
        assert_eq!(BlobId::from_bytes(&blob.to_bytes()), Some(blob));
        assert_eq!(blob.to_string().parse(), Ok(blob));
        assert_eq!(BlobId::from_bytes(&blob.to_bytes()[1..]), None);
        assert!("7-8-9".parse::<BlobId>().is_err());
    }
}
