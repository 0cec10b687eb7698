//! The report that two runs of one script disagreed.

use std::fmt::{self, Debug, Display};

use super::schedule::{Observed, Schedule, Strain};
use crate::Epoch;

const MOST_ROWS_SHOWN: usize = 5;

/// The first epoch whose output changed under the mildest strain that changed any.
pub struct Divergence {
    /// That epoch.
    pub epoch: Epoch,
    /// That strain.
    pub strain: Strain,
    /// Which of the strain's schedules it was. Checking again tries the very same ones.
    pub seed: u64,
    plain: String,
    strained: String,
}

impl Divergence {
    pub(super) fn find<R: Ord + Debug>(
        schedule: Schedule,
        plain: &[Observed<R>],
        strained: &[Observed<R>],
    ) -> Option<Self> {
        let (strain, mut epochs) = (schedule.strain?, (0..).zip(plain.iter().zip(strained)));
        epochs.find_map(|(epoch, (plain, strained))| {
            Self::between(Epoch(epoch), strain, schedule.seed, plain, strained)
        })
    }

    pub(super) fn between<R: Ord + Debug>(
        epoch: Epoch,
        strain: Strain,
        seed: u64,
        plain: &Observed<R>,
        strained: &Observed<R>,
    ) -> Option<Self> {
        (plain != strained).then(|| Self {
            epoch,
            strain,
            seed,
            plain: describe(plain, strained),
            strained: describe(strained, plain),
        })
    }
}

/// What `one` has that `other` does not.
fn describe<R: Ord + Debug>(one: &Observed<R>, other: &Observed<R>) -> String {
    let own = one.changes.iter().filter(|change| other.changes.binary_search(change).is_err());
    let shown =
        own.clone().take(MOST_ROWS_SHOWN).map(|(row, delta)| format!(", {delta:+} {row:?}"));
    let more = if own.count() > MOST_ROWS_SHOWN { ", …" } else { "" };
    format!("digest {:016x}{}{more}", one.digest, shown.collect::<String>())
}

impl Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (when, advice) = match self.strain {
            Strain::Order => (
                "records arrive in another order",
                "Look for a first or last that wins, a sum of floats, a clock or a random number. \
                 `by_key` hands over a time's records all together, and sorted.",
            ),
            Strain::Workers => (
                "there are several workers",
                "Records that must meet need an `exchange` by the same key, and an operator that \
                 acts on a whole time must wait for its frontier.",
            ),
            Strain::Overlap => (
                "epochs overlap",
                "Some state is changed for one epoch while an earlier one is at work. Hold records \
                 in a `Notificator`, and take them with `next_in_order`.",
            ),
            Strain::Restart => (
                "workers are restored from a checkpoint",
                "Something is remembered from epoch to epoch outside `scope.keyed`.",
            ),
            Strain::FromScratch => (
                "it is computed from scratch on the summed input",
                "Something outlives the removal of its cause, or an earlier epoch is forgotten. \
                 `reduce` and `join` do neither. If the output is meant to depend on when rows \
                 came, say so with `Script::depends_on_history`.",
            ),
        };
        let Self { epoch, seed, plain, strained, .. } = self;
        writeln!(formatter, "the output of epoch {epoch} changes when {when} (seed {seed})")?;
        write!(formatter, "  plain run: {plain}\n  this run:  {strained}\n{advice}")
    }
}

/// The same words as `Display`, so that `unwrap` in a test shows them.
impl Debug for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

impl std::error::Error for Divergence {}
