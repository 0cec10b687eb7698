//! Dataflows with loops: how to describe one, and the engine that runs it.
//!
//! A dataflow is a function that is handed a [`Scope`] and wires [`Stream`]s together. It is called
//! once for each worker. This one counts the steps of the Collatz sequence from each number given:
//!
//! ```
//! use tidewater_dataflow::{Limit, TestCluster, Scope};
//!
//! fn collatz(scope: &Scope) {
//!     let starts = scope.input::<u64>("numbers").map(|start| (start, start, 0u32));
//!     let visited = starts.iterate("collatz", Limit::AtMost(1000), |walks| {
//!         walks.exchange(|walk| walk.1).filter(|walk| walk.1 > 1).map(|(start, n, steps)| {
//!             (start, if n % 2 == 0 { n / 2 } else { 3 * n + 1 }, steps + 1)
//!         })
//!     });
//!     visited.filter(|walk| walk.1 == 1).map(|(start, _, steps)| ((start, steps), 1)).output();
//! }
//!
//! let mut run = TestCluster::new(collatz, 2, 4, 0)?; // two nodes, four workers, any seed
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
//!
//! A good order to read in: `scope`, `builder`, `port` and `capability` for how a dataflow is
//! described; `worker` for one step; `frame` and `scratch` for how records travel; then `engine`.

mod blueprint;
mod builder;
mod capability;
mod channel;
mod engine;
mod failure;
mod frame;
mod hash;
mod limit;
mod operators;
mod port;
mod record;
mod retention;
mod routes;
mod scope;
mod scratch;
mod setup;
mod state;
mod step;
mod step_log;
mod test_cluster;
mod totals;
mod view;
mod worker;
mod zset;

use std::sync::Arc;

pub use blueprint::BuildError;
pub use borsh::{self, BorshDeserialize, BorshSerialize};
pub use builder::{OperatorBuilder, Watch};
pub use capability::Capability;
pub use engine::{
    AskError, Blocker, Engine, Flush, Milestone, Pacing, Polled, Saved, Traffic, Wake, Wire,
};
pub use failure::{Failure, catch_job_panic, is_in_job_code};
pub use hash::{Router, SecretHasher};
pub use limit::Limit;
pub use operators::{FEED, Feedback, Notificator, digest_of_change};
pub use port::{Input, Output};
pub(crate) use record::encode;
pub use record::{Record, encode_batch};
pub use retention::{Horizons, Reads, Retention};
pub use scope::{Scope, Stream};
pub use scratch::Scratch;
pub use setup::Setup;
pub use state::{Keyed, Locked, Packing, Placement, RestoreError, State};
pub use step::Step;
pub use test_cluster::TestCluster;
pub use tidewater_progress::{Antichain, Epoch, Generation, Holds, Rank, Time, WorkerId, varint};
pub use totals::{Completion, Totals};
pub use zset::ZSet;

/// A description of a dataflow. It is called once for each worker, and must build the same graph.
pub type Dataflow = Arc<dyn Fn(&Scope) + Send + Sync>;
