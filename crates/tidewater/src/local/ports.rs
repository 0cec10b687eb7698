//! Ports for a local cluster, which stay ours while its nodes are starting or stopped.
//!
//! Ports come in blocks. A process claims a block by binding a UDP socket to its first port, which leaves
//! the TCP ports free and keeps every other claim off until the process ends.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// Below the ports that the system gives to outgoing connections.
const PORTS: Range<u16> = 16_384..30_384;
const PORTS_IN_BLOCK: usize = 16;

/// The first of `count` ports that are free now, and that no other call has been given in any running process.
pub fn free_ports(count: u16) -> Result<u16> {
    let mut firsts: Vec<u16> =
        (PORTS.start..PORTS.end.saturating_sub(count)).step_by(PORTS_IN_BLOCK).collect();
    // Nodes can outlive the process that chose their ports, so processes begin in different places.
    let start = (std::process::id() as usize).checked_rem(firsts.len()).unwrap_or(0);
    firsts.rotate_left(start);
    let found = firsts.into_iter().find(|&first| claim(first..first + count).is_ok());
    found.with_context(|| format!("cannot find {count} free ports in a row; name the first"))
}

fn claim(mut ports: Range<u16>) -> std::io::Result<()> {
    let blocks = ports.clone().step_by(PORTS_IN_BLOCK);
    let claims = blocks.map(|port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)));
    let claims: Vec<UdpSocket> = claims.collect::<Result<_, _>>()?;
    ports.try_for_each(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(drop))?;
    std::mem::forget(claims);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_that_were_given_out_can_be_listened_on_but_not_claimed_again() {
        let first = free_ports(20).unwrap();
        assert!(claim(first..first + 1).is_err() && claim(first + 16..first + 17).is_err());
        TcpListener::bind((Ipv4Addr::LOCALHOST, first)).unwrap();
    }
}
