//! Finds out whether a job keeps its contract: that its output depends on its input alone.
//!
//! Write some input as a [`Script`]. [`Script::check`] runs it once in the plainest way, then many
//! times under harder and harder [`Strain`]s, all in this thread, and compares every epoch.
//!
//! ```
//! use tidewater::testing::{Script, Strain};
//! use tidewater::{Scope, WorkerId};
//!
//! /// Wrong: numbers the orders as they happen to arrive.
//! fn tickets(scope: &Scope) {
//!     let mut ticket = 0;
//!     let orders = scope.input::<u8>("orders").send_to(|_| WorkerId(0));
//!     orders.map(move |order| { ticket += 1; ((order, ticket), 1) }).output();
//! }
//!
//! let script = Script::default().feed("orders", [7u8, 8, 9]).close();
//! let divergence = script.check::<(u8, i32)>(tickets).unwrap_err();
//! assert_eq!(divergence.strain, Strain::Order);
//! ```
//!
//! A check that passes is evidence, not proof: it tries only the script's input, and only some
//! schedules. Scripts with ties, repeats and removals find the most.

mod divergence;
mod schedule;

use std::fmt::Debug;
use std::sync::Arc;

pub use divergence::Divergence;
pub use schedule::Strain;

use self::schedule::{Observed, Schedule};
use crate::{Dataflow, Epoch, Record, Rehearsal, Scope, Sums};

/// Puts one record into a rehearsal's open epoch.
type Insertion = Box<dyn Fn(&mut Rehearsal)>;

/// The input of some epochs.
pub struct Script {
    closed: Vec<Vec<Insertion>>,
    open: Vec<Insertion>,
    seeds: u64,
}

impl Default for Script {
    fn default() -> Self {
        Self { closed: Vec::new(), open: Vec::new(), seeds: 20 }
    }
}

impl Script {
    /// Adds `records` to `input`, in the open epoch.
    #[must_use]
    pub fn feed<T: Record>(mut self, input: &str, records: impl IntoIterator<Item = T>) -> Self {
        for record in records {
            let input = input.to_owned();
            self.open.push(Box::new(move |run| run.feed(&input, std::slice::from_ref(&record))));
        }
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

    /// Checks a dataflow that ends in [`output`](crate::Stream::output), with rows of type `R`.
    /// If all runs agree, gives the rows present after each epoch, sorted, to compare with what
    /// they should be.
    ///
    /// # Panics
    /// If the dataflow cannot be built or an epoch can never finish, saying why.
    pub fn check<R: Record + Ord + Debug>(
        &self,
        dataflow: impl Fn(&Scope) + Send + Sync + 'static,
    ) -> Result<Vec<Vec<R>>, Divergence> {
        let mut output = Sums::default();
        let epochs = self.compare(Arc::new(dataflow), Rehearsal::changes::<R>)?;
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

    fn compare<R: Ord + Debug>(
        &self,
        dataflow: Dataflow,
        changes: fn(&Rehearsal, Epoch) -> Vec<(R, i64)>,
    ) -> Result<Vec<Observed<R>>, Divergence> {
        assert!(self.open.is_empty(), "the script's last epoch is open: end it with `close()`");
        let plain = Schedule::PLAIN.run(&dataflow, &self.closed, changes);
        for schedule in Schedule::mildest_first(self.seeds) {
            let strained = schedule.run(&dataflow, &self.closed, changes);
            Divergence::find(schedule, &plain, &strained).map_or(Ok(()), Err)?;
        }
        Ok(plain)
    }
}
