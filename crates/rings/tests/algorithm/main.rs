//! The algorithm against the oracle, under shuffled schedules, with no ledger or network around it.

mod any_graph;
mod cases;
mod census;
mod every_shape;
mod hops;
mod increments;
mod labels;
mod parts;
mod racing;
mod released;
mod trial;
