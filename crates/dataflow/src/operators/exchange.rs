//! Operators that move records between workers.

use borsh::BorshSerialize;
use tidewater_progress::WorkerId;

use crate::frame::Label;
use crate::{Record, Stream, Watch};

impl<T: Record> Stream<T> {
    /// Sends each record to the worker that its key belongs to.
    pub fn exchange<K: BorshSerialize>(&self, key: impl Fn(&T) -> K + Send + 'static) -> Stream<T> {
        let router = self.scope.router();
        self.post("exchange", move |record| [router.worker_for(&key(record))])
    }

    /// Sends each record to the worker that `worker` names.
    pub fn send_to(&self, worker: impl Fn(&T) -> WorkerId + Send + 'static) -> Stream<T> {
        self.post("send_to", move |record| [worker(record)])
    }

    /// Sends each record to every worker.
    pub fn broadcast(&self) -> Stream<T> {
        let workers = self.scope.workers();
        self.post("broadcast", move |_| (0..workers).map(WorkerId))
    }

    fn post<I: IntoIterator<Item = WorkerId>>(
        &self,
        name: &str,
        recipients: impl Fn(&T) -> I + Send + 'static,
    ) -> Stream<T> {
        let mut operator = self.scope.operator(name);
        let mut input = operator.input(self, Watch::Nothing);
        let (channel, arrivals) = self.scope.channel(name);
        let destination = arrivals.source;
        operator.posts_to(destination);
        operator.build(move |step| {
            for (capability, batch) in &mut input {
                for record in &batch {
                    recipients(record).into_iter().for_each(|to| step.scratch.address(to, record));
                }
                let posted = step.scratch.wrap(&Label::new(channel, capability.time()));
                step.holder.log.lock().count(destination, capability.time(), posted);
            }
        });
        arrivals
    }
}
