//! This node's own fragments: storing, serving and deleting them, and knowing which it lacks.
//!
//! A fragment is confirmed only after this run has synced it. It is deleted only when the ledger
//! has let go of its blob, or can no longer come to refer to it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound;

use bytes::Bytes;

use super::task::Work;
use super::{Context, FragmentMessage, Task};
use crate::config::planted;
use crate::relay::Letter;
use crate::{BlobId, DiskError, DiskId, DiskRequest, DiskResult, NodeId, State, Urgency};

/// How many fragments from an earlier run are read at once to check them. A restore may be
/// waiting for the same disk.
const CHECKS_AT_ONCE: usize = 2;

/// What the disk is doing with a blob's fragment.
enum Job {
    Put { fragment: Bytes, is_repair: bool },
    Get { readers: BTreeMap<NodeId, Urgency>, is_scrub: bool },
    Delete,
}

#[derive(Default)]
pub(super) struct Shelf {
    node: NodeId,
    held: BTreeSet<BlobId>,
    /// Held fragments that the ledger does not refer to, and whether this run synced them. One
    /// from an earlier run may be torn.
    unclaimed: BTreeMap<BlobId, bool>,
    /// Blobs that the ledger refers to, and of which this node has no sound fragment.
    missing: BTreeSet<BlobId>,
    /// Those that repair has yet to hear of.
    pub newly_missing: Vec<BlobId>,
    /// Fragments from an earlier run that the ledger has not referred to in this one.
    inherited: BTreeSet<BlobId>,
    /// Those that it has, until each has been read back. The disk may have been damaged meanwhile.
    unchecked: BTreeSet<BlobId>,
    checking: BTreeSet<BlobId>,
    doomed: BTreeSet<BlobId>,
    jobs: BTreeMap<BlobId, Job>,
    requests: BTreeMap<DiskId, Vec<BlobId>>,
    /// The bytes of the fragments that are waiting to be written.
    unwritten_bytes: usize,
    swept_at: u64,
    pub repaired: u64,
}

impl Shelf {
    pub fn new(node: NodeId, held: Vec<BlobId>) -> Self {
        let held: BTreeSet<_> = held.into_iter().collect();
        Self { node, inherited: held.clone(), held, ..Self::default() }
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn missing(&self) -> &BTreeSet<BlobId> {
        &self.missing
    }

    /// How many fragments this node lacks or cannot yet vouch for. At 0, it counts as sound.
    pub fn in_doubt(&self) -> usize {
        self.missing.union(&self.unchecked).count()
    }

    pub fn is_busy_with(&self, blob: BlobId) -> bool {
        self.jobs.contains_key(&blob)
    }

    /// Compares the disk with a state that was not reached step by step.
    pub fn reconcile(&mut self, state: &State) {
        self.missing.retain(|&blob| state.coding(blob).is_some());
        self.unchecked.retain(|&blob| state.coding(blob).is_some());
        state.catalog().copies().for_each(|(blob, _)| self.claim(blob, state));
        for &blob in self.held.iter().filter(|&&blob| state.coding(blob).is_none()) {
            self.unclaimed.entry(blob).or_insert(false);
        }
    }

    pub fn claim(&mut self, blob: BlobId, state: &State) {
        self.unclaimed.remove(&blob);
        // A blob from before this node was added has no fragment for it.
        let has_share = state.coding(blob).is_some_and(|coding| self.node.0 < coding.nodes);
        if has_share && !self.held.contains(&blob) {
            self.note_missing(blob);
        } else if has_share && self.inherited.remove(&blob) {
            self.unchecked.insert(blob);
        }
    }

    /// Reads back what an earlier run left, without the pauses of a routine scrub.
    pub fn check_inherited(&mut self, context: &mut Context) {
        while self.checking.len() < CHECKS_AT_ONCE {
            let is_idle =
                |blob: &&BlobId| !self.checking.contains(blob) && !self.is_busy_with(**blob);
            let Some(&blob) = self.unchecked.iter().find(is_idle) else { return };
            self.checking.insert(blob);
            self.get(blob, BTreeMap::new(), context);
        }
    }

    pub fn was_checked(&mut self, blob: BlobId, is_sound: bool, state: &State) {
        self.checking.remove(&blob);
        self.unchecked.remove(&blob);
        if !is_sound {
            self.note_corrupt(blob, state);
        }
    }

    fn note_missing(&mut self, blob: BlobId) {
        if self.missing.insert(blob) {
            self.newly_missing.push(blob);
        }
    }

    pub fn note_corrupt(&mut self, blob: BlobId, state: &State) {
        if state.coding(blob).is_some() {
            self.note_missing(blob);
        }
    }

    pub fn release(&mut self, blob: BlobId) {
        self.missing.remove(&blob);
        self.unchecked.remove(&blob);
        self.unclaimed.remove(&blob);
        if self.held.contains(&blob) || self.is_busy_with(blob) {
            self.doomed.insert(blob);
        }
    }

    pub fn store(
        &mut self,
        blob: BlobId,
        fragment: Bytes,
        urgency: Urgency,
        context: &mut Context,
    ) {
        if self.should_take(blob, context) {
            self.put(blob, fragment, urgency, false, context);
            if planted!(context.config, AckBeforeSync) {
                confirm(blob, context);
            }
        }
    }

    pub fn enquire(&mut self, blob: BlobId, context: &mut Context) {
        if self.should_take(blob, context) {
            context.out.send(blob.node, FragmentMessage::NotReceived { blob });
        }
    }

    /// Whether to write a fragment that is offered. If it is synced already, this says so again.
    fn should_take(&self, blob: BlobId, context: &mut Context) -> bool {
        if context.incarnation.is_none() || self.is_busy_with(blob) || self.doomed.contains(&blob) {
            return false;
        }
        match self.unclaimed.get(&blob) {
            Some(true) => {
                confirm(blob, context);
                false
            }
            _ if self.is_swamped(context) => false,
            Some(false) => true,
            // Writing over a fragment that the ledger counts on could tear it.
            None => !self.held.contains(&blob) || self.missing.contains(&blob),
        }
    }

    /// Writers do not wait for a slow disk, so only this bounds its queue. What is turned away is
    /// offered again if it is needed, and otherwise rebuilt later.
    fn is_swamped(&self, context: &Context) -> bool {
        self.unwritten_bytes >= context.config.max_pending_bytes
    }

    pub fn put_rebuilt(&mut self, blob: BlobId, fragment: Bytes, context: &mut Context) {
        if self.missing.contains(&blob) && !self.is_busy_with(blob) && !self.is_swamped(context) {
            self.put(blob, fragment, Urgency::Bulk, true, context);
        }
    }

    fn put(
        &mut self,
        blob: BlobId,
        fragment: Bytes,
        urgency: Urgency,
        is_repair: bool,
        context: &mut Context,
    ) {
        let request = DiskRequest::PutFragment { blob, bytes: fragment.clone(), urgency };
        self.requests.insert(context.out.disk(request), vec![blob]);
        self.unwritten_bytes += fragment.len();
        self.jobs.insert(blob, Job::Put { fragment, is_repair });
    }

    pub fn fetch(&mut self, from: NodeId, blob: BlobId, urgency: Urgency, context: &mut Context) {
        // Even one that once failed to read is tried: the fault may have passed, it may be the last
        // copy, and the reader checks what it gets.
        let is_held = self.held.contains(&blob);
        let fragment = match self.jobs.get_mut(&blob) {
            Some(Job::Get { readers, .. }) => {
                readers.insert(from, urgency);
                return;
            }
            None if is_held => return self.get(blob, [(from, urgency)].into(), context),
            Some(Job::Put { fragment, .. }) => Some(fragment.clone()),
            Some(Job::Delete) | None => None,
        };
        serve(from, blob, fragment, urgency, context);
    }

    /// Reads the next fragment after `previous` to check it, and says which that is.
    pub fn scrub(&mut self, previous: BlobId, context: &mut Context) -> Option<BlobId> {
        let later = self.held.range((Bound::Excluded(previous), Bound::Unbounded));
        let blob = *later.chain(&self.held).next()?;
        if !self.is_busy_with(blob) && !self.missing.contains(&blob) {
            self.get(blob, BTreeMap::new(), context);
        }
        Some(blob)
    }

    fn get(&mut self, blob: BlobId, readers: BTreeMap<NodeId, Urgency>, context: &mut Context) {
        self.requests.insert(context.out.disk(DiskRequest::GetFragment { blob }), vec![blob]);
        self.jobs.insert(blob, Job::Get { is_scrub: readers.is_empty(), readers });
    }

    pub fn disk_done(&mut self, id: DiskId, result: &DiskResult, context: &mut Context) {
        for blob in self.requests.remove(&id).unwrap_or_default() {
            match self.jobs.remove(&blob).expect("each request has its job") {
                Job::Put { fragment, is_repair } => {
                    self.unwritten_bytes -= fragment.len();
                    self.was_put(blob, is_repair, result, context);
                }
                Job::Get { readers, is_scrub } => {
                    let fragment = result.clone().unwrap_or(None);
                    for (reader, urgency) in readers {
                        serve(reader, blob, fragment.clone(), urgency, context);
                    }
                    self.was_read(blob, fragment, is_scrub, context);
                }
                Job::Delete => {}
            }
        }
    }

    fn was_put(
        &mut self,
        blob: BlobId,
        is_repair: bool,
        result: &DiskResult,
        context: &mut Context,
    ) {
        // A write that failed may have left something behind, which must be deleted in its turn.
        if *result != Err(DiskError::Full) {
            self.held.insert(blob);
            if context.state.coding(blob).is_none() {
                self.unclaimed.insert(blob, result.is_ok());
            }
        }
        match result {
            Ok(_) => {
                self.missing.remove(&blob);
                self.repaired += u64::from(is_repair);
                if !is_repair {
                    confirm(blob, context);
                }
            }
            Err(_) if is_repair => {}
            Err(error) => {
                let is_full = *error == DiskError::Full;
                context.out.send(blob.node, FragmentMessage::Refused { blob, is_full });
            }
        }
    }

    fn was_read(
        &mut self,
        blob: BlobId,
        found: Option<Bytes>,
        is_scrub: bool,
        context: &mut Context,
    ) {
        match (found, context.state.coding(blob)) {
            (None, _) | (_, None) => self.was_checked(blob, false, context.state),
            (Some(fragment), Some(coding)) if is_scrub => {
                let work = Work::Verify { fragment };
                context.out.run(Task { blob, coding, urgency: Urgency::Bulk, work });
            }
            _ => {}
        }
    }

    /// Deletes orphans whose time is up, and whatever has been released.
    pub fn sweep(&mut self, context: &mut Context) {
        let clock = context.state.clock();
        if mem::replace(&mut self.swept_at, clock) != clock {
            let is_planted = planted!(context.config, CommitAfterSweep);
            let expired =
                self.unclaimed.extract_if(.., |blob, _| clock > blob.expires || is_planted);
            self.doomed.extend(expired.map(|(blob, _)| blob));
        }
        let idle = self.doomed.extract_if(.., |blob| !self.jobs.contains_key(blob));
        let blobs: Vec<_> = idle.collect();
        if blobs.is_empty() {
            return;
        }
        for &blob in &blobs {
            self.held.remove(&blob);
            self.inherited.remove(&blob);
            self.unclaimed.remove(&blob);
            self.jobs.insert(blob, Job::Delete);
        }
        self.requests.insert(context.out.disk(DiskRequest::DeleteFragments(blobs.clone())), blobs);
    }
}

fn confirm(blob: BlobId, context: &mut Context) {
    if let Some(incarnation) = context.incarnation {
        context
            .out
            .reply(blob.node, Letter::Fragment(FragmentMessage::Stored { blob, incarnation }));
    }
}

fn serve(
    to: NodeId,
    blob: BlobId,
    fragment: Option<Bytes>,
    urgency: Urgency,
    context: &mut Context,
) {
    let urgency = if fragment.is_some() { urgency } else { Urgency::Urgent };
    context.out.send_as(urgency, to, FragmentMessage::Fetched { blob, fragment });
}
