//! Collections that are kept up to date as rows are added and removed.
//!
//! Describe a computation on whole [`Collection`]s, loops included. Each epoch then costs about as
//! much as it changes, and gives the answer of a run from scratch.
//!
//! ```
//! use tidewater_dataflow::{Limit, Scope, TestCluster};
//! use tidewater_incremental::Collection;
//!
//! fn reached(scope: &Scope) {
//!     let roots = Collection::new(&scope.input::<(u64, i64)>("roots"));
//!     let edges = Collection::new(&scope.input::<((u64, u64), i64)>("edges"));
//!     let reached = roots.iterate("spread", Limit::Unlimited, |reached| {
//!         edges.semijoin(reached).map(|(_, to)| to).concat(&roots).distinct()
//!     });
//!     reached.map(|node| (node,)).output("reached");
//! }
//!
//! let mut run = TestCluster::new(reached, 2, 4, 0)?;
//! run.feed::<(u64, i64)>("roots", &[(1, 1)]);
//! run.feed::<((u64, u64), i64)>("edges", &[((1, 2), 1), ((2, 3), 1), ((3, 2), 1)]);
//! run.finish_epoch();
//! run.feed::<((u64, u64), i64)>("edges", &[((1, 2), -1)]);
//! let epoch = run.finish_epoch().epoch;
//! assert_eq!(run.changes::<u64>(epoch), [(2, -1), (3, -1)]);
//! # Ok::<(), tidewater_dataflow::BuildError>(())
//! ```
//!
//! The method is that of differential dataflow (McSherry, Murray, Isaacs and Isard, 2013): each change
//! is kept with the iterations at which it came. Here epochs run one at a time, so the changes of all
//! epochs are summed as they come, and what is kept is what a run from scratch would keep.
//!
//! Each module uses only those above it:
//!
//! | Module | What it holds |
//! |---|---|
//! | `change`, `stamp` | Rows with counts, and iterations packed into one number |
//! | `registry` | Names for keyed states, and the check that saved state fits the dataflow |
//! | `trace` | Each key's changes, in keyed state |
//! | `index` | A trace that operators share, with the stream of what is added to it |
//! | `join`, `reduce`, `settle`, `distinct`, `output` | The operators |
//! | `collection` | What a job's author calls |
//! | [`graph`] | Algorithms that are written with collections |
//! | [`predecessor`] | Taking over from a build that was written with streams |

mod change;
mod collection;
mod distinct;
mod fingerprints;
pub mod graph;
mod index;
mod join;
mod output;
pub mod predecessor;
mod reduce;
mod registry;
mod settle;
mod stamp;
mod trace;

pub use change::Data;
pub use collection::{Collection, Variable};
pub use fingerprints::Fingerprints;
pub use output::{OutputRow, Page, Question, rows_of};
pub use reduce::Values;
pub use registry::{fingerprints, keeps_derived_state};
