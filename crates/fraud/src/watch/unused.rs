//! Finds the text ids that an epoch leaves *unused*, and has their codes released.
//!
//! An id is in use while it has a flag, is ignored, or has a link end, which any sum or sighting gives it.
//! A dormant row keeps it in use too.
//! Every other id must be found in this very epoch, or the codes would depend on more than the input.
//!
//! ```text
//!  an end has changed ─▶ its home ─┐
//!  new, or a mark cleared ─────────┴▶ owner ─▶ each of its blocks' homes in turn ─▶ registrar
//! ```

use tidewater::{Epoch, SegmentSet};
use tidewater_rings::{BlockId, Present};

use super::message::{Check, Message};
use crate::dated::Dated;
use crate::dormant_ends::DormantEnds;
use crate::names::Registrar;

/// How many of the registrar's candidates are sent on at a time.
const AT_A_TIME: usize = 1024;

pub struct Unused {
    registrar: Registrar,
    marks: [Dated<u64, ()>; 2],
    dormant: DormantEnds,
    /// What the round has yet to get through.
    blocks: Vec<BlockId>,
    candidates: Vec<u64>,
}

impl Unused {
    pub fn new(registrar: Registrar, marks: [Dated<u64, ()>; 2], dormant: DormantEnds) -> Self {
        Self { registrar, marks, dormant, blocks: Vec::new(), candidates: Vec::new() }
    }

    /// So many epochs have just `given_way` for want of memory. The register is swept as if they had passed.
    pub fn begin_epoch(&mut self, epoch: Epoch, given_way: usize) {
        self.candidates = Vec::new();
        for turn in (epoch.0..).take(SegmentSet::COUNT.min(1 + given_way)) {
            self.registrar.register.lock().sweep(turn);
        }
    }

    /// About what the ids take that only past epochs have.
    pub fn released_bytes(&self, epoch: Epoch) -> tidewater::Footprint {
        self.registrar.register.lock().released_bytes(epoch.0)
    }

    pub fn start(&mut self, graph: &Present) {
        (self.blocks, self.candidates) = (graph.blocks(), self.registrar.take_candidates());
    }

    /// Sends some accounts to be checked, and returns how many, unless all have been.
    pub fn work(&mut self, graph: &Present, out: &mut Vec<Message>) -> Option<usize> {
        let (accounts, check) = match self.blocks.pop() {
            Some(block) => (graph.changed_accounts(block), Check::Changed(block)),
            None => {
                let last = self.candidates.len().checked_sub(1)?;
                (self.candidates.split_off(last.saturating_sub(AT_A_TIME)), Check::Marks)
            }
        };
        out.extend(accounts.iter().map(|&account| Message::Unused(account, check.clone())));
        Some(1 + accounts.len())
    }

    pub fn handle(&self, account: u64, check: Check, graph: &Present, out: &mut Vec<Message>) {
        let has_end = |block| graph.ends(block, Some(account)).any(|end| end.2 != 0);
        let is_marked = || {
            self.marks.iter().any(|it| it.now().contains_key(&account)) || self.dormant.has(account)
        };
        let in_each = |mut blocks: Vec<BlockId>| match blocks.pop() {
            Some(block) => Check::Ends(block, blocks.into()),
            None => Check::Passed,
        };
        let next = match check {
            Check::Changed(block) if !has_end(block) => Check::Marks,
            Check::Marks if !is_marked() => in_each(graph.blocks_of(account)),
            Check::Ends(block, rest) if !has_end(block) => in_each(rest.into()),
            Check::Passed => return self.registrar.register.lock().release(account, graph.epoch()),
            _ => return,
        };
        out.push(Message::Unused(account, next));
    }
}
