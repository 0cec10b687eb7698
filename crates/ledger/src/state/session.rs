//! What a session's name says of when and where it began.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::Epoch;

use crate::strong_hash::strong_hash;

/// What the name `session~E~CLUSTER~…` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Session {
    pub began: Epoch,
    pub(super) cluster: Mark,
}

/// A short hash of a cluster's id, or of whatever a session's name has in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Mark(u32);

impl Mark {
    pub fn of(cluster: &str) -> Self {
        Self(strong_hash(&cluster) as u32)
    }
}

impl Session {
    pub fn named(producer: &str) -> Option<Self> {
        let mut parts = producer.strip_prefix("session~")?.split('~');
        Some(Self { began: Epoch(parts.next()?.parse().ok()?), cluster: Mark::of(parts.next()?) })
    }
}
