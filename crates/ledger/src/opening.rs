//! Decides what a starting ledger takes from its disk, and what it gives up.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::Rng;
use rand::rngs::StdRng;

use crate::disk::{Corrupt, LogWriter, key, load};
use crate::format::Outdated;
use crate::raft::{Log, Yielded};
use crate::rejoin::Identity;
use crate::{Config, FolderId, LogKey, NodeId, StartError, State, Stored};

pub(crate) struct Opened {
    pub identity: Identity,
    /// Whether the folder was made by copying another.
    pub is_copy: bool,
    pub log: Log,
    /// The state that the log's entries follow.
    pub state: State,
}

pub(crate) fn open(
    config: &Config,
    stored: &Stored,
    rng: &mut StdRng,
    writer: &mut LogWriter,
) -> Result<Opened, StartError> {
    let identity: Option<Identity> = load(&stored.log, key::IDENTITY).unwrap_or(None);
    identity.iter().try_for_each(|identity| identity.check(config))?;
    if stored_format(stored) > Some(config.format) {
        return Err(StartError::Outdated(Outdated(config.format)));
    }
    let has_fragments = !stored.fragments.is_empty();
    let mut is_copy = false;
    let (identity, (log, state)) = match (identity, restore(config, &stored.log)) {
        (Some(identity), Ok(restored)) => {
            is_copy = stored.log.contains_key(&LogKey::COPIED);
            (identity, restored)
        }
        _ if config.nodes == 1 && (has_fragments || !stored.log.is_empty()) => {
            return Err(StartError::Corrupt);
        }
        // No part of a damaged log can be trusted, so it is treated as a lost disk.
        _ => {
            stored.log.keys().for_each(|&key| writer.delete(key));
            let nothing = (Log::empty(config.node), State::new(config.initial_nodes));
            (Identity::blank(config, FolderId(rng.r#gen()), has_fragments), nothing)
        }
    };
    let (log, state) = match Yielded::is_due_in(&stored.log) {
        true => (log.emptied(writer), State::new(config.initial_nodes)),
        false => (log, state),
    };
    Ok(Opened { identity, is_copy, log, state })
}

pub(crate) fn is_damaged(stored: &Stored) -> bool {
    let has_identity = matches!(load::<Identity>(&stored.log, key::IDENTITY), Ok(Some(_)));
    // No setting decides whether a log can be read.
    let is_sound = has_identity && restore(&Config::new(NodeId(0), 1), &stored.log).is_ok();
    !stored.log.is_empty() && !is_sound && stored_format(stored) <= Some(crate::latest_format())
}

fn stored_format(stored: &Stored) -> Option<u32> {
    load(&stored.log, LogKey::FORMAT).ok()?
}

/// The stored log, and the state that its entries follow.
fn restore(config: &Config, stored: &BTreeMap<LogKey, Bytes>) -> Result<(Log, State), Corrupt> {
    let log = Log::load(config.node, stored)?;
    let state = log.snapshot_state().map(|state| borsh::from_slice(&state)).transpose();
    Ok((log, state.map_err(|_| Corrupt)?.unwrap_or_else(|| State::new(config.initial_nodes))))
}
