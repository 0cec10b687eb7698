//! Fetches fragments for readers that cannot reach their holders.
//!
//! Any majority holds enough fragments of a blob, but not if some of it have lost their disks. A leader
//! can last with such a majority, while the sound holders are in touch with only a part of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use crate::blobs::context::Context;
use crate::blobs::message::FragmentMessage;
use crate::{BlobId, NodeId, Urgency};

#[derive(Default)]
pub(in crate::blobs) struct Errands(BTreeMap<(BlobId, NodeId), Errand>);

struct Errand {
    readers: BTreeSet<NodeId>,
    fetched_at: Option<Duration>,
    wanted_at: Duration,
}

impl Errands {
    pub fn take_on(
        &mut self,
        reader: NodeId,
        (blob, holder): (BlobId, NodeId),
        urgency: Urgency,
        context: &mut Context,
    ) {
        if holder.0 >= context.state.membership().ids() {
            return;
        }
        let new = Errand { readers: BTreeSet::new(), fetched_at: None, wanted_at: context.now };
        let errand = self.0.entry((blob, holder)).or_insert(new);
        errand.readers.insert(reader);
        errand.wanted_at = context.now;
        if errand.fetched_at.is_none_or(|at| context.now >= at + context.stall_timeout()) {
            errand.fetched_at = Some(context.now);
            context.out.send(holder, FragmentMessage::fetch(blob, urgency, context.now));
        }
    }

    pub fn fetched(
        &mut self,
        (blob, holder): (BlobId, NodeId),
        urgency: Urgency,
        found: Option<&Bytes>,
        context: &mut Context,
    ) {
        let Some((errand, fragment)) = self.0.remove(&(blob, holder)).zip(found) else { return };
        for reader in errand.readers {
            let fragment = fragment.clone();
            context
                .out
                .send(reader, FragmentMessage::FetchedVia { holder, blob, urgency, fragment });
        }
    }

    pub fn on_heartbeat(&mut self, context: &Context) {
        self.0.retain(|_, errand| context.now < errand.wanted_at + context.hang_timeout());
    }
}
