//! The queue of one of the server's disk threads.
//!
//! A thread gives the device one group of requests at a time, and whatever arrives meanwhile goes
//! in the next group. The device serves groups in the order that it gets them, so a sync of the log
//! waits for the fragments that the device already has.

use std::collections::VecDeque;

use tidewater_cluster::{DiskId, DiskRequest, Urgency};

/// A group takes requests until it is this large.
const GROUP_BYTES: u64 = 4 << 20;

/// Which thread a request goes to.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    Log,
    UrgentFragments,
    BulkFragments,
    Reads,
}

impl Role {
    pub fn of(request: &DiskRequest) -> Role {
        match request {
            DiskRequest::WriteLog(_) => Role::Log,
            DiskRequest::PutFragment { urgency: Urgency::Urgent, .. } => Role::UrgentFragments,
            DiskRequest::PutFragment { .. } => Role::BulkFragments,
            _ => Role::Reads,
        }
    }
}

#[derive(Default)]
pub struct DiskThread {
    waiting: VecDeque<(DiskId, u64)>,
    /// The size of the group that the device has, if it has one.
    in_hand: Option<u64>,
}

impl DiskThread {
    pub fn push(&mut self, id: DiskId, bytes: u64) {
        self.waiting.push_back((id, bytes));
    }

    /// The next group and its size, unless the last one is unfinished or nothing waits.
    pub fn next_group(&mut self) -> Option<(Vec<DiskId>, u64)> {
        if self.in_hand.is_some() || self.waiting.is_empty() {
            return None;
        }
        let (mut group, mut size) = (Vec::new(), 0);
        while let Some((id, bytes)) = self.waiting.pop_front_if(|_| size < GROUP_BYTES) {
            group.push(id);
            size += bytes;
        }
        self.in_hand = Some(size);
        Some((group, size))
    }

    pub fn finish_group(&mut self) {
        self.in_hand = None;
    }

    pub fn queued_bytes(&self) -> u64 {
        self.waiting.iter().map(|&(_, bytes)| bytes).chain(self.in_hand).sum()
    }
}
