//! Converts a log store that holds only an identity, a vote and a snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_ledger::{ClusterId, LogKey, State};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch_ids::Producers;
use crate::snapshot::{self, Position};

type Log = BTreeMap<LogKey, Bytes>;

const IDENTITY: LogKey = LogKey(0);
const VOTE: LogKey = LogKey(1);
const SNAPSHOT: LogKey = LogKey(2);

/// The versions of an identity in formats 11 and 15.
const OLD: u32 = 8;
const NEW: u32 = 14;

/// The start of the identity of a folder that has joined a cluster, which is alike in both formats.
#[derive(BorshSerialize, BorshDeserialize)]
struct Identity {
    version: u32,
    node: u32,
    initial_nodes: u32,
    fingerprint: u64,
    folder: u64,
    has_joined: bool,
    cluster: ClusterId,
    folders: Vec<u64>,
}

pub fn cluster_of(log: &Log) -> Result<ClusterId> {
    let (identity, _) = identity(log)?;
    ensure!(identity.version == OLD, "it is not of format 11");
    Ok(identity.cluster)
}

/// A log that has been converted already is returned as it is.
pub fn convert(mut log: Log, cluster: ClusterId, producers: &Producers) -> Result<Log> {
    let (identity, rest) = identity(&log)?;
    ensure!(
        log.keys().eq(&[IDENTITY, VOTE, SNAPSHOT]),
        "it is not fresh from the old program's `salvage`; see docs/migration.md"
    );
    if (identity.version, identity.cluster) == (NEW, cluster) {
        return Ok(log);
    }
    ensure!(identity.version == OLD, "it is not of format 11");
    let is_salvaged = true;
    let identity = borsh::to_vec(&(Identity { version: NEW, cluster, ..identity }, is_salvaged))?;
    let identity = [&identity, rest].concat();

    let (at, data): (Position, Vec<u8>) = borsh::from_slice(get(&log, SNAPSHOT)?)?;
    let (hash, old) = data.split_at_checked(size_of::<u64>()).context("its snapshot is empty")?;
    let state = snapshot::convert(old, cluster, producers)?;
    borsh::from_slice::<State>(&state).expect("a node can read what was converted");
    put(&mut log, SNAPSHOT, borsh::to_vec(&(at, [hash, &state].concat()))?);
    put(&mut log, IDENTITY, identity);
    Ok(log)
}

/// Nodes that began from different snapshots would never agree.
pub fn check_are_one_cluster(logs: &[Log]) -> Result<()> {
    let nodes: BTreeSet<u32> =
        logs.iter().map(|log| Ok(identity(log)?.0.node)).collect::<Result<_>>()?;
    let all = identity(&logs[0])?.0.initial_nodes;
    ensure!(nodes.into_iter().eq(0..all), "name all {all} of the folders that the salvage wrote");
    ensure!(
        logs.iter().all(|log| log[&SNAPSHOT] == logs[0][&SNAPSHOT]),
        "these folders are of two salvages, or some were migrated with other flags; salvage again"
    );
    Ok(())
}

/// Also returns the rest of its bytes.
fn identity(log: &Log) -> Result<(Identity, &[u8])> {
    let mut bytes = get(log, IDENTITY)?;
    let identity = Identity::deserialize(&mut bytes).ok().filter(|it| it.has_joined);
    Ok((identity.context("its node never joined a cluster")?, bytes))
}

fn get(log: &Log, key: LogKey) -> Result<&[u8]> {
    let value = log.get(&key).and_then(|value| value.split_last_chunk());
    let sound = value.filter(|(body, checksum)| checksum_of(body, key) == **checksum);
    Ok(sound.context("its log is missing or damaged")?.0)
}

fn put(log: &mut Log, key: LogKey, mut body: Vec<u8>) {
    body.extend(checksum_of(&body, key));
    log.insert(key, body.into());
}

fn checksum_of(body: &[u8], key: LogKey) -> [u8; 8] {
    xxh3_64_with_seed(body, key.0).to_le_bytes()
}
