//! Where each term of the log ended.
//!
//! A snapshot replaces a node's whole log, and names none of the entries behind it. This record
//! travels in it, so that the node can tell whether the entries that it had applied are among them.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ids::Position;

/// How many terms are remembered. Only those in which something committed count.
const MAX_TERMS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    /// The last entry applied of each term, oldest first.
    ends: VecDeque<Position>,
}

impl Terms {
    pub fn note_applied(&mut self, entry: Position) {
        self.ends.pop_back_if(|end| end.term == entry.term);
        if self.ends.len() == MAX_TERMS {
            self.ends.pop_front();
        }
        self.ends.push_back(entry);
    }

    /// Whether this history is known to lack the last entry of an `earlier` one.
    pub fn has_forked_from(&self, earlier: &Terms) -> bool {
        let Some(last) = earlier.ends.back() else { return false };
        let is_forgotten = self.ends.len() == MAX_TERMS && last.term < self.ends[0].term;
        !is_forgotten && !self.ends.iter().any(|end| end.term == last.term && end >= last)
    }
}
