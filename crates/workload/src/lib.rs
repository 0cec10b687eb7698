//! Generated link changes for the rings job, and the oracle that says what the answers are.
//!
//! A [`Workload`] is a pure function of its [`Recipe`]: any part of any epoch can be made on any
//! machine, in any order, without making what came before. The [`oracle`] shares no code with the
//! job or the engine.
//!
//! ```
//! use tidewater_workload::{Part, Recipe, Shape, Workload, oracle};
//!
//! let workload = Workload::new(Recipe::new(Shape::Identity, 0.0001, 7))?;
//! let mut graph = oracle::Graph::default();
//! for epoch in 0..3 {
//!     graph.apply(workload.changes(epoch, Part::WHOLE));
//! }
//! assert_eq!(oracle::digests(&workload, 2..3)?, [graph.rings().digest()]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod accounts;
mod awkward;
mod clock;
pub mod oracle;
mod part;
mod recipe;
mod rng;
mod shape;
pub mod team;
mod traffic;
mod window;
mod workload;

pub use part::{BadPart, Part};
pub use recipe::{BadRecipe, Hot, Recipe};
pub use shape::{BadShape, Shape};
pub use traffic::Upheaval;
pub use workload::{Change, Workload};
