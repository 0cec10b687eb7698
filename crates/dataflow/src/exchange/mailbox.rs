//! Frames waiting for a worker, or to be sent.

use std::collections::VecDeque;

use tidewater_progress::Rank;

/// Small deliveries are copied together up to this size; larger ones are moved as they are.
const BUNDLE_BYTES: usize = 64 << 10;

const FIRST_BUNDLE_BYTES: usize = 512;

/// About how much mail is taken at once. It bounds the length of a step, and the size of a packet.
const TAKE_BYTES: usize = 256 << 10;

/// How many of some frames' bytes came from each peer, which is to have credit for them.
pub(super) type Sources = Vec<(Rank, usize)>;

/// Some frames that have been taken from a mailbox.
#[derive(Default)]
pub(crate) struct Mail {
    /// Frames end to end.
    pub bundles: Vec<Vec<u8>>,
    /// Whether the mailbox has more.
    pub has_more: bool,
    pub(super) bytes: usize,
    pub(super) sources: Sources,
}

#[derive(Default)]
pub(super) struct Mailbox {
    bundles: VecDeque<(Vec<u8>, Sources)>,
}

impl Mailbox {
    /// Adds whole frames. If a peer sent them, it is their `source`, with the credit that it is to have.
    /// It may take the buffer, or leave it to be used again.
    pub fn put(&mut self, frames: &mut Vec<u8>, source: Option<(Rank, usize)>) {
        if frames.len() > BUNDLE_BYTES / 4 {
            return self.bundles.push_back((std::mem::take(frames), Vec::from_iter(source)));
        }
        // A bundle is never grown, since that would copy it while the mailbox is locked.
        let (room, size) = self
            .bundles
            .back()
            .map_or((0, 0), |(last, _)| (last.capacity() - last.len(), last.capacity()));
        if frames.len() > room {
            let size = (4 * size).clamp(FIRST_BUNDLE_BYTES, BUNDLE_BYTES).max(frames.len());
            self.bundles.push_back((Vec::with_capacity(size), Sources::new()));
        }
        if let Some((last, sources)) = self.bundles.back_mut() {
            last.extend_from_slice(frames);
            sources.extend(source);
        }
    }

    pub fn append(&mut self, mut other: Self) {
        self.bundles.append(&mut other.bundles);
    }

    /// The oldest frames.
    pub fn take(&mut self) -> Mail {
        let mut mail = Mail::default();
        while mail.bytes < TAKE_BYTES
            && let Some((bundle, mut sources)) = self.bundles.pop_front()
        {
            mail.bytes += bundle.len();
            mail.bundles.push(bundle);
            mail.sources.append(&mut sources);
        }
        mail.has_more = !self.is_empty();
        mail
    }

    pub fn is_empty(&self) -> bool {
        self.bundles.is_empty()
    }
}
