//! Messages between nodes, over one TCP connection for each pair.
//!
//! The transport promises little, because everything above it resends: a message arrives whole,
//! from the peer that it claims to be from, or not at all. It is dropped if its connection cannot be
//! made, breaks, or has too much queued. Sending never blocks.

mod accept;
mod connect;
mod connector;
mod continuity;
mod frame;
#[cfg(test)]
mod fuzz;
mod handshake;
mod peer;
mod peers;
mod recall;
#[cfg(test)]
mod resumed;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use self::accept::run;
pub(crate) use self::connect::Identity;
pub(crate) use self::peers::{Inbox, Transport};
