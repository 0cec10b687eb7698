//! How every other thread speaks to the control thread. Sending never blocks.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use tidewater_cluster::{
    ArrivingAnswer, DiskId, DiskResult, Failure, Message, Node, NodeId, Reply, TaskDone, Ticket,
};
use tidewater_dataflow::Engine;
use tidewater_ledger::{FolderId, FormError, Hello, UsedId};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::metrics::Readings;
use crate::timings::DISK_CHECK_TIMEOUT;

pub(crate) type Answer = Result<Reply, Failure>;
type Request = Box<dyn FnOnce(&mut Node, Duration) -> Ticket + Send>;

/// Something that the control thread must hear about.
pub(crate) enum Event {
    /// A long read is still using this epoch.
    Hold(tidewater_progress::Epoch),
    /// With the room that it takes in this queue.
    Message(NodeId, Message, OwnedSemaphorePermit),
    /// A long answer to a look-up is on its way in from that node.
    Arriving(NodeId, ArrivingAnswer),
    /// Bytes are crossing the link to that node, but only after long in its queues.
    BackedUp(NodeId),
    /// Nothing is listening at that node's address.
    Refused(NodeId),
    /// A peer uses a format that this build does not know.
    Outdated(tidewater_ledger::Outdated),
    /// Asks for the first thing to send on a new connection to that node.
    Hello(NodeId, oneshot::Sender<Hello>),
    /// A new connection waits to be told through `open` that it may carry messages.
    Connected {
        peer: NodeId,
        hello: Hello,
        follows_a_failure: bool,
        open: oneshot::Sender<()>,
    },
    Disk(DiskId, DiskResult),
    /// Something else has changed the fragments' files.
    DiskAltered,
    /// Asks for those files to be looked at now.
    Patrol(oneshot::Sender<()>),
    /// So many more bytes have come of a body that is late.
    LateUpload(usize),
    Task(TaskDone),
    /// The engine has completed an epoch.
    Completed,
    Request(Request, oneshot::Sender<Answer>),
    /// Somebody has stopped waiting for the answer to a request.
    HungUp,
    /// An operator wants a cluster of these folders.
    Form(Vec<FolderId>, oneshot::Sender<Result<(), FormError>>),
    Inspect(Inspection),
    Stop,
    /// The node is to stop once it has handed over its duties.
    PrepareToStop,
}

/// A question about the node, which is answered after its next step.
pub(crate) enum Inspection {
    Readings(oneshot::Sender<Readings>),
    Engine(oneshot::Sender<Option<Arc<Engine>>>),
    Read(Box<dyn FnOnce(&Node) + Send>),
}

/// The way to the control thread. Once that has stopped, events are dropped.
#[derive(Clone)]
pub(crate) struct Events(pub(crate) Sender<(Instant, Event)>);

/// Tells the control thread if it is dropped before its answer has come.
struct Awaited<'a> {
    answer: oneshot::Receiver<Answer>,
    events: &'a Events,
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        if !self.answer.is_terminated() {
            self.answer.close();
            self.events.send(Event::HungUp);
        }
    }
}

impl Events {
    pub(crate) fn send(&self, event: Event) {
        self.0.send((Instant::now(), event)).ok();
    }

    /// Makes a request of the node, and waits for its answer. `None` if the node stops first.
    pub(crate) async fn request(
        &self,
        request: impl FnOnce(&mut Node, Duration) -> Ticket + Send + 'static,
    ) -> Option<Answer> {
        let (reply, answer) = oneshot::channel();
        self.send(Event::Request(Box::new(request), reply));
        let mut awaited = Awaited { answer, events: self };
        (&mut awaited.answer).await.ok()
    }

    /// Has the node form a cluster. `None` if it stops first.
    pub(crate) async fn form(&self, folders: Vec<FolderId>) -> Option<Result<(), FormError>> {
        let (reply, outcome) = oneshot::channel();
        self.send(Event::Form(folders, reply));
        outcome.await.ok()
    }

    /// The node's state after its next step. `None` if it stops first.
    pub(crate) async fn readings(&self) -> Option<Readings> {
        let (reply, readings) = oneshot::channel();
        self.send(Event::Inspect(Inspection::Readings(reply)));
        readings.await.ok()
    }

    /// Has the node find out whether its files are as it left them. Readings that follow show it.
    pub(crate) async fn patrol(&self) {
        let (reply, done) = oneshot::channel();
        self.send(Event::Patrol(reply));
        tokio::time::timeout(DISK_CHECK_TIMEOUT, done).await.ok();
    }

    /// What the node knows of a batch's id, if it knows it to be used.
    pub(crate) async fn used_id(
        &self,
        input: &str,
        producer: &str,
        sequence: u64,
    ) -> Option<UsedId> {
        self.used_id_beside((input, producer, sequence), |_| ()).await.0
    }

    /// The same, and what `more` reads of the state in the same trip to the node.
    pub(crate) async fn used_id_beside<T: Default + Send + 'static>(
        &self,
        (input, producer, sequence): (&str, &str, u64),
        more: fn(&tidewater_ledger::State) -> T,
    ) -> (Option<UsedId>, T) {
        let (input, producer) = (input.to_owned(), producer.to_owned());
        let read = self.read(move |node| {
            let state = node.ledger().state();
            // Another build may encode the same rows differently.
            let used = node.serving().ok().and_then(|_| state.used_id(&input, &producer, sequence));
            (used, more(state))
        });
        read.await.unwrap_or_default()
    }

    /// Has the control thread `read` the node, which must be quick. `None` if it stops first.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        let inspection = Inspection::Read(Box::new(|node| drop(reply.send(read(node)))));
        self.send(Event::Inspect(inspection));
        answer.await.ok()
    }

    /// The engine that the node is running, if any.
    pub(crate) async fn engine(&self) -> Option<Arc<Engine>> {
        let (reply, engine) = oneshot::channel();
        self.send(Event::Inspect(Inspection::Engine(reply)));
        engine.await.ok()?
    }
}
