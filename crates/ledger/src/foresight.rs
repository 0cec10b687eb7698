//! The state that this node's log will lead to, if every entry in it becomes final.
//!
//! An entry reaches a node two rounds of Raft before the node learns that it is final, and it nearly
//! always does become final. So a second copy of the state applies entries as they arrive. That copy is a
//! guess: a new leader may replace those entries, so nothing that a client is told may rest on it.

use crate::State;
use crate::position::LogHash;
use crate::raft::Log;
use crate::state::Command;

/// The copy, if one is being kept, and the hash of the log that it has applied.
#[derive(Default)]
pub(crate) struct Foresight(Option<(State, LogHash)>);

impl Foresight {
    pub fn state(&self) -> Option<&State> {
        self.0.as_ref().map(|(state, _)| state)
    }

    /// Frees a copy that nobody keeps up to date any more.
    pub fn drop_if_behind(&mut self, settled: &State) {
        self.0.take_if(|(state, _)| state.applied() < settled.applied());
    }

    /// Applies the log's new entries. If earlier ones have been replaced, starts again from the `settled` state.
    pub fn follow(&mut self, settled: &State, log: &Log) {
        self.0.take_if(|(state, hash)| log.hash(state.applied()) != Some(*hash));
        if self.0.is_none() {
            self.0 = log.hash(settled.applied()).map(|hash| (settled.clone(), hash));
        }
        while let Some((state, applied_hash)) = &mut self.0
            && let Some(hash) = log.hash(state.applied() + 1)
        {
            let (at, data) = log.entry(state.applied() + 1);
            let Ok(commands) = Command::all_in(&data) else { return };
            state.apply(at, &data, commands);
            *applied_hash = hash;
        }
    }
}
