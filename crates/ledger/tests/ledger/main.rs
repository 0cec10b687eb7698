//! The ledger's promises, told as stories about a simulated cluster.

mod batches;
mod checkpoints;
mod disks;
mod majorities;
mod random_faults;
mod world;
