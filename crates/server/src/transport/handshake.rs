//! The first bytes on a connection: each end says who it is, and whom it takes the other for.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::security::Stream;

const MAGIC: [u8; 8] = *b"tidewatr";
/// Covers the frames and every message inside them. Raise it when any of those changes.
const WIRE_FORMAT: u32 = 14;
pub(super) const HELLO_BYTES: usize = 28;

/// Its layout never changes, so that any two builds can tell each other that they differ.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    magic: [u8; 8],
    format: u32,
    fingerprint: u64,
    pub(super) from: NodeId,
    to: NodeId,
}

impl Hello {
    pub(super) fn new(fingerprint: u64, from: NodeId, to: NodeId) -> Hello {
        Hello { magic: MAGIC, format: WIRE_FORMAT, fingerprint, from, to }
    }

    pub(super) async fn write(&self, stream: &mut impl Stream) -> io::Result<()> {
        stream.write_all(&borsh::to_vec(self)?).await?;
        stream.flush().await
    }

    pub(super) async fn read(stream: &mut impl Stream) -> io::Result<Hello> {
        let mut bytes = [0; HELLO_BYTES];
        stream.read_exact(&mut bytes).await?;
        let hello: Hello = borsh::from_slice(&bytes)?;
        if hello.magic != MAGIC {
            return Err(refusal("it is not a Tidewater node, or only one of us uses TLS"));
        }
        Ok(hello)
    }

    /// Checks that `theirs` is the mirror image of this greeting.
    pub(super) fn check(&self, theirs: &Hello) -> io::Result<()> {
        let Hello { format, fingerprint, from, to, .. } = *theirs;
        let why = if format != self.format {
            format!("it speaks wire format {format}, not {WIRE_FORMAT}; run one build everywhere")
        } else if fingerprint != self.fingerprint {
            "it has another cluster.toml or runs another job; give every node the same".to_owned()
        } else if (from, to) != (self.to, self.from) {
            format!("it is node {} and wanted node {}; check ids and addresses", from.0, to.0)
        } else {
            return Ok(());
        };
        Err(refusal(&why))
    }
}

/// An error that an operator must fix, unlike a peer that is merely down.
pub(super) fn refusal(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

pub(super) fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
