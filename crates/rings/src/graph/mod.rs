//! Vertices by slot, and the sums of the links between them, in saved columns.
//!
//! A link is *live* while its sum is above zero. Each end of a live link is in the other's list of neighbours.

mod links;
mod lists;
mod sums;
mod vertex;

pub use links::{Graph, SavedGraph};
pub use vertex::Vertex;
