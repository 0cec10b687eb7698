//! Progress tracking: knowing, exactly, which times can still occur at each point of a dataflow.

mod id;

pub use id::{Epoch, Generation, Seat, WorkerId};
