//! How far a generation that is behind may close epochs in its engines, so that it can save within its backlog.
//!
//! Workers must know of a cut before they close its epoch. Usually only the open epoch is sure to be unclosed,
//! and a cut there waits for the whole backlog. So the leader may *limit the lookahead* of the generation that
//! saves: its members then close an epoch only once all but the one before it are recorded.
//!
//! The invariant: while the limit stands, no member has closed the [first barred epoch](Lookahead::first_barred).

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_progress::{Epoch, Generation};

use crate::Cut;

/// With fewer, the workers would rest while each epoch is being recorded.
const UNRECORDED_EPOCHS: u64 = 2;

/// The generation that is limited, and the epoch that was open when the limit was set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lookahead(Option<Cut>);

impl Lookahead {
    /// Limits `generation` in place of any other, or lifts the limit.
    pub fn limit(&mut self, generation: Option<Generation>, open: Epoch) {
        if self.limited() != generation {
            self.0 = generation.map(|generation| Cut { generation, epoch: open });
        }
    }

    pub fn limited(self) -> Option<Generation> {
        self.0.map(|it| it.generation)
    }

    /// The first epoch that `generation` may not close yet, if it is limited.
    pub fn first_barred(self, generation: Generation, unrecorded: Epoch) -> Option<Epoch> {
        let since = self.0.filter(|it| it.generation == generation)?.epoch;
        Some(since.max(Epoch(unrecorded.0 + UNRECORDED_EPOCHS)))
    }
}
