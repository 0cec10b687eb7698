//! The threads that run an engine's workers.
//!
//! The engine decides which worker runs next; a [`Pool`] only lends it threads, as many as there
//! are cores. [`Standalone`] adds what else it takes to run a dataflow in one process, with no
//! ledger and no network, for benchmarks and experiments.

mod bell;
pub mod chore;
mod pool;
mod standalone;

pub use bell::Bell;
pub use pool::Pool;
pub use standalone::Standalone;
