//! Payloads that their writers have sent ahead, because this node is to feed them.
//!
//! They only save a fetch. A blob may never commit, so few are kept, and apart from the cache, where
//! they could displace a last copy.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::BlobId;
use crate::code::Coding;

const MAX_PAYLOADS: usize = 64;
const MAX_BYTES: usize = 8 << 20;

/// Pushing at most doubles what a writer sends. A feeder that has to fetch one of an epoch's batches can begin only once
/// that is final, and keeps its whole replica from starting early. So every payload is pushed that has room beside another.
pub(in crate::blobs) const MAX_PUSHED_BYTES: usize = MAX_BYTES / 2;

/// Oldest first, each with the digest of its coding.
#[derive(Default)]
pub(in crate::blobs) struct PushedPayloads(VecDeque<(BlobId, u64, Bytes)>);

impl PushedPayloads {
    pub fn insert(&mut self, blob: BlobId, digest: u64, payload: Bytes) {
        self.0.push_back((blob, digest, payload));
        while self.0.len() > MAX_PAYLOADS
            || self.0.iter().map(|it| it.2.len()).sum::<usize>() > MAX_BYTES
        {
            self.0.pop_front();
        }
    }

    /// The payload of a blob that has committed with this coding. An id holds only 32 bits of its
    /// digest, and a writer that has gone back in time may have used the rest of it for other rows.
    pub fn take(&mut self, blob: BlobId, coding: Coding) -> Option<Bytes> {
        self.0.remove(self.place_of(blob, coding)?).map(|(.., payload)| payload)
    }

    /// The same, but it stays here.
    pub fn find(&self, blob: BlobId, coding: Coding) -> Option<Bytes> {
        self.place_of(blob, coding).map(|place| self.0[place].2.clone())
    }

    fn place_of(&self, blob: BlobId, coding: Coding) -> Option<usize> {
        self.0.iter().position(|(id, digest, payload)| {
            (*id, *digest, payload.len() as u64) == (blob, coding.digest, coding.len)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_payload_that_committed_is_given_and_few_are_kept() {
        let blob = |number| BlobId::from_bytes(&[number; 28]).unwrap();
        let (mut pushed, payload) = (PushedPayloads::default(), Bytes::from(vec![0; 1 << 20]));
        (0..9).for_each(|number| pushed.insert(blob(number), 7, payload.clone()));
        let coding = Coding { len: 1 << 20, needed: 2, nodes: 6, digest: 7 };
        assert!(pushed.take(blob(0), coding).is_none());
        assert!(pushed.take(blob(1), Coding { digest: 8, ..coding }).is_none());
        assert!(pushed.take(blob(1), coding) == Some(payload));
    }
}
