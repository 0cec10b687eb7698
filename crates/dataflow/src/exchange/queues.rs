//! All of one rank's queues of frames: a mailbox for each local worker, and the send queues.
//!
//! Any thread may call in. The send queues are locked before a mailbox.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tidewater_progress::reliable::Packet;
use tidewater_progress::{Rank, WorkerId};

use super::frame::{Frames, Header, Malformed};
use super::mailbox::{Mail, Mailbox};
use super::routes::{Destination, Routes};
use super::scratch::{Buffer, Scratch};
use super::send_queues::SendQueues;
use super::wire::Payload;
use crate::Setup;

/// Each step adds to the mailboxes, so a rank gets its limit once for each so many of its workers.
const WORKERS_PER_LIMIT: usize = 16;

thread_local! {
    /// Saves an allocation for each destination of each packet. It is empty between calls.
    static SORTING: RefCell<Scratch> = RefCell::default();
}

/// What the caller must see to, now that frames have moved.
#[derive(Default)]
#[must_use]
pub(crate) struct Delivered {
    /// The local workers that have new mail, each with its bytes.
    pub slots: Vec<(usize, usize)>,
    /// Whether frames were queued for other ranks.
    pub has_frames: bool,
    /// Whether packets are ready to go, or the frames have just become enough to fill them.
    pub has_packets: bool,
}

pub(crate) struct Exchange {
    ranks: u32,
    routes: Routes,
    mailboxes: Vec<Mutex<Mailbox>>,
    send_queues: Mutex<SendQueues>,
    /// The bytes in mailboxes, or taken from one by a step that has not ended.
    mail_bytes: AtomicUsize,
    /// A copy of the send queues' count, so that a step need not lock them.
    unsent_bytes: AtomicUsize,
    limit: usize,
}

impl Exchange {
    pub fn new(setup: &Setup, queue_bytes: usize, window_bytes: usize) -> Self {
        let routes = Routes::new(setup);
        let workers = routes.local_workers().len();
        Self {
            ranks: setup.ranks,
            mailboxes: (0..workers).map(|_| Mutex::default()).collect(),
            send_queues: Mutex::new(SendQueues::new(setup, window_bytes)),
            mail_bytes: AtomicUsize::new(0),
            unsent_bytes: AtomicUsize::new(0),
            limit: queue_bytes.saturating_mul(workers.div_ceil(WORKERS_PER_LIMIT).max(1)),
            routes,
        }
    }

    /// This rank's workers. A worker's place in this list is its *slot*.
    pub fn local_workers(&self) -> &[WorkerId] {
        self.routes.local_workers()
    }

    pub fn slot_of(&self, worker: WorkerId) -> Option<usize> {
        match self.routes.destination(worker)? {
            Destination::Slot(slot) => Some(slot),
            Destination::Rank(_) => None,
        }
    }

    /// Takes the mail for one step of a worker, and readies `scratch` for what that step sends.
    pub fn begin_step(&self, slot: usize, scratch: &mut Scratch) -> Mail {
        scratch.follow(&self.routes);
        self.mailboxes[slot].lock().take()
    }

    /// Delivers what a step has sent, and gives credit for the mail that it took.
    pub fn end_step(&self, mail: Mail, scratch: &mut Scratch) -> Delivered {
        self.mail_bytes.fetch_sub(mail.bytes, Ordering::SeqCst);
        let mut delivered = self.deliver(scratch, None);
        if !mail.sources.is_empty() {
            let mut queues = self.send_queues.lock();
            queues.give_credit(mail.sources);
            delivered.has_packets |= queues.has_packets();
        }
        delivered
    }

    /// Sends one encoded record, which comes from outside the dataflow, to each of `workers`.
    pub fn inject(&self, header: &Header, workers: &[WorkerId], record: &[u8]) -> Delivered {
        let mut scratch = Scratch::default();
        scratch.follow(&self.routes);
        for &worker in workers {
            scratch.add(header.wrap(worker, 1, record), 0);
        }
        self.deliver(&mut scratch, None)
    }

    /// Takes in a packet from a peer.
    pub fn receive(&self, from: Rank, packet: Packet<Payload>) -> Result<Delivered, Malformed> {
        if from.0 >= self.ranks {
            return Err(Malformed);
        }
        let (arrived, has_packets) =
            self.change_queues(|queues| (queues.receive(from, packet), queues.has_packets()));
        SORTING.with_borrow_mut(|scratch| {
            scratch.follow(&self.routes);
            let mut bundles = arrived.iter().flat_map(|payload| payload.bundles.iter());
            let sorted = bundles.try_for_each(|frames| self.sort(frames, scratch));
            let delivered = self.deliver(scratch, Some(from));
            sorted.map(|()| Delivered {
                has_packets: has_packets || delivered.has_packets,
                ..delivered
            })
        })
    }

    /// Whether frames are waiting for [`Exchange::send`].
    pub fn has_frames(&self) -> bool {
        self.send_queues.lock().has_unrouted()
    }

    /// Whether they would fill a packet for every other rank.
    pub fn frames_fill_packets(&self) -> bool {
        self.send_queues.lock().fill_packets()
    }

    /// Makes packets of the frames for other ranks, as far as the windows allow, and returns how
    /// many peers they are for. The rest follow by themselves as credit comes.
    pub fn send(&self, most_direct: u32, are_packets_costly: bool) -> u32 {
        self.change_queues(|queues| queues.send(most_direct, are_packets_costly))
    }

    /// To be called at a steady pace while the exchange is not quiet, to repair lost packets.
    pub fn tick(&self, are_packets_costly: bool) {
        self.send_queues.lock().tick(are_packets_costly);
    }

    pub fn take_packets(&self) -> Vec<(Rank, Packet<Payload>)> {
        self.send_queues.lock().take_packets()
    }

    /// Whether every packet to and from this rank has been acknowledged.
    pub fn is_quiet(&self) -> bool {
        self.send_queues.lock().is_quiet()
    }

    /// The peers that are late in acknowledging.
    pub fn overdue(&self) -> Vec<Rank> {
        self.send_queues.lock().overdue()
    }

    /// Whether long work may go on.
    pub fn has_room(&self) -> bool {
        self.queued_bytes() < self.limit
    }

    pub fn queued_bytes(&self) -> usize {
        self.mail_bytes.load(Ordering::SeqCst) + self.unsent_bytes.load(Ordering::SeqCst)
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        self.send_queues.lock().unacknowledged_bytes()
    }

    /// Frames for local workers and frames to relay are told apart only by their routes.
    fn sort(&self, frames: &[u8], scratch: &mut Scratch) -> Result<(), Malformed> {
        let (mut left, mut frames) = (frames.len(), Frames::new(frames));
        while let Some(frame) = frames.take()? {
            self.routes.destination(frame.worker).ok_or(Malformed)?;
            scratch.add(frame, std::mem::replace(&mut left, frames.rest.len()) - frames.rest.len());
        }
        Ok(())
    }

    /// Moves the frames in `scratch` to mailboxes and send queues.
    fn deliver(&self, scratch: &mut Scratch, from: Option<Rank>) -> Delivered {
        let (mut delivered, mut queues) = (Delivered::default(), None);
        scratch.drain(|destination, Buffer { frames, received, .. }| {
            let source = from.map(|peer| (peer, *received));
            match destination {
                Destination::Slot(slot) => {
                    self.mail_bytes.fetch_add(frames.len(), Ordering::SeqCst);
                    delivered.slots.push((slot, frames.len()));
                    self.mailboxes[slot].lock().put(frames, source);
                }
                Destination::Rank(rank) => {
                    let queues = queues.get_or_insert_with(|| self.send_queues.lock());
                    let were_few = !queues.fill_packets();
                    queues.put(rank, frames, source);
                    delivered.has_packets |= were_few && queues.fill_packets();
                }
            }
        });
        if let Some(queues) = &queues {
            self.unsent_bytes.store(queues.unsent_bytes(), Ordering::SeqCst);
        }
        Delivered { has_frames: queues.is_some(), ..delivered }
    }

    fn change_queues<R>(&self, change: impl FnOnce(&mut SendQueues) -> R) -> R {
        let mut queues = self.send_queues.lock();
        let result = change(&mut queues);
        self.unsent_bytes.store(queues.unsent_bytes(), Ordering::SeqCst);
        result
    }
}
