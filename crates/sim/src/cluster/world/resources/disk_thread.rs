//! The queue of one of the server's disk threads.
//!
//! A thread works on one group of requests at a time, and whatever arrives meanwhile goes in the
//! next group. It gives the device a slice of the group at a time. The device serves writes in the
//! order that it gets them, so a sync of the log waits for the slices that the device already has.

use std::collections::VecDeque;

use tidewater_cluster::{DiskId, DiskRequest, Urgency};

/// A group takes requests until it is this large.
const GROUP_BYTES: u64 = 4 << 20;

/// The most that the device has of one thread's group.
const SLICE_BYTES: u64 = 512 << 10;

/// Which thread a request goes to.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    Log,
    UrgentFragments,
    BulkFragments,
    Reads,
    /// The scrub's reads.
    Checks,
}

impl Role {
    pub fn of(request: &DiskRequest) -> Role {
        match request {
            DiskRequest::WriteLog(_) => Role::Log,
            DiskRequest::PutFragment { urgency: Urgency::Urgent, .. } => Role::UrgentFragments,
            DiskRequest::PutFragment { .. } => Role::BulkFragments,
            DiskRequest::GetFragment { is_check: true, .. } => Role::Checks,
            _ => Role::Reads,
        }
    }

    pub fn fragments_written(self) -> Option<Urgency> {
        match self {
            Role::UrgentFragments => Some(Urgency::Urgent),
            Role::BulkFragments => Some(Urgency::Bulk),
            Role::Log | Role::Reads | Role::Checks => None,
        }
    }
}

#[derive(Default)]
pub struct DiskThread {
    waiting: VecDeque<(DiskId, u64)>,
    /// The group in hand, its size, and how much of that the device has yet to be given.
    group: Vec<DiskId>,
    group_bytes: u64,
    bytes_left: u64,
    has_slice_in_flight: bool,
}

impl DiskThread {
    pub fn push(&mut self, id: DiskId, bytes: u64) {
        self.waiting.push_back((id, bytes));
    }

    /// The size of the next slice, unless the last one is unfinished or nothing waits.
    pub fn next_slice(&mut self) -> Option<u64> {
        if self.has_slice_in_flight || (self.group.is_empty() && self.waiting.is_empty()) {
            return None;
        }
        if self.group.is_empty() {
            while let Some((id, bytes)) =
                self.waiting.pop_front_if(|_| self.group_bytes < GROUP_BYTES)
            {
                self.group.push(id);
                self.group_bytes += bytes;
            }
            self.bytes_left = self.group_bytes;
        }
        let slice = self.bytes_left.min(SLICE_BYTES);
        (self.bytes_left, self.has_slice_in_flight) = (self.bytes_left - slice, true);
        Some(slice)
    }

    /// Returns the group's requests if that slice was its last.
    pub fn finish_slice(&mut self) -> Option<Vec<DiskId>> {
        self.has_slice_in_flight = false;
        (self.bytes_left == 0).then(|| {
            self.group_bytes = 0;
            std::mem::take(&mut self.group)
        })
    }

    pub fn queued_bytes(&self) -> u64 {
        self.group_bytes + self.waiting.iter().map(|&(_, bytes)| bytes).sum::<u64>()
    }
}
