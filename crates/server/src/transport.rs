//! Messages between nodes, over one TCP connection for each pair.
//!
//! The transport promises little, because everything above it resends: a message arrives whole,
//! from the peer that it claims to be from, or not at all. It is dropped if its connection cannot be
//! made, breaks, or has too much queued, but never for its own length. Sending never blocks.
//!
//! It makes no decision that safety rests on. A new connection carries nothing but the two ledgers'
//! hellos, and pings to show that it is alive, until this node's ledger opens it.

mod accept;
mod connect;
mod connector;
mod encoder;
mod frame;
#[cfg(test)]
mod fuzz;
mod handshake;
mod held;
mod link;
mod names;
mod peer;
mod peers;
#[cfg(test)]
mod removed;
#[cfg(test)]
mod resumed;
mod silence;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod undecodable;
mod window;

pub(crate) use self::accept::run;
pub(crate) use self::connect::Identity;
pub(crate) use self::held::HeldConnections;
pub(crate) use self::peers::{Inbox, Transport};
