//! One set of librdkafka clients. A session that fails is dropped whole, with all that it believed.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::client::Client;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::metadata::Metadata;
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use tokio::sync::{OnceCell, mpsc, watch};
use tokio::time::timeout;

use super::native::{self, Wanted};
use super::properties::Properties;
use crate::record::Record;

/// A client unpacks all that one broker sends on one thread, which manages about a million records a second.
pub const READERS: usize = 13;
/// How many brokers are asked who leads. Two must answer, if they can.
const ASKED_AT_ONCE: usize = 3;

/// The connector fetches only what it knows to be there, so no broker need wait for more.
const READER: &[(&str, &str)] = &[
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("check.crcs", "true"),
    ("enable.partition.eof", "true"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    ("fetch.wait.max.ms", "0"),
    ("fetch.error.backoff.ms", "50"),
    // The limit in bytes does not count keys or headers.
    ("queued.min.messages", "1"),
    ("fetch.queue.backoff.ms", "1"),
];
/// Besides those, so that it passes each offset that holds anything.
const AUDITOR: &[(&str, &str)] =
    &[("isolation.level", "read_uncommitted"), ("consume.callback.max.messages", "1")];
/// A write may land twice, but never out of order.
const WRITER: &[(&str, &str)] =
    &[("acks", "all"), ("max.in.flight", "1"), ("enable.idempotence", "false"), ("linger.ms", "0")];
/// An end counts the records of open transactions too, since others must wait for those.
const CONTROL: &[(&str, &str)] = &[("isolation.level", "read_uncommitted"), ("linger.ms", "50")];

/// A broker answers each connection's requests one at a time, so each role has its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// One of the [`READERS`].
    Reader(usize),
    /// Looks for holes that compaction has left.
    Auditor,
    /// Writes single records, at once.
    Writer,
    /// Asks about topics and offsets, and writes records in bulk.
    Control,
}

pub struct Session {
    properties: Properties,
    /// Each is opened when it is first used.
    readers: [OnceLock<Option<BaseConsumer<Listener>>>; READERS],
    auditor: OnceLock<Option<BaseConsumer<Listener>>>,
    writer: ThreadedProducer<Listener>,
    control: ThreadedProducer<Listener>,
    /// A lock for each partition that has been read.
    turns: Mutex<HashMap<(String, i32), Turn>>,
    /// Whether a client knows a topic's leaders from more than one broker's word.
    surveyed: Mutex<HashMap<(Role, String), Survey>>,
}

type Turn = Arc<Mutex<()>>;
type Survey = Arc<OnceCell<()>>;

/// Hears what librdkafka says apart from any request.
#[derive(Clone, Default)]
pub struct Listener {
    /// Why a connection last failed.
    pub trouble: watch::Sender<Option<(Code, String)>>,
}

impl Session {
    pub fn open(properties: &Properties, listener: &Listener) -> Result<Self> {
        Ok(Self {
            properties: properties.clone(),
            readers: Default::default(),
            auditor: OnceLock::new(),
            writer: properties.client(WRITER, listener.clone())?,
            control: properties.client(&[WRITER, CONTROL].concat(), listener.clone())?,
            turns: Mutex::default(),
            surveyed: Default::default(),
        })
    }

    /// Runs a blocking `call` about `topic`, with one of the clients, on another thread.
    pub async fn call<T: Send + 'static>(
        self: &Arc<Self>,
        role: Role,
        topic: &str,
        call: impl FnOnce(&Client<Listener>, &str) -> Result<T, Code> + Send + 'static,
    ) -> Result<T, Code> {
        let (session, topic) = (self.clone(), topic.to_owned());
        blocking(move || match role {
            Role::Reader(_) | Role::Auditor => call(session.reader(role)?.client(), &topic),
            Role::Writer => call(session.writer.client(), &topic),
            Role::Control => call(session.control.client(), &topic),
        })
        .await
    }

    fn reader(&self, role: Role) -> Result<&BaseConsumer<Listener>, Code> {
        let (kept, more) = match role {
            Role::Reader(index) => (&self.readers[index], &[][..]),
            _ => (&self.auditor, AUDITOR),
        };
        let open = || {
            self.properties
                .client(&[READER, more].concat(), Listener::clone(self.control.context()))
                .ok()
        };
        let reader: &BaseConsumer<_> = kept.get_or_init(open).as_ref().ok_or(Code::Fail)?;
        // It has no thread of its own to pass on what it has to say.
        while reader.poll(Duration::ZERO).is_some() {}
        Ok(reader)
    }

    /// What any one broker says of `topic`, and of the other brokers.
    pub async fn metadata(
        self: &Arc<Self>,
        role: Role,
        topic: &str,
        patience: Duration,
    ) -> Result<Metadata, Code> {
        self.call(role, topic, move |it, topic| {
            it.fetch_metadata(Some(topic), patience).map_err(code_of)
        })
        .await
    }

    /// Has a client hear who leads `topic` from two brokers, of whom it believes the one that has heard
    /// of more elections. A broker that is cut off from its controller goes on answering as the leader that
    /// it was, and its partitions would seem to be quiet, or to have lost their ends.
    pub async fn survey(
        self: &Arc<Self>,
        role: Role,
        topic: &str,
        patience: Duration,
    ) -> Result<(), Code> {
        let survey = async || {
            let metadata = self.metadata(role, topic, patience).await?;
            let ask =
                |id| self.call(role, topic, move |it, topic| native::view(it, id, topic, patience));
            let asked = metadata.brokers().iter().take(ASKED_AT_ONCE).map(|it| ask(it.id()));
            let (mut asked, mut answers, mut miss) =
                (FuturesUnordered::from_iter(asked), 0, Code::BrokerNotAvailable);
            while answers < 2
                && let Some(answer) = asked.next().await
            {
                match answer {
                    Ok(_) => answers += 1,
                    Err(code) => miss = code,
                }
            }
            if answers > 0 { Ok(()) } else { Err(miss) }
        };
        let surveyed = self.surveyed.lock().entry((role, topic.to_owned())).or_default().clone();
        surveyed.get_or_try_init(survey).await.copied()
    }

    pub fn forget_leaders(&self) {
        self.surveyed.lock().clear();
    }

    pub async fn fetch(
        self: &Arc<Self>,
        reader: Role,
        topic: &str,
        partition: i32,
        wanted: Wanted,
        patience: Duration,
    ) -> Result<Vec<Record>, Code> {
        let turn = self.turn(topic, partition);
        let fetch = self.call(reader, topic, move |client, topic| {
            let _turn = turn.lock();
            native::fetch(client, topic, partition, wanted, patience)
        });
        fetch.await
    }

    pub async fn first_hole(
        self: &Arc<Self>,
        topic: &str,
        partition: i32,
        offsets: Range<i64>,
        patience: Duration,
    ) -> Result<Option<i64>, Code> {
        let turn = self.turn(topic, partition);
        let search = self.call(Role::Auditor, topic, move |client, topic| {
            let _turn = turn.lock();
            native::first_hole(client, topic, partition, offsets, patience)
        });
        search.await
    }

    fn turn(&self, topic: &str, partition: i32) -> Turn {
        self.turns.lock().entry((topic.to_owned(), partition)).or_default().clone()
    }

    /// Returns once every replica in sync has these keys and values.
    pub async fn produce(
        &self,
        role: Role,
        topic: &str,
        partition: i32,
        entries: &[(String, String)],
        patience: Duration,
    ) -> Result<(), Code> {
        let producer = if role == Role::Control { &self.control } else { &self.writer };
        let (report, mut reports) = mpsc::unbounded_channel();
        for (key, value) in entries {
            let record = BaseRecord::with_opaque_to(topic, Box::new(report.clone()));
            producer
                .send(record.partition(partition).key(key).payload(value))
                .map_err(|it| code_of(it.0))?;
        }
        for _ in entries {
            timeout(patience, reports.recv())
                .await
                .ok()
                .flatten()
                .ok_or(Code::OperationTimedOut)??;
        }
        Ok(())
    }
}

impl ClientContext for Listener {
    /// Such lines come only if the user's properties have `debug`.
    fn log(&self, level: RDKafkaLogLevel, facility: &str, line: &str) {
        if matches!(level, RDKafkaLogLevel::Debug) {
            eprintln!("librdkafka: {facility} {line}");
        }
    }

    fn error(&self, error: KafkaError, reason: &str) {
        let code = code_of(error);
        if code != Code::AllBrokersDown {
            self.trouble.send_replace(Some((code, reason.to_owned())));
        }
    }
}

impl ConsumerContext for Listener {}

impl ProducerContext for Listener {
    type DeliveryOpaque = Box<mpsc::UnboundedSender<Result<(), Code>>>;

    fn delivery(&self, result: &DeliveryResult<'_>, report: Self::DeliveryOpaque) {
        report.send(result.as_ref().map(drop).map_err(|it| code_of(it.0.clone()))).ok();
    }
}

pub fn code_of(error: KafkaError) -> Code {
    match error {
        KafkaError::AdminOp(code) => code,
        other => other.rdkafka_error_code().unwrap_or(Code::Fail),
    }
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("a call of librdkafka does not panic")
}

/// Whether waiting cannot mend this.
pub fn is_lasting(code: Code) -> bool {
    matches!(
        code,
        Code::TopicAuthorizationFailed
            | Code::ClusterAuthorizationFailed
            | Code::TransactionalIdAuthorizationFailed
            | Code::InvalidTransactionTimeout
            | Code::PolicyViolation
            | Code::InvalidTopic
            | Code::InvalidConfig
            | Code::InvalidRecord
            | Code::InvalidRequest
            | Code::InvalidTimestamp
            | Code::MessageSizeTooLarge
            | Code::MessageBatchTooLarge
            | Code::BadCompression
            | Code::NotImplemented
            | Code::UnsupportedFeature
            | Code::UnsupportedVersion
    )
}
