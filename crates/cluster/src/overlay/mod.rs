//! Keeps a large cluster's control traffic on the rows and columns of the ledger's
//! [`Grid`](tidewater_ledger::Grid), so that a node talks to about 2√N others.
//!
//! The [`Router`] carries any message over the grid, and the [`Aggregator`] combines each row's
//! heartbeats into one message. No relay is ever relied on: if two nodes can talk directly, no third
//! can keep them apart. In a cluster of any size, [`Detours`] has the router go round a broken link.

mod aggregator;
mod detours;
mod hop;
mod neighbourhood;
mod router;
mod short_cuts;

pub(crate) use self::aggregator::Aggregator;
pub(crate) use self::detours::Detours;
pub(crate) use self::neighbourhood::Neighbourhood;
pub(crate) use self::router::Router;
