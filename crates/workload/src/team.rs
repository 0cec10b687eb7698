//! The rings job as a fraud team runs it: text ids, sightings, a hub limit, flags and look-ups.
//!
//! As with the other shapes, each row is a pure function of its number, so that any part of any epoch can be
//! made by itself. Epoch `e` closes `e` seconds after [`START`], whatever the real time.

mod id;
mod mix;
mod model;
mod rows;

pub use id::{Id, KINDS, code_of};
pub use model::{Alert, Model, RingFacts};
pub use rows::{Planted, Rows, START, Team};
