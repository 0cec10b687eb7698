//! The records of a random dataflow, and the ways in which they choose their edges.

use borsh::{BorshDeserialize, BorshSerialize};
use fastrand::Rng;

use super::plan::{Crossing, Operator, Plan};

/// A record. It walks the plan until it falls off the end, and each feedback edge costs it a lap.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Token {
    pub walk: Walk,
    pub laps: u8,
    /// Where an exchange takes it.
    pub key: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Walk {
    /// Keeps to the spine, and runs all its laps in the first loop that it can.
    Runner,
    /// Takes any edge, and sometimes has a child.
    Wanderer,
    /// Takes any edge.
    Child,
    /// Takes none.
    Still,
}

impl Token {
    /// Which of an operator's outputs to leave by, if any will do.
    pub fn choose(&self, plan: &Plan, operator: &Operator, random: &mut Rng) -> Option<usize> {
        let edge = |output: &usize| &plan.edges[operator.outputs[*output]];
        let loops = |output: &usize| matches!(edge(output).crossing, Crossing::Feedback(_));
        let open = (0..operator.outputs.len()).filter(|output| self.laps > 0 || !loops(output));
        match self.walk {
            Walk::Runner => open.filter(|output| edge(output).on_spine).max_by_key(loops),
            Walk::Wanderer | Walk::Child => random.choice(open.collect::<Vec<_>>()),
            Walk::Still => None,
        }
    }
}
