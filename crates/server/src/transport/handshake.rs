//! The first bytes on a connection: each end says who it is, and whom it takes the other for.
//! Then the two ledgers' hellos follow.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger::{Hello, NodeId, OLDEST_SPOKEN_FORMAT, Outdated};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::security::Stream;

const MAGIC: [u8; 8] = *b"tidewatr";
/// A greeting gives a format as this much more, since up to format 15 messages had numbers of their own.
const WIRE_OFFSET: u32 = 9;
pub(super) const GREETING_BYTES: usize = 28;
/// A [`Hello`], padded with zeros, and its checksum.
pub(super) const HELLO_BYTES: usize = 160;

/// Its layout never changes, so that any two builds can tell each other that they differ.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Greeting {
    magic: [u8; 8],
    /// The cluster's format, as far as this node knows. It may send any message of that.
    format: u16,
    /// How many later formats it could read.
    later_formats: u16,
    fingerprint: u64,
    pub(super) from: NodeId,
    to: NodeId,
}

impl Greeting {
    /// `formats` goes from the cluster's to the latest that this build knows.
    pub(super) fn new(
        formats: RangeInclusive<u32>,
        fingerprint: u64,
        from: NodeId,
        to: NodeId,
    ) -> Greeting {
        let in_use = OLDEST_SPOKEN_FORMAT.max(*formats.start());
        let (format, later_formats) =
            ((in_use + WIRE_OFFSET) as u16, (formats.end() - in_use) as u16);
        Greeting { magic: MAGIC, format, later_formats, fingerprint, from, to }
    }

    fn formats(&self) -> RangeInclusive<u32> {
        let in_use = u32::from(self.format).saturating_sub(WIRE_OFFSET);
        in_use..=in_use + u32::from(self.later_formats)
    }

    pub(super) async fn write(&self, stream: &mut impl Stream) -> io::Result<()> {
        stream.write_all(&borsh::to_vec(self)?).await?;
        stream.flush().await
    }

    pub(super) async fn read(stream: &mut impl Stream) -> io::Result<Greeting> {
        let mut bytes = [0; GREETING_BYTES];
        stream.read_exact(&mut bytes).await?;
        let hello: Greeting = borsh::from_slice(&bytes)?;
        if hello.magic != MAGIC {
            return Err(refusal("it is not a Tidewater node, or only one of us uses TLS"));
        }
        Ok(hello)
    }

    /// Checks that `theirs` is the mirror image of this greeting, and that each end can read the other.
    pub(super) fn check(&self, theirs: &Greeting) -> io::Result<()> {
        let Greeting { fingerprint, from, to, .. } = *theirs;
        let ((in_use, latest), (their_use, their_latest)) =
            (self.formats().into_inner(), theirs.formats().into_inner());
        let why = if their_latest < in_use {
            format!(
                "its program does not know this cluster's format {in_use}; start it with this one"
            )
        } else if fingerprint != self.fingerprint {
            "it has another cluster.toml or runs another job; give every node the same".to_owned()
        } else if (from, to) != (self.to, self.from) {
            format!("it is node {} and wanted node {}; check ids and addresses", from.0, to.0)
        } else if latest < their_use {
            return Err(io::Error::new(io::ErrorKind::InvalidData, Outdated(latest)));
        } else {
            return Ok(());
        };
        Err(refusal(&why))
    }
}

/// Sends this end's hello, and returns the other's.
pub(super) async fn swap_hellos(
    reader: &mut (impl AsyncRead + Unpin),
    writer: &mut (impl AsyncWrite + Unpin),
    ours: &Hello,
) -> io::Result<Hello> {
    let mut bytes = [0; HELLO_BYTES];
    let (checksum, body) = bytes.split_at_mut(size_of::<u32>());
    ours.serialize(&mut &mut *body)?;
    checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    writer.write_all(&bytes).await?;
    writer.flush().await?;
    reader.read_exact(&mut bytes).await?;
    let (checksum, mut body) = bytes.split_at(size_of::<u32>());
    if checksum != crc32fast::hash(body).to_le_bytes() {
        return Err(io::Error::other("the start of the connection was damaged"));
    }
    Hello::deserialize(&mut body)
}

/// An error that an operator must fix, unlike a peer that is merely down.
pub(super) fn refusal(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

pub(super) fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
