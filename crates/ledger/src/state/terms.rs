//! Where each term of the log ended.
//!
//! A snapshot replaces a node's whole log, and names none of the entries behind it. This record
//! travels in it, so that the node can tell whether the entries that it had applied are among them.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::position::Position;

/// How many terms are remembered. Only those in which something committed count.
const MAX_TERMS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Term {
    /// Its last entry that was applied.
    end: Position,
    /// A hash of its first. Disks that forget their votes can give one term to two leaders.
    first: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    oldest_first: VecDeque<Term>,
}

impl Terms {
    /// The empty entry with which every leader begins holds nothing to lose, and is left out.
    pub fn note_applied(&mut self, at: Position, data: &[u8]) {
        match self.oldest_first.back_mut() {
            _ if data.is_empty() => {}
            Some(latest) if latest.end.term == at.term => latest.end = at,
            _ => self.oldest_first.push_back(Term { end: at, first: xxh3_64(data) }),
        }
        if self.oldest_first.len() > MAX_TERMS {
            self.oldest_first.pop_front();
        }
    }

    /// The last entry that was applied, and had data.
    pub fn last(&self) -> Position {
        self.oldest_first.back().map_or_else(Position::default, |term| term.end)
    }

    /// Whether this history is known to lack the last entry of an `earlier` one.
    pub fn has_forked_from(&self, earlier: &Terms) -> bool {
        let (terms, Some(last)) = (&self.oldest_first, earlier.oldest_first.back()) else {
            return false;
        };
        let is_forgotten = terms.len() == MAX_TERMS && last.end.term < terms[0].end.term;
        let includes_last = |term: &Term| {
            (term.end.term, term.first) == (last.end.term, last.first) && term.end >= last.end
        };
        !is_forgotten && !terms.iter().any(includes_last)
    }
}
