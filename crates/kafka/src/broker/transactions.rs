//! Writes to several topics at once, or not at all.

use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};

use super::properties::Properties;
use super::session::{Listener, blocking, code_of, is_lasting};
use crate::timings::TRANSACTION_TIMEOUT;

/// An alert with four full lists of the longest ids has a megabyte.
pub const LARGEST_RECORD: &str = "8000000";
/// How many records are written before their replies are waited for.
const RECORDS_AT_ONCE: usize = 500;

/// The one writer with its id. After any failure it must be dropped, and what it wrote be read back.
pub struct Transactions(FutureProducer<Listener>);

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("another writer has taken over")]
    Replaced,
    #[error(transparent)]
    Passing(Code),
    #[error(transparent)]
    Lasting(Code),
}

impl Transactions {
    /// Once this returns, no earlier writer with this `id` can commit anything more.
    pub async fn take_over(properties: &Properties, id: &str) -> anyhow::Result<Self> {
        let settings = [
            ("transactional.id", id),
            ("message.max.bytes", LARGEST_RECORD),
            ("socket.timeout.ms", "10000"),
        ];
        let writer = Self(properties.client(&settings, Listener::default())?);
        writer.call(|it| it.init_transactions(TRANSACTION_TIMEOUT)).await?;
        Ok(writer)
    }

    pub async fn begin(&self) -> Result<(), Failure> {
        self.call(|it| it.begin_transaction()).await
    }

    /// Writes a record for each key and value to the topic's first partition.
    pub async fn write(&self, topic: &str, records: &[(String, String)]) -> Result<(), Failure> {
        for some in records.chunks(RECORDS_AT_ONCE) {
            let sent = some.iter().map(|(key, value)| {
                let record = FutureRecord::to(topic).partition(0).key(key).payload(value);
                self.0.send_result(record).map_err(|it| self.failure(it.0))
            });
            for reply in sent.collect::<Result<Vec<_>, _>>()? {
                reply
                    .await
                    .map_err(|_| Failure::Passing(Code::Fail))?
                    .map_err(|it| self.failure(it.0))?;
            }
        }
        Ok(())
    }

    pub async fn commit(&self) -> Result<(), Failure> {
        self.call(|it| it.commit_transaction(TRANSACTION_TIMEOUT)).await
    }

    async fn call(
        &self,
        call: fn(&FutureProducer<Listener>) -> KafkaResult<()>,
    ) -> Result<(), Failure> {
        let producer = self.0.clone();
        blocking(move || call(&producer)).await.map_err(|it| self.failure(it))
    }

    fn failure(&self, error: KafkaError) -> Failure {
        match self.0.client().fatal_error().map_or_else(|| code_of(error), |it| it.0) {
            Code::Fenced | Code::ProducerFenced | Code::InvalidProducerEpoch => Failure::Replaced,
            code if is_lasting(code) => Failure::Lasting(code),
            code => Failure::Passing(code),
        }
    }
}
