//! Frames waiting for a worker, or for a flush.

use std::collections::VecDeque;

/// Small deliveries are copied together up to this size; larger ones are moved as they are.
const BUNDLE_BYTES: usize = 64 << 10;

const FIRST_BUNDLE_BYTES: usize = 512;

/// About how much mail is taken at once. It bounds the length of a step, and the size of a packet.
const TAKE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Mailbox {
    bundles: VecDeque<Vec<u8>>,
}

impl Mailbox {
    /// Adds whole frames. It may take the buffer, or leave it to be used again.
    pub fn put(&mut self, frames: &mut Vec<u8>) {
        if frames.len() > BUNDLE_BYTES / 4 {
            return self.bundles.push_back(std::mem::take(frames));
        }
        // A bundle is never grown, since that would copy it while the mailbox is locked.
        let (room, size) = self
            .bundles
            .back()
            .map_or((0, 0), |last| (last.capacity() - last.len(), last.capacity()));
        if frames.len() > room {
            let size = (4 * size).clamp(FIRST_BUNDLE_BYTES, BUNDLE_BYTES).max(frames.len());
            self.bundles.push_back(Vec::with_capacity(size));
        }
        self.bundles.back_mut().into_iter().for_each(|last| last.extend_from_slice(frames));
    }

    pub fn append(&mut self, mut other: Self) {
        self.bundles.append(&mut other.bundles);
    }

    /// The oldest mail, and whether there is more.
    pub fn take(&mut self) -> (Vec<Vec<u8>>, bool) {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < TAKE_BYTES
            && let Some(bundle) = self.bundles.pop_front()
        {
            bytes += bundle.len();
            taken.push(bundle);
        }
        (taken, !self.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.bundles.is_empty()
    }
}
