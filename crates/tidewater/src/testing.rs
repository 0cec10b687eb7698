//! Finds out whether a job keeps its contract: that its output depends on its input alone.
//!
//! Write some input as a [`Script`]. [`Script::check`] runs it once in the plainest way, then many
//! times under harder and harder [`Strain`]s, all in this thread, and compares every epoch. Last,
//! it compares each epoch's whole output with a run from scratch on the sum of the input so far.
//!
//! ```
//! use tidewater::testing::{Script, Strain};
//! use tidewater::{Scope, WorkerId};
//!
//! tidewater::row! { struct Order { item: u8 } }
//!
//! /// Wrong: numbers the orders as they happen to arrive.
//! fn tickets(scope: &Scope) {
//!     let mut ticket = 0;
//!     let orders = scope.input::<Order>("orders").send_to(|_| WorkerId(0));
//!     orders.map(move |order| { ticket += 1; ((order.item, ticket), 1) }).output();
//! }
//!
//! let script = Script::default().feed("orders", [7, 8, 9].map(|item| Order { item })).close();
//! let divergence = script.check::<(u8, i32)>(tickets).unwrap_err();
//! assert_eq!(divergence.strain, Strain::Order);
//! ```
//!
//! A check that passes is evidence, not proof: it tries only the script's input, and only some
//! schedules. Scripts with ties, repeats and removals find the most.

mod divergence;
mod input;
mod schedule;

use std::fmt::Debug;
use std::sync::Arc;

pub use divergence::Divergence;
pub use schedule::Strain;
#[doc(hidden)]
pub use tidewater_server::pass_off_as_original;

use self::input::Insertion;
use self::schedule::{Observed, Schedule};
use crate::{Dataflow, Epoch, Record, Row, Scope, TestCluster, ZSet};

/// The input of some epochs.
pub struct Script {
    closed: Vec<Vec<Insertion>>,
    open: Vec<Insertion>,
    seeds: u64,
    max_steps: u64,
    depends_on_history: bool,
}

impl Default for Script {
    fn default() -> Self {
        let (closed, open) = Default::default();
        Self { closed, open, seeds: 20, max_steps: 1_000_000, depends_on_history: false }
    }
}

impl Script {
    /// Adds `rows` to `input`, in the open epoch.
    #[must_use]
    pub fn feed<T: Row + Record>(mut self, input: &str, rows: impl IntoIterator<Item = T>) -> Self {
        self.open.extend(rows.into_iter().map(|row| Insertion::new(input, row)));
        self
    }

    /// Closes the open epoch.
    #[must_use]
    pub fn close(mut self) -> Self {
        self.closed.push(std::mem::take(&mut self.open));
        self
    }

    /// Sets how many schedules are tried under each strain. It is 20 by default.
    #[must_use]
    pub fn seeds(self, seeds: u64) -> Self {
        Self { seeds, ..self }
    }

    /// Sets how many steps an epoch may take before it is reported as never ending. A step is one
    /// run of a worker or one move of a packet. It is a million by default.
    #[must_use]
    pub fn max_steps(self, max_steps: u64) -> Self {
        Self { max_steps, ..self }
    }

    /// Says that the output is meant to depend on which epoch each row came in, as a count for each
    /// epoch does. It is then not compared with a run from scratch.
    #[must_use]
    pub fn depends_on_history(self) -> Self {
        Self { depends_on_history: true, ..self }
    }

    /// Checks a dataflow that ends in [`output`](crate::Stream::output), with rows of type `R`.
    /// If all runs agree, gives the rows present after each epoch, sorted, to compare with what
    /// they should be.
    ///
    /// # Panics
    /// If the dataflow cannot be built or fails, or an epoch is stuck or does not end, saying why.
    pub fn check<R: Record + Ord + Debug>(
        &self,
        dataflow: impl Fn(&Scope) + Send + Sync + 'static,
    ) -> Result<Vec<Vec<R>>, Divergence> {
        let mut output = ZSet::default();
        let epochs = self.compare(Arc::new(dataflow), TestCluster::changes::<R>)?;
        let fold = |epoch: Observed<R>| {
            output.extend(epoch.changes);
            output.present().cloned().collect()
        };
        Ok(epochs.into_iter().map(fold).collect())
    }

    /// Checks a dataflow that has a feed of its own, by its digests alone, and gives those.
    pub fn check_digests(
        &self,
        dataflow: impl Fn(&Scope) + Send + Sync + 'static,
    ) -> Result<Vec<u64>, Divergence> {
        let epochs = self.compare::<()>(Arc::new(dataflow), |_, _| Vec::new())?;
        Ok(epochs.into_iter().map(|epoch| epoch.digest).collect())
    }

    fn compare<R: Clone + Ord + Debug>(
        &self,
        dataflow: Dataflow,
        changes: fn(&TestCluster, Epoch) -> Vec<(R, i64)>,
    ) -> Result<Vec<Observed<R>>, Divergence> {
        assert!(self.open.is_empty(), "the script's last epoch is open: end it with `close()`");
        let run = |schedule: Schedule, epochs: &[_]| {
            schedule.run(&dataflow, epochs, self.max_steps, changes)
        };
        let plain = run(Schedule::PLAIN, &self.closed);
        for schedule in Schedule::mildest_first(self.seeds) {
            let strained = run(schedule, &self.closed);
            Divergence::find(schedule, &plain, &strained).map_or(Ok(()), Err)?;
        }
        if !self.depends_on_history {
            let mut output = ZSet::default();
            for (epoch, Observed { digest, changes }) in plain.iter().enumerate() {
                output.extend(changes.iter().cloned());
                let whole = Observed { digest: *digest, changes: Vec::from_iter(output.clone()) };
                let summed = input::sum(self.closed[..=epoch].iter().flatten());
                let afresh = &run(Schedule::PLAIN, &[summed])[0];
                Divergence::between(Epoch(epoch as u64), Strain::FromScratch, 0, &whole, afresh)
                    .map_or(Ok(()), Err)?;
            }
        }
        Ok(plain)
    }
}
