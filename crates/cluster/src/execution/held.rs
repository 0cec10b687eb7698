//! Keeps batches in memory after they are fed, in case the disks lose them.
//!
//! Workers that lack one lost batch can never save what they have made of later ones, but the ledger
//! can store a batch again for as long as it is held here. So if there are several replicas, a member
//! holds each batch until every member of *its own* has read its share up to there. The replica that has
//! come furthest has then read all that any has dropped, and is given the rest.
//!
//! A member that holds too much feeds no more. The one that has read least is never kept waiting, since
//! all that it has fed is behind the others.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_ledger::BlobId;
use tidewater_progress::Epoch;

use crate::protocol::Place;

/// It also bounds what is fed beyond the oldest unfinished epoch. More would only wait in the engine.
const MAX_BYTES: u64 = 16 << 20;
/// The answer takes two heartbeats, so a member asks how far the others are well before it must wait.
const ASK_AT_BYTES: u64 = MAX_BYTES / 4;
/// Holding a blob takes some memory, however small it is.
const LEAST_BLOB_BYTES: u64 = 1 << 10;

/// The last batch that was fed from a blob. It keeps the whole blob in memory.
struct Entry {
    place: Place,
    blob: BlobId,
    blob_bytes: u64,
    _payload: Bytes,
}

#[derive(Default)]
pub(super) struct Held {
    in_order: VecDeque<Entry>,
    bytes: u64,
    /// The last unfinished epoch in which much has been held.
    asks_through: Option<Epoch>,
}

impl Held {
    pub fn add(&mut self, place: Place, blob: BlobId, blob_bytes: u64, payload: Bytes) {
        let blob_bytes = blob_bytes.max(LEAST_BLOB_BYTES);
        self.bytes -= self.in_order.pop_back_if(|it| it.blob == blob).map_or(0, |it| it.blob_bytes);
        self.bytes += blob_bytes;
        self.in_order.push_back(Entry { place, blob, blob_bytes, _payload: payload });
        if self.bytes >= ASK_AT_BYTES {
            self.asks_through = Some(place.epoch);
        }
    }

    /// Drops the batches of complete epochs, and those of the `oldest` other that are before `read_to`.
    pub fn release(&mut self, oldest: Epoch, read_to: Option<Place>) {
        let end =
            read_to.unwrap_or_default().clamp(Place::first(oldest), Place::first(oldest.next()));
        while let Some(dropped) = self.in_order.pop_front_if(|it| it.place < end) {
            self.bytes -= dropped.blob_bytes;
        }
        self.asks_through.take_if(|epoch| *epoch < oldest);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    /// Whether it wants to hear how far the other members have read. It does whenever it is full.
    pub fn asks(&self) -> bool {
        self.asks_through.is_some()
    }
}
