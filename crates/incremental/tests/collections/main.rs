//! Collections give the answers of a run from scratch, whatever the schedule and the faults.

mod bad_input;
mod graphs;
mod outputs;
mod random;
mod strain;
