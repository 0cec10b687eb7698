//! Packets from other ranks.

use std::cell::RefCell;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_progress::reliable::Packet;
use tidewater_progress::{Generation, Message, Rank};

use super::Engine;
use super::flush::Reason;
use super::post::Bundles;
use crate::Scratch;
use crate::frame::{Frame, Malformed};

/// What one engine sends to another. A transport need not look inside; a simulator does.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Wire {
    /// A report, an advance, or the repair of a lost one.
    Progress(Message<crate::Totals>),
    /// Records, for the receiver's workers or for it to relay.
    Frames(Generation, Packet<Bundles>),
}

thread_local! {
    /// Saves an allocation for each destination of each packet. It is empty between calls.
    static SORTING: RefCell<Scratch> = RefCell::default();
}

impl Engine {
    /// Takes in a packet that another rank's [`Engine::flush`] made. Packets may be lost, repeated
    /// or reordered on the way, and those of another generation are ignored.
    pub fn receive(&self, from: Rank, packet: Bytes) {
        let understood = match Wire::try_from_slice(&packet) {
            Ok(Wire::Progress(message)) => self.receive_progress(from, message),
            Ok(Wire::Frames(generation, _)) if generation != self.setup.generation => Ok(()),
            Ok(Wire::Frames(_, packet)) => self.receive_frames(from, packet),
            Err(_) => Err(Malformed),
        };
        if understood.is_err() {
            self.fail(format!("rank {from} sent a packet that does not fit this dataflow"));
        }
        self.want_flush(Reason::Tick);
    }

    fn receive_progress(
        &self,
        from: Rank,
        message: Message<crate::Totals>,
    ) -> Result<(), Malformed> {
        let mut progress = self.progress.lock();
        progress.protocol.receive(from, message).map_err(|_| Malformed)?;
        self.pass_on_advance(&mut progress);
        if progress.protocol.has_sum() {
            self.want_flush(Reason::Sum);
        }
        Ok(())
    }

    fn receive_frames(&self, from: Rank, packet: Packet<Bundles>) -> Result<(), Malformed> {
        if from.0 >= self.setup.ranks {
            return Err(Malformed);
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
            let sorted = bundles.try_for_each(|frames| self.sort(frames, scratch));
            self.deliver_and_wake(scratch);
            sorted
        })
    }

    /// Frames for local workers and frames to relay are told apart only by their routes.
    fn sort(&self, mut frames: &[u8], scratch: &mut Scratch) -> Result<(), Malformed> {
        while !frames.is_empty() {
            let frame = Frame::take(&mut frames)?;
            self.routes.destination(frame.worker).ok_or(Malformed)?;
            scratch.frames_for(frame.worker).extend_from_slice(frame.bytes);
        }
        Ok(())
    }
}
