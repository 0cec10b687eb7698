//! Dataflows with loops: how to describe one, and the engine that runs it.
//!
//! A dataflow is a function that is handed a [`Scope`] and wires [`Stream`]s together. It is called
//! once for each worker. This one counts the steps of the Collatz sequence from each number given:
//!
//! ```
//! use tidewater_dataflow::{Rehearsal, Scope};
//!
//! fn collatz(scope: &Scope) {
//!     let starts = scope.input::<u64>("numbers").map(|start| (start, start, 0u32));
//!     let visited = starts.iterate("collatz", |walks| {
//!         walks.exchange(|walk| walk.1).filter(|walk| walk.1 > 1).map(|(start, n, steps)| {
//!             (start, if n % 2 == 0 { n / 2 } else { 3 * n + 1 }, steps + 1)
//!         })
//!     });
//!     visited.filter(|walk| walk.1 == 1).map(|(start, _, steps)| ((start, steps), 1)).output();
//! }
//!
//! let mut run = Rehearsal::new(collatz, 2, 4, 0)?; // two nodes, four workers, any seed
//! run.feed("numbers", &[27u64]);
//! let epoch = run.finish_epoch().epoch;
//! assert_eq!(run.changes::<(u64, u32)>(epoch), [((27, 111), 1)]);
//! # Ok::<(), tidewater_dataflow::BuildError>(())
//! ```
//!
//! Two rules hold everything up:
//!
//! - **An operator sends only at a time for which it holds a [`Capability`],** and gets those only
//!   from the records it receives. So the engine always knows what can still happen.
//! - **Nothing passes from one epoch to the next except keyed [`State`].** So once an epoch is
//!   complete, saving that state saves the whole computation, loops included.
//!
//! Nothing here has a socket, a disk, a clock or a thread. An [`Engine`] is driven from outside.

mod blueprint;
mod capability;
mod channel;
mod engine;
mod hash;
mod operator;
mod operators;
mod parcel;
mod port;
mod rehearsal;
mod scope;
mod state;
mod step_log;
mod sums;
mod worker;

use std::sync::Arc;

pub use blueprint::BuildError;
pub use borsh::{self, BorshDeserialize, BorshSerialize};
pub use capability::Capability;
pub use engine::{
    AskError, Engine, Flush, Holdup, Milestone, Pacing, RestoreError, Saved, Scratch, Setup,
    Traffic, Wake, Wire,
};
pub use hash::{Router, SecretHasher};
pub use operator::{OperatorBuilder, Step, Watch};
pub use operators::{FEED, FEED_EPOCHS, Feedback, Waiting, digest_of_change};
pub use port::{Input, Output};
pub use rehearsal::Rehearsal;
pub use scope::{Scope, Stream};
pub use state::{Keyed, State};
pub use sums::Sums;
pub use tidewater_progress::{
    Antichain, Completion, Epoch, Generation, Holds, Seat, Time, WorkerId,
};

/// A description of a dataflow. It is called once for each worker, and must build the same graph.
pub type Dataflow = Arc<dyn Fn(&Scope) + Send + Sync>;

/// Anything that can cross between workers or be saved: derive `Clone` and the two borsh traits.
pub trait Record: BorshSerialize + BorshDeserialize + Clone + Send + 'static {}

impl<T: BorshSerialize + BorshDeserialize + Clone + Send + 'static> Record for T {}

/// Appends `value` to `bytes`.
#[inline]
pub(crate) fn encode(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("a record must be serialisable: NaN, for one, is not");
}

/// Records end to end, as [`Engine::feed`] takes them.
pub fn encode_batch<T: Record>(records: &[T]) -> bytes::Bytes {
    let mut batch = Vec::with_capacity(size_of_val(records));
    records.iter().for_each(|record| encode(record, &mut batch));
    batch.into()
}
