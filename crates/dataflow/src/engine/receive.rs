//! Packets from other seats.

use std::cell::RefCell;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::link::Packet;
use tidewater_progress::{Generation, Message, Seat};

use super::Engine;
use super::flush::Reason;
use super::post::Bundles;
use crate::Scratch;
use crate::parcel::{Garbled, Parcel};

/// What one engine sends to another. A transport need not look inside; a simulator does.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Wire {
    /// A report, an advance, or the repair of a lost one.
    Progress(Message),
    /// Records, for the receiver's workers or for it to relay.
    Parcels(Generation, Packet<Bundles>),
}

thread_local! {
    /// Saves an allocation for each destination of each packet. It is empty between calls.
    static SORTING: RefCell<Scratch> = RefCell::default();
}

impl Engine {
    /// Takes in a packet that another seat's [`Engine::flush`] made. Packets may be lost, repeated
    /// or reordered on the way, and those of another generation are ignored.
    pub fn receive(&self, from: Seat, packet: Bytes) {
        let understood = match Wire::try_from_slice(&packet) {
            Ok(Wire::Progress(message)) => self.receive_progress(from, message),
            Ok(Wire::Parcels(generation, _)) if generation != self.setup.generation => Ok(()),
            Ok(Wire::Parcels(_, packet)) => self.receive_parcels(from, packet),
            Err(_) => Err(Garbled),
        };
        if understood.is_err() {
            self.fail(format!("seat {from} sent a packet that does not fit this dataflow"));
        }
        self.want_flush(Reason::Tick);
    }

    fn receive_progress(&self, from: Seat, message: Message) -> Result<(), Garbled> {
        let mut progress = self.progress.lock();
        progress.protocol.receive(from, message).map_err(|_| Garbled)?;
        self.pass_on_advance(&mut progress);
        if progress.protocol.has_sum() {
            self.want_flush(Reason::Sum);
        }
        Ok(())
    }

    fn receive_parcels(&self, from: Seat, packet: Packet<Bundles>) -> Result<(), Garbled> {
        if from.0 >= self.setup.seats {
            return Err(Garbled);
        }
        let mut post = self.post.lock();
        let (arrived, must_reply) = (post.receive(from, packet), post.has_packets());
        drop(post);
        if must_reply {
            self.want_flush(Reason::Now);
        }
        SORTING.with_borrow_mut(|scratch| {
            scratch.follow(&self.routes);
            let mut bundles = arrived.iter().flat_map(|bundles| bundles.iter());
            let sorted = bundles.try_for_each(|parcels| self.sort(parcels, scratch));
            self.deliver_and_wake(scratch);
            sorted
        })
    }

    /// Parcels for local workers and parcels to relay are told apart only by their routes.
    fn sort(&self, mut parcels: &[u8], scratch: &mut Scratch) -> Result<(), Garbled> {
        while !parcels.is_empty() {
            let parcel = Parcel::take(&mut parcels)?;
            self.routes.destination(parcel.worker).ok_or(Garbled)?;
            scratch.parcels_for(parcel.worker).extend_from_slice(parcel.bytes);
        }
        Ok(())
    }
}
