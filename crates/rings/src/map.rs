//! The hash map for keys that the job chooses itself, whose hash need not be secret.
//!
//! Whoever opens accounts could make their ids collide in it, so a key with an account in it does not
//! compile. Those go in a `BTreeMap`, or are hashed with the cluster's secret.

use std::hash::BuildHasher;
use std::marker::PhantomData;

use foldhash::fast::FixedState;

use crate::ids::{Label, PartId, Port};

pub type Map<K, V> = hashbrown::HashMap<K, V, PublicHash<K>>;

/// A key that no input can choose.
pub trait OwnKey {}

/// Slots and labels, which are given out in order.
impl OwnKey for u32 {}
impl OwnKey for (u32, u32) {}
impl OwnKey for (u32, Label) {}
impl OwnKey for (Port, Label) {}
impl OwnKey for PartId {}

#[derive(Clone)]
pub struct PublicHash<K>(PhantomData<K>);

impl<K> Default for PublicHash<K> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<K: OwnKey> BuildHasher for PublicHash<K> {
    type Hasher = <FixedState as BuildHasher>::Hasher;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        FixedState::default().build_hasher()
    }
}
