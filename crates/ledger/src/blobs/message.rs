//! What writers and readers say to holders, and what holders answer.

use std::io::{self, Read};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{BlobId, Incarnation, NodeId, Urgency};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum FragmentMessage {
    Store {
        blob: BlobId,
        urgency: Urgency,
        /// For a copy that a new set of nodes needs: each holder's share of all that are still to come.
        still_to_copy: u64,
        /// It must come last: see [`FragmentMessage::fragment`].
        #[borsh(deserialize_with = "read_large")]
        fragment: Bytes,
    } = 0,
    /// "Have you room for a fragment of this size?" A large one is not sent until it is invited.
    Offer {
        blob: BlobId,
        bytes: u64,
    } = 1,
    Invite {
        blob: BlobId,
    } = 2,
    /// The fragment is synced.
    Stored {
        blob: BlobId,
        incarnation: Incarnation,
        urgency: Urgency,
    } = 3,
    Refused {
        blob: BlobId,
        why: Refusal,
    } = 4,
    /// "Which of these do you lack?" It travels behind their fragments.
    StoreProbe {
        serial: u64,
        urgency: Urgency,
        blobs: Vec<BlobId>,
    } = 5,
    /// The answer to that, if it lacks any.
    StoreLost {
        serial: u64,
        urgency: Urgency,
        blobs: Vec<BlobId>,
    } = 6,

    Fetch {
        blob: BlobId,
        urgency: Urgency,
        /// By the reader's clock. It only tells a new request from a copy of an old one.
        asked_micros: u64,
    } = 7,
    Fetched {
        blob: BlobId,
        urgency: Urgency,
        fragment: Option<Bytes>,
    } = 8,
    /// The fragment that was fetched failed its checksum.
    Corrupt {
        blob: BlobId,
    } = 9,
    /// "Which of these have you finished with?"
    FetchProbe {
        urgency: Urgency,
        fetches: Vec<FetchId>,
    } = 10,
    /// The answer to that. It travels behind their fragments, so any that has not come is lost.
    FetchLost {
        urgency: Urgency,
        fetches: Vec<FetchId>,
    } = 11,

    /// "Are you there?" The sender is still to deliver its blobs from `oldest_undelivered` on.
    Ping {
        oldest_undelivered: Option<BlobId>,
    } = 12,
    Pong(DiskWaits) = 13,

    /// "Fetch this for me, from a holder that I cannot reach."
    FetchVia {
        holder: NodeId,
        blob: BlobId,
        urgency: Urgency,
    } = 14,
    /// The answer to that, if the holder gave a fragment.
    FetchedVia {
        holder: NodeId,
        blob: BlobId,
        urgency: Urgency,
        fragment: Bytes,
    } = 15,

    /// "Here is your fragment of an unreadable blob, from a payload that I still had in memory."
    Rescued {
        blob: BlobId,
        fragment: Bytes,
    } = 16,

    /// "You will be reading these batches as soon as they commit."
    Pushed {
        blob: BlobId,
        /// That of the blob's coding.
        digest: u64,
        #[borsh(deserialize_with = "read_large")]
        payload: Bytes,
    } = 17,
}

/// The library would clear its room first, and from 1 MiB on copy what it has as that grows.
fn read_large(reader: &mut impl Read) -> io::Result<Bytes> {
    /// The most that is set aside on the length's word.
    const TRUSTED_BYTES: usize = 8 << 20;
    let length = u32::deserialize_reader(reader)? as usize;
    let mut bytes = Vec::with_capacity(length.min(TRUSTED_BYTES));
    match reader.take(length as u64).read_to_end(&mut bytes)? == length {
        true => Ok(bytes.into()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// Tells a fetch from an earlier one of the same fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FetchId {
    pub blob: BlobId,
    pub serial: u64,
}

/// Why a holder will not confirm a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Refusal {
    DiskFull = 0,
    DiskFailed = 1,
    /// The blob's descriptor has been applied, and the holder has no more use for the fragment.
    Unwanted = 2,
}

/// How a holder's disk is getting on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DiskWaits {
    /// For how many milliseconds it has had writes to do, and got on with none.
    pub writes: u64,
    /// For how many its oldest read has been that.
    pub reads: u64,
    /// Whether one write has hung, though others may be finishing.
    pub has_hung_write: bool,
}

impl FragmentMessage {
    pub fn fetch(blob: BlobId, urgency: Urgency, now: Duration) -> Self {
        Self::Fetch { blob, urgency, asked_micros: now.as_micros() as u64 }
    }

    /// The queue of fragments in which it must keep its place. The other messages overtake those.
    pub fn queue(&self) -> Option<Urgency> {
        match *self {
            Self::Store { urgency, .. }
            | Self::StoreProbe { urgency, .. }
            | Self::Fetched { urgency, fragment: Some(_), .. }
            | Self::FetchedVia { urgency, .. }
            | Self::FetchLost { urgency, .. } => Some(urgency),
            Self::Rescued { .. } => Some(Urgency::Bulk),
            Self::Pushed { .. } => Some(Urgency::Urgent),
            _ => None,
        }
    }

    /// The fragment or payload that it carries, which is the end of its encoding.
    pub fn fragment(&self) -> Option<&Bytes> {
        match self {
            Self::Store { fragment, .. }
            | Self::FetchedVia { fragment, .. }
            | Self::Pushed { payload: fragment, .. }
            | Self::Rescued { fragment, .. } => Some(fragment),
            Self::Fetched { fragment, .. } => fragment.as_ref(),
            _ => None,
        }
    }

    /// Whether it shows that messages get to its sender, as well as from it.
    pub(super) fn is_answer(&self) -> bool {
        use FragmentMessage::*;
        matches!(
            self,
            Stored { .. }
                | Invite { .. }
                | Refused { .. }
                | StoreLost { .. }
                | Fetched { .. }
                | FetchLost { .. }
                | Pong(_)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The server sends a large fragment without copying it, in place of those last bytes.
    #[test]
    fn a_fragment_is_the_end_of_its_messages_encoding() {
        let (blob, urgency, fragment) = (
            BlobId::from_bytes(&[1; 28]).unwrap(),
            Urgency::Bulk,
            Bytes::from_static(b"a fragment"),
        );
        for message in [
            FragmentMessage::Store { blob, urgency, still_to_copy: 1, fragment: fragment.clone() },
            FragmentMessage::Fetched { blob, urgency, fragment: Some(fragment.clone()) },
            FragmentMessage::Rescued { blob, fragment: fragment.clone() },
            FragmentMessage::FetchedVia { holder: NodeId(1), blob, urgency, fragment },
        ] {
            assert!(borsh::to_vec(&message).unwrap().ends_with(message.fragment().unwrap()));
        }
    }
}
