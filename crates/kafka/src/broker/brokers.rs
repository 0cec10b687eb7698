//! The brokers, and what is asked about whole topics. Every call waits out a broker that is down or
//! silent, by asking again who leads, on new connections.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use rdkafka::Offset;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::error::RDKafkaErrorCode as Code;
use rdkafka::metadata::{Metadata, MetadataTopic};
use tokio::time::{Instant, sleep};

use super::native::{self, Mark, View};
use super::properties::Properties;
use super::session::{Listener, Role, Session, code_of, is_lasting};
use super::witnesses::Witnesses;
use crate::timings::{
    COMPLAIN_EVERY, CONNECT_TIMEOUT, FIRST_BACKOFF, FIRST_SILENCE, LONGEST_BACKOFF,
    LONGEST_SILENCE, UNKNOWN_TOPIC_TIMEOUT,
};

/// Of the connector's own topics, where there are that many brokers.
const REPLICAS: i32 = 3;

pub struct Brokers {
    properties: RefCell<Properties>,
    listener: Listener,
    session: RefCell<Option<Arc<Session>>>,
    pub(super) witnesses: Witnesses,
}

impl Brokers {
    /// Fails at once if a broker refuses the credentials, or its certificate is not trusted.
    pub async fn connect(properties: Properties, topic: &str) -> Result<Self> {
        let addresses = properties.brokers().to_owned();
        let (listener, session, witnesses) = Default::default();
        let brokers = Self { properties: RefCell::new(properties), listener, session, witnesses };
        let mut trouble = brokers.listener.trouble.subscribe();
        let session = brokers.session()?;
        tokio::select! {
            biased;
            _ = trouble.wait_for(|it| matches!(it, Some((Code::Authentication | Code::SSL, _)))) => {}
            () = sleep(CONNECT_TIMEOUT) => {}
            () = async {
                while session.metadata(Role::Control, topic, FIRST_SILENCE).await.is_err() {
                    sleep(FIRST_BACKOFF).await;
                }
            } => return Ok(brokers),
        }
        bail!("cannot reach a Kafka broker at {addresses}{}", brokers.trouble())
    }

    /// The user's settings, with every broker that has been heard of.
    pub fn properties(&self) -> Properties {
        self.properties.borrow().clone()
    }

    pub async fn topic(&self, topic: &str) -> Result<View> {
        self.survey_again()?;
        let describe = async |session: &Arc<Session>, patience| {
            session.survey(Role::Control, topic, patience).await?;
            let metadata = session.metadata(Role::Control, topic, patience).await?;
            let addresses = metadata.brokers().iter().map(|it| (it.host(), it.port()));
            self.properties.borrow_mut().add_brokers(addresses);
            let leader = leaders_in(&metadata)?.pop_first().ok_or(Code::LeaderNotAvailable)?;
            view(session, leader, topic, patience).await
        };
        self.persist(describe).await.with_context(|| format!("cannot find the topic `{topic}`"))
    }

    /// The end of every partition that the topic has now. It is known to have at least `partitions`.
    pub async fn ends(&self, topic: &str, partitions: usize) -> Result<Vec<Mark>> {
        self.witnesses.forget_answers();
        let attempt = async |session: &Arc<Session>, patience| {
            session.survey(Role::Control, topic, patience).await?;
            // Any leader may be the first to hear of a new partition. A poll waits for them in any case.
            let metadata = session.metadata(Role::Control, topic, patience).await?;
            let others =
                leaders_in(&metadata)?.into_iter().filter(|&it| it != metadata.orig_broker_id());
            let views = try_join_all(others.map(|it| view(session, it, topic, patience))).await?;
            let known = partitions.max(topic_in(&metadata)?.partitions().len());
            let all = 0..views.iter().map(|it| it.partitions.len()).fold(known, usize::max) as i32;
            let ends = session.call(Role::Control, topic, move |client, topic| {
                native::marks(client, topic, all, Offset::End, patience)
            });
            ends.await
        };
        self.persist(attempt).await.with_context(|| format!("cannot read the topic `{topic}`"))
    }

    /// In each of so many `partitions`, the offset of the first record that is later than `time`, if one is.
    pub async fn first_after(
        &self,
        topic: &str,
        partitions: usize,
        time: i64,
    ) -> Result<Vec<Option<i64>>> {
        let attempt = async |session: &Arc<Session>, patience| {
            session.survey(Role::Control, topic, patience).await?;
            let found = session.call(Role::Control, topic, move |client, topic| {
                let time = Offset::Offset(time.saturating_add(1).max(0));
                native::marks(client, topic, 0..partitions as i32, time, patience)
            });
            Ok(found.await?.iter().map(|it| (it.offset >= 0).then_some(it.offset)).collect())
        };
        self.persist(attempt).await.with_context(|| format!("cannot read the topic `{topic}`"))
    }

    /// Whether Kafka may remove a record of `topic` because a later one has its key.
    pub async fn is_compacted(&self, topic: &str) -> Result<bool> {
        let admin = self.admin()?;
        let attempt = async |_: &Arc<Session>, patience| {
            let options = AdminOptions::new().request_timeout(Some(patience));
            let found = admin.describe_configs(&[ResourceSpecifier::Topic(topic)], &options).await;
            let settings = found.map_err(code_of)?.pop().ok_or(Code::BadMessage)??;
            // The `rdkafka` crate gives a refusal as a topic without settings.
            let policy = settings.get("cleanup.policy").and_then(|it| it.value.as_ref());
            Ok(policy.ok_or(Code::TopicAuthorizationFailed)?.contains("compact"))
        };
        let found = self.persist(attempt).await;
        discard(admin);
        found
    }

    /// Makes a topic of one partition unless it exists, and as hard to lose as these brokers allow:
    /// replicated, and synced at every write.
    pub async fn create(&self, topic: &str, settings: &[(&str, &str)]) -> Result<()> {
        let admin = self.admin()?;
        let create = async |session: &Arc<Session>, patience| {
            let metadata = session.metadata(Role::Control, topic, patience).await?;
            if topic_in(&metadata).is_ok() {
                return Ok(());
            }
            // The metadata leaves out brokers that are down, but the controller counts them.
            for replicas in (1..=REPLICAS).rev() {
                let new = NewTopic::new(topic, 1, TopicReplication::Fixed(replicas))
                    .set("cleanup.policy", "delete")
                    .set("flush.messages", "1")
                    .set("min.insync.replicas", if replicas < REPLICAS { "1" } else { "2" })
                    .set("unclean.leader.election.enable", "false");
                let new = settings.iter().fold(new, |new, (name, value)| new.set(name, value));
                let options = AdminOptions::new().request_timeout(Some(patience));
                match admin.create_topics([&new], &options).await.map_err(code_of)?.pop() {
                    Some(Ok(_)) if replicas < REPLICAS => {
                        eprintln!(
                            "warning: Kafka has brokers for only {replicas} of the {REPLICAS} replicas of `{topic}`"
                        );
                        return Ok(());
                    }
                    Some(Ok(_) | Err((_, Code::TopicAlreadyExists))) => return Ok(()),
                    Some(Err((_, Code::InvalidReplicationFactor))) => {}
                    Some(Err((_, code))) => return Err(code),
                    None => return Err(Code::BadMessage),
                }
            }
            Err(Code::BrokerNotAvailable)
        };
        let created = self.persist(create).await;
        discard(admin);
        created.with_context(|| format!("cannot create the topic `{topic}`, so make it yourself"))
    }

    /// Has the next request about each topic ask who leads it now, on new connections.
    pub fn forget_leaders(&self) {
        discard(self.session.take());
    }

    /// The same, on the connections that are open.
    pub fn survey_again(&self) -> Result<()> {
        self.session().map(|it| it.forget_leaders())
    }

    /// Repeats `attempt` until it succeeds, or fails in a way that waiting cannot mend. It is told
    /// how long a silence to bear.
    pub(super) async fn persist<T>(
        &self,
        attempt: impl AsyncFn(&Arc<Session>, Duration) -> Result<T, Code>,
    ) -> Result<T> {
        let (first, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        let (mut complained, mut unknown_since) = (first, None);
        loop {
            let (session, began) = (self.session()?, Instant::now());
            let patience = (first.elapsed() / 2).clamp(FIRST_SILENCE, LONGEST_SILENCE);
            let code = match attempt(&session, patience).await {
                Ok(done) => return Ok(done),
                Err(code) if is_lasting(code) => return Err(code.into()),
                Err(code) => code,
            };
            let is_unknown = matches!(
                code,
                Code::UnknownTopicOrPartition | Code::UnknownTopic | Code::UnknownPartition
            );
            unknown_since = unknown_since.or(Some(began)).filter(|_| is_unknown);
            if unknown_since.is_some_and(|it| began - it > UNKNOWN_TOPIC_TIMEOUT) {
                bail!("there is no such topic or partition");
            }
            if complained.elapsed() >= COMPLAIN_EVERY {
                eprintln!("still trying Kafka: {code}{}", self.trouble());
                complained = Instant::now();
            }
            // Another request may have replaced the session already.
            self.session.borrow_mut().take_if(|it| Arc::ptr_eq(it, &session));
            discard(session);
            sleep(backoff).await;
            backoff = (backoff * 2).min(LONGEST_BACKOFF);
        }
    }

    fn session(&self) -> Result<Arc<Session>> {
        let mut kept = self.session.borrow_mut();
        if let Some(session) = &*kept {
            return Ok(session.clone());
        }
        Ok(kept.insert(Arc::new(Session::open(&self.properties(), &self.listener)?)).clone())
    }

    fn admin(&self) -> Result<AdminClient<Listener>> {
        self.properties().client(&[], self.listener.clone())
    }

    /// Why a connection last failed, to end a sentence with. It is given once.
    fn trouble(&self) -> String {
        self.listener.trouble.send_replace(None).map(|it| format!(": {}", it.1)).unwrap_or_default()
    }
}

async fn view(
    session: &Arc<Session>,
    broker: i32,
    topic: &str,
    patience: Duration,
) -> Result<View, Code> {
    session
        .call(Role::Control, topic, move |it, topic| native::view(it, broker, topic, patience))
        .await
}

/// Closing a client waits for its threads, one of which may be waiting for a name server.
fn discard(client: impl Send + 'static) {
    tokio::task::spawn_blocking(move || drop(client));
}

fn topic_in(metadata: &Metadata) -> Result<&MetadataTopic, Code> {
    let topic = metadata.topics().first().ok_or(Code::BadMessage)?;
    topic.error().map_or(Ok(topic), |error| Err(error.into()))
}

fn leaders_in(metadata: &Metadata) -> Result<BTreeSet<i32>, Code> {
    let leaders = topic_in(metadata)?.partitions().iter().map(|it| it.leader());
    leaders.map(|id| if id < 0 { Err(Code::LeaderNotAvailable) } else { Ok(id) }).collect()
}
