//! Room on this node for [large](Context::is_large) fragments.
//!
//! A writer may always exceed its window by one fragment. If that is large, all the writers together
//! could send more than this node may hold, and it would have to drop what has already crossed the
//! network. So a large fragment is first *offered*, and is sent once this node *invites* it. Offers
//! are invited in the order that they came, as the disk makes room.

use std::collections::VecDeque;
use std::time::Duration;

use crate::BlobId;
use crate::blobs::context::Context;
use crate::blobs::message::FragmentMessage;

/// So many fragments of any size fit, so that one can arrive while another is written.
const ALWAYS_FIT: usize = 2;

struct Offer {
    blob: BlobId,
    bytes: usize,
    /// A writer repeats its offer until the fragment is confirmed, or it gives the fragment up.
    repeated_at: Duration,
    is_invited: bool,
}

#[derive(Default)]
pub(super) struct Invitations {
    offers: VecDeque<Offer>,
    /// The large fragments that wait for the disk, and their bytes.
    unwritten: usize,
    unwritten_bytes: usize,
}

impl Invitations {
    pub fn offered(&mut self, blob: BlobId, bytes: usize, context: &mut Context) {
        let repeated_at = context.now;
        let Some(offer) = self.offers.iter_mut().find(|offer| offer.blob == blob) else {
            return self.offers.push_back(Offer { blob, bytes, repeated_at, is_invited: false });
        };
        offer.repeated_at = repeated_at;
        if offer.is_invited {
            context.out.send(blob.node, FragmentMessage::Invite { blob });
        }
    }

    /// Ends a fragment's offer, now that it has come. Returns whether it had been invited.
    pub fn arrived(&mut self, blob: BlobId) -> bool {
        let index = self.offers.iter().position(|offer| offer.blob == blob);
        index.and_then(|index| self.offers.remove(index)).is_some_and(|offer| offer.is_invited)
    }

    pub fn begin_write(&mut self, bytes: usize) {
        self.unwritten += 1;
        self.unwritten_bytes += bytes;
    }

    pub fn end_write(&mut self, bytes: usize) {
        self.unwritten -= 1;
        self.unwritten_bytes -= bytes;
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Whether another large fragment fits beside those that are invited or unwritten.
    pub fn has_room(&self, context: &Context) -> bool {
        let invited = || self.offers.iter().filter(|offer| offer.is_invited);
        let bytes = self.unwritten_bytes + invited().map(|offer| offer.bytes).sum::<usize>();
        self.unwritten + invited().count() < ALWAYS_FIT
            || bytes < context.config.max_pending_bytes / 2
    }

    /// Forgets the offers that have lapsed, and invites as many of the rest as fit.
    pub fn advance(&mut self, context: &mut Context) {
        self.offers
            .retain(|offer| context.now < offer.repeated_at + context.config.request_timeout);
        while let Some(next) = self.offers.iter().position(|offer| !offer.is_invited)
            && self.has_room(context)
        {
            let Offer { blob, is_invited, .. } = &mut self.offers[next];
            *is_invited = true;
            context.out.send(blob.node, FragmentMessage::Invite { blob: *blob });
        }
    }
}
