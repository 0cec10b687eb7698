//! Operators that move records between workers.

use borsh::BorshSerialize;
use tidewater_progress::WorkerId;

use crate::exchange::Header;
use crate::{Record, Stream, Watch};

impl<T: Record> Stream<T> {
    /// Sends each record to the worker that its key belongs to.
    pub fn exchange<K: BorshSerialize>(&self, key: impl Fn(&T) -> K + Send + 'static) -> Stream<T> {
        let router = self.scope.router();
        self.route("exchange", move |record| [router.worker_for(&key(record))])
    }

    /// Sends each record to the worker that `worker` names.
    pub fn send_to(&self, worker: impl Fn(&T) -> WorkerId + Send + 'static) -> Stream<T> {
        self.route("send_to", move |record| [worker(record)])
    }

    /// Sends each record to every worker.
    pub fn broadcast(&self) -> Stream<T> {
        let workers = self.scope.workers();
        self.route("broadcast", move |_| (0..workers).map(WorkerId))
    }

    fn route<I: IntoIterator<Item = WorkerId>>(
        &self,
        name: &str,
        recipients: impl Fn(&T) -> I + Send + 'static,
    ) -> Stream<T> {
        let mut operator = self.scope.operator(name);
        let mut input = operator.input(self, Watch::Nothing);
        let (channel, arrivals) = self.scope.channel(name);
        let destination = arrivals.source;
        operator.sends_to(destination);
        operator.build(move |step| {
            for (capability, batch) in &mut input {
                for record in &batch {
                    recipients(record).into_iter().for_each(|to| step.scratch.address(to, record));
                }
                let sent = step.scratch.wrap(&Header::new(channel, capability.time()));
                step.holder.log.lock().count(destination, capability.time(), sent);
            }
        });
        arrivals
    }
}
