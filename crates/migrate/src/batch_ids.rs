//! Carries over which batch ids have been applied, so that none is applied again.
//!
//! The two formats keep different hashes of a producer's name, so the operator must give the names. Their
//! hashes of a batch's rows differ too, and most rows are gone. So every old id becomes a forgotten one.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use tidewater_ledger::ClusterId;
use xxhash_rust::xxh3::xxh3_128;

#[derive(clap::Args)]
pub struct Producers {
    /// A producer that has ever sent to the cluster, such as links/kafka-links. Give each but sessions
    #[arg(long = "producer", value_name = "INPUT/NAME")]
    names: Vec<String>,
    /// Forget the producers that are not named. A batch that one of them sends again is applied twice
    #[arg(long)]
    forget_other_producers: bool,
}

/// The hash of a producer's name, and the epoch in which it began if it is a session.
type OldProducer = (u128, Option<u64>);

#[derive(BorshDeserialize)]
struct Sequences {
    highest_forgotten: Option<u64>,
    remembered: BTreeMap<u64, (u64, u64)>,
}

/// As in format 11.
#[derive(BorshDeserialize)]
pub struct BatchIds {
    producers: BTreeMap<OldProducer, Sequences>,
    by_epoch: BTreeMap<u64, Vec<(OldProducer, u64)>>,
    _remembered: u64,
    _earliest_new_session: u64,
    name_allowance: [u64; 2],
}

/// Encodes as an absent value of any type.
pub const ABSENT: Option<()> = None;
/// Encodes as an empty list or map of any type.
pub const EMPTY: u32 = 0;

impl BatchIds {
    /// As in format 15, for a cluster whose `open` epoch is this.
    pub fn convert(
        &self,
        cluster: ClusterId,
        open: u64,
        given: &Producers,
    ) -> Result<impl BorshSerialize> {
        let mut producers = BTreeMap::new();
        for both in &given.names {
            let name =
                both.split_once('/').with_context(|| format!("write `{both}` as INPUT/NAME"))?;
            let old = self.producers.get(&(xxh3_128(&borsh::to_vec(&name)?), None));
            let old = old.with_context(|| format!("the cluster has had no batch from `{both}`"))?;
            let highest = old.remembered.keys().copied().chain(old.highest_forgotten).max();
            producers.insert((new_hash(name)?, ABSENT), (highest, ABSENT, EMPTY));
        }
        let lasting = self.producers.keys().filter(|(_, session)| session.is_none()).count();
        ensure!(
            producers.len() == lasting || given.forget_other_producers,
            "the cluster knows {lasting} producers, and {} are named; give --producer for each, or \
             --forget-other-producers if the others will never send an old batch again",
            producers.len()
        );
        // Every old session has ended. New ones have the cluster's id in their names, and are counted apart.
        let own_sessions = vec![(new_hash(cluster.to_string())? as u32, 0u64)];
        Ok((producers, EMPTY, 0u64, open + 1, own_sessions, self.name_allowance))
    }

    /// Format 15 lists the id and the hash of each batch that is not trimmed, for a salvage's report.
    /// Only the sequence means anything here, and even that may have been forgotten.
    pub fn listing(&self, epoch: u64, index: usize) -> impl BorshSerialize + use<> {
        let known = self.by_epoch.get(&epoch).and_then(|ids| ids.get(index));
        let (producer, sequence) =
            known.map_or((epoch.into(), index as u64), |&((it, _), at)| (it, at));
        ((producer, ABSENT, sequence), 0u64)
    }
}

fn new_hash(value: impl BorshSerialize) -> Result<u128> {
    Ok(u128::deserialize(&mut &Sha256::digest(borsh::to_vec(&value)?)[..])?)
}
