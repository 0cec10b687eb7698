//! Reads through this node's fragments again and again, so that rot which leaves no other sign is
//! found before they are needed. The more there is, the faster it goes, and always evenly.

use std::time::Duration;

use super::fragments::FragmentStore;
use crate::BlobId;
use crate::blobs::context::Context;
use crate::code::Coding;
use crate::timing::{SCRUB_ADJUST_EVERY, SCRUB_PASS};

/// A node that holds little is scrubbed at this rate, and so more often.
const MIN_BYTES_PER_SECOND: f64 = 2e6;

/// A read costs about as much as so many bytes, however few it wants.
const MIN_BYTES: u64 = 200_000;

/// While writes wait for the disk, the scrub rests so many times as long as its last read took.
const RESTS_PER_READ: u32 = 7;

#[derive(Default)]
pub(in crate::blobs) struct Scrub {
    last_read: BlobId,
    next_read: Duration,
    /// When the read that is under way began.
    reading_since: Option<Duration>,
    /// Until then it gives way to writes.
    yields_until: Duration,
    bytes_per_second: f64,
    next_adjustment: Duration,
    /// When the last whole pass began, and the present one.
    passes: Option<[Duration; 2]>,
}

fn cost(coding: Coding) -> f64 {
    (coding.len / u64::from(coding.needed)).max(MIN_BYTES) as f64
}

impl Scrub {
    /// Every fragment has been written or read back since this long ago.
    pub fn age(&self, now: Duration) -> Duration {
        self.passes.map_or(Duration::ZERO, |[last_whole, _]| now.saturating_sub(last_whole))
    }

    /// Checks one more fragment, if it is time.
    pub fn advance(&mut self, store: &mut FragmentStore, context: &mut Context) {
        let now = context.now;
        if let Some(began) = self.reading_since.take_if(|_| !store.is_checking()) {
            self.yields_until = now + RESTS_PER_READ * (now - began);
        }
        let yields = now < self.yields_until && store.has_writes_waiting();
        while now >= self.next_read && !store.is_checking() && !yields {
            self.step(store, context);
            self.reading_since = store.is_checking().then_some(now);
        }
    }

    fn step(&mut self, store: &mut FragmentStore, context: &mut Context) {
        let now = context.now;
        let [_, present] = *self.passes.get_or_insert([now; 2]);
        if now >= self.next_adjustment {
            let total: f64 = context.state.catalog().copies().map(|(_, it)| cost(it)).sum();
            self.bytes_per_second = (total / SCRUB_PASS.as_secs_f64()).max(MIN_BYTES_PER_SECOND);
            self.next_adjustment = now + SCRUB_ADJUST_EVERY;
        }
        let next = context.state.catalog().copy_after(self.last_read);
        let bytes = next.map_or(MIN_BYTES as f64, |(_, coding)| cost(coding));
        let pause = Duration::from_secs_f64(bytes / self.bytes_per_second);
        self.next_read = self.next_read.max(now.saturating_sub(SCRUB_ADJUST_EVERY)) + pause;
        match next {
            Some((blob, _)) => {
                self.last_read = blob;
                store.check_if_idle(blob, context);
            }
            None => (self.last_read, self.passes) = (BlobId::default(), Some([present, now])),
        }
    }
}
