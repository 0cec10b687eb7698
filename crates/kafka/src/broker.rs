//! The few things that the connector asks of Kafka. Every call waits out a broker that is down or
//! silent, by asking again who leads the partition, on new connections.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::{
    MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    BrokerId, CreateTopicsRequest, FetchRequest, ListOffsetsRequest, MetadataRequest,
    MetadataResponse, ProduceRequest, TopicName,
};
use kafka_protocol::protocol::Request;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, Line};
use crate::record::{self, Record};
use crate::timings::{
    BROKER_TIMEOUT, COMPLAIN_EVERY, CONNECT_TIMEOUT, FIRST_BACKOFF, FIRST_SILENCE, LONGEST_BACKOFF,
    LONGEST_SILENCE, POLL_EVERY, UNKNOWN_TOPIC_TIMEOUT,
};

const FETCH_BYTES: i32 = 1 << 20;
/// Of the connector's own topics, where there are that many brokers.
const REPLICAS: usize = 3;
/// How many brokers are asked for metadata at once. Two must answer, if they can.
const ASKED_AT_ONCE: usize = 3;
/// The times that `ListOffsets` takes to mean a partition's two ends.
const EARLIEST: i64 = -2;
const LATEST: i64 = -1;

pub struct Brokers {
    /// Whom to ask for metadata, in turn.
    addresses: RefCell<VecDeque<String>>,
    idle: RefCell<HashMap<String, Vec<Connection>>>,
    /// By address, to the brokers that have been witnesses.
    lines: Mutex<HashMap<String, Line>>,
    /// By topic, the last metadata.
    routes: RefCell<HashMap<TopicName, Rc<MetadataResponse>>>,
}

/// What a topic is now.
pub struct Topic {
    /// Another whenever the topic is made again. Brokers before 2.8 give the same for all.
    pub id: String,
    pub partitions: usize,
}

/// One partition of a topic.
#[derive(Clone)]
pub struct Partition<'a> {
    brokers: &'a Brokers,
    topic: TopicName,
    index: i32,
}

/// Why one attempt at a request failed.
enum Miss {
    Code(ResponseError),
    Broken(anyhow::Error),
}

impl Brokers {
    pub async fn connect(addresses: Vec<String>) -> Result<Self> {
        let unreachable = format!("cannot reach a Kafka broker at {}", addresses.join(","));
        let (idle, lines, routes) = Default::default();
        let brokers = Self { addresses: RefCell::new(addresses.into()), idle, lines, routes };
        let greeting = brokers.persist(async |silence| brokers.metadata(None, silence).await);
        timeout(CONNECT_TIMEOUT, greeting).await.context(unreachable)??;
        Ok(brokers)
    }

    pub async fn topic(&self, topic: &str) -> Result<Topic> {
        let name = topic_name(topic);
        self.routes.borrow_mut().clear();
        self.lines.lock().await.retain(|_, line| !line.is_broken());
        let describe = async |silence| {
            let routes = self.routes(&name, silence).await?;
            let found = topic_in(&routes)?;
            Ok(Topic { id: found.topic_id.to_string(), partitions: found.partitions.len() })
        };
        self.persist(describe).await.with_context(|| format!("cannot find the topic `{topic}`"))
    }

    /// The end of every partition that the topic has now. It is known to have at least `partitions`.
    pub async fn ends(&self, topic: &str, partitions: usize) -> Result<Vec<i64>> {
        let name = topic_name(topic);
        let attempt = async |silence| {
            let routes = self.routes_with_new_partitions(&name, silence).await?;
            let ask = async |(leader, indexes): (String, Vec<i32>)| {
                self.call(&leader, &offset_request(&name, &indexes, LATEST), silence).await
            };
            let mut ends = HashMap::new();
            for reply in try_join_all(leaders_in(&routes)?.into_iter().map(ask)).await? {
                for partition in &only(&reply.topics)?.partitions {
                    check(partition.error_code)?;
                    ends.insert(partition.partition_index as usize, partition.offset);
                }
            }
            let all = 0..topic_in(&routes)?.partitions.len().max(partitions).max(1);
            let ends: Option<_> = all.map(|index| ends.remove(&index)).collect();
            ends.ok_or(Miss::Code(ResponseError::UnknownTopicOrPartition))
        };
        self.persist(attempt).await.with_context(|| format!("cannot read the topic `{topic}`"))
    }

    /// Asks only the topic's leaders, which a poll must wait for in any case.
    async fn routes_with_new_partitions(
        &self,
        topic: &TopicName,
        silence: Duration,
    ) -> Result<Rc<MetadataResponse>, Miss> {
        let mut routes = self.routes(topic, silence).await?;
        let (leaders, request) = (leaders_in(&routes)?, metadata_request(Some(topic)));
        for view in try_join_all(leaders.keys().map(|it| self.call(it, &request, silence))).await? {
            if topic_in(&view)?.partitions.len() > topic_in(&routes)?.partitions.len() {
                routes = Rc::new(view);
                self.routes.borrow_mut().insert(topic.clone(), routes.clone());
            }
        }
        Ok(routes)
    }

    /// Has the next request about each topic ask who leads it now.
    pub fn forget_leaders(&self) {
        self.routes.borrow_mut().clear();
    }

    pub fn partition(&self, topic: &str, index: usize) -> Partition<'_> {
        Partition { brokers: self, topic: topic_name(topic), index: index as i32 }
    }

    /// The first partition of a topic that the connector writes. If need be the topic is made, and
    /// as hard to lose as these brokers allow: replicated, and synced at every write.
    pub async fn own_topic(&self, topic: &str) -> Result<Partition<'_>> {
        let name = topic_name(topic);
        let create = async |silence| {
            let metadata = self.metadata(Some(&name), silence).await?;
            if topic_in(&metadata).is_ok() {
                return Ok(());
            }
            let request = creation(name.clone(), metadata.brokers.len().min(REPLICAS));
            let controller = address_of(&metadata, metadata.controller_id)?;
            match only(&self.call(&controller, &request, silence).await?.topics)?.error_code {
                code if code == ResponseError::TopicAlreadyExists.code() => Ok(()),
                code => check(code),
            }
        };
        self.persist(create).await.with_context(|| format!("cannot create the topic `{topic}`"))?;
        Ok(self.partition(topic, 0))
    }

    /// Repeats `attempt` until it succeeds, or fails in a way that waiting cannot mend. It is told
    /// how long a silence to bear.
    async fn persist<T>(&self, attempt: impl AsyncFn(Duration) -> Result<T, Miss>) -> Result<T> {
        let (mut silence, mut backoff) = (FIRST_SILENCE, FIRST_BACKOFF);
        let (mut complained, mut unknown_since) = (Instant::now(), None);
        loop {
            let began = Instant::now();
            let miss = match attempt(silence).await {
                Ok(done) => return Ok(done),
                Err(miss) => miss,
            };
            let is_unknown = matches!(miss, Miss::Code(ResponseError::UnknownTopicOrPartition));
            unknown_since = unknown_since.or(Some(began)).filter(|_| is_unknown);
            let why = match miss {
                _ if unknown_since.is_some_and(|it| it.elapsed() > UNKNOWN_TOPIC_TIMEOUT) => {
                    return Err(anyhow!("there is no such topic or partition"));
                }
                Miss::Code(code) if !code.is_retriable() => return Err(code.into()),
                Miss::Code(code) => code.into(),
                Miss::Broken(why) => why,
            };
            if complained.elapsed() >= COMPLAIN_EVERY {
                eprintln!("still trying Kafka: {why:#}");
                complained = Instant::now();
            }
            if began.elapsed() >= silence {
                silence = (silence * 2).min(LONGEST_SILENCE);
            }
            self.idle.borrow_mut().clear();
            self.routes.borrow_mut().clear();
            sleep(backoff).await;
            backoff = (backoff * 2).min(LONGEST_BACKOFF);
        }
    }

    async fn call<R: Request>(
        &self,
        address: &str,
        request: &R,
        silence: Duration,
    ) -> Result<R::Response, Miss> {
        let idle = self.idle.borrow_mut().get_mut(address).and_then(Vec::pop);
        let exchange = async {
            let mut connection = match idle {
                Some(connection) => connection,
                None => Connection::open(address, silence).await?,
            };
            let reply = connection.call(request, silence).await?;
            self.idle.borrow_mut().entry(address.to_owned()).or_default().push(connection);
            anyhow::Ok(reply)
        };
        exchange.await.map_err(|why| {
            self.pass_over(address);
            Miss::Broken(why.context(format!("the broker at {address}")))
        })
    }

    /// One that breaks is replaced only at the next look at a [`topic`](Self::topic), so that a silent
    /// broker is not waited for once for each partition.
    async fn line(&self, address: String) -> Line {
        let mut lines = self.lines.lock().await;
        if !lines.contains_key(&address) {
            lines.insert(address.clone(), Line::open(&address, FIRST_SILENCE).await);
        }
        lines[&address].clone()
    }

    fn pass_over(&self, address: &str) {
        let mut addresses = self.addresses.borrow_mut();
        addresses.retain(|other| other != address);
        addresses.push_back(address.to_owned());
    }

    /// The later of two brokers' views. One that is cut off from its controller goes on answering as
    /// the leader that it was, and its partitions would seem to be quiet, or to have lost their ends.
    async fn metadata(
        &self,
        topic: Option<&TopicName>,
        silence: Duration,
    ) -> Result<MetadataResponse, Miss> {
        let request = metadata_request(topic);
        let asked = Vec::from_iter(self.addresses.borrow().iter().take(ASKED_AT_ONCE).cloned());
        self.pass_over(&asked[0]);
        let mut calls =
            FuturesUnordered::from_iter(asked.iter().map(|it| self.call(it, &request, silence)));
        let (mut views, mut miss) = (Vec::new(), None);
        while views.len() < 2
            && let Some(reply) = calls.next().await
        {
            match reply {
                Ok(view) => views.push(view),
                Err(why) => miss = Some(why),
            }
        }
        let latest = views.into_iter().max_by_key(elections_in);
        let metadata = latest.ok_or_else(|| miss.expect("a broker was asked"))?;
        for broker in &metadata.brokers {
            let address = address_of(&metadata, broker.node_id)?;
            if !self.addresses.borrow().contains(&address) {
                self.addresses.borrow_mut().push_front(address);
            }
        }
        Ok(metadata)
    }

    async fn routes(
        &self,
        topic: &TopicName,
        silence: Duration,
    ) -> Result<Rc<MetadataResponse>, Miss> {
        if let Some(known) = self.routes.borrow().get(topic) {
            return Ok(known.clone());
        }
        let routes = Rc::new(self.metadata(Some(topic), silence).await?);
        self.routes.borrow_mut().insert(topic.clone(), routes.clone());
        Ok(routes)
    }
}

impl Partition<'_> {
    /// The offsets of the records that Kafka holds.
    pub async fn offsets(&self) -> Result<Range<i64>> {
        Ok(self.offset_at(EARLIEST).await?.0..self.end().await?)
    }

    /// The offset that the next record will take.
    pub async fn end(&self) -> Result<i64> {
        Ok(self.offset_at(LATEST).await?.0)
    }

    /// How many elections the partition has had, by its leader's word.
    pub async fn leader_epoch(&self) -> Result<i32> {
        Ok(self.offset_at(LATEST).await?.1)
    }

    /// The same as of the last metadata, which takes no request, and may be too few.
    pub async fn known_leader_epoch(&self) -> Result<i32> {
        let attempt = async |silence| {
            let routes = self.brokers.routes(&self.topic, silence).await?;
            Ok(self.found_in(&routes)?.leader_epoch)
        };
        self.brokers.persist(attempt).await.with_context(|| format!("cannot read {self}"))
    }

    /// The replicas in sync that say, in that leader `epoch`, that they have everything before `end`.
    pub async fn witnesses(&self, end: i64, epoch: i32) -> Vec<Line> {
        let Ok(routes) = self.brokers.routes(&self.topic, FIRST_SILENCE).await else {
            return Vec::new();
        };
        let found = self.found_in(&routes).ok().filter(|it| it.leader_epoch == epoch);
        let in_sync = found.into_iter().flat_map(|it| &it.isr_nodes);
        let (mut request, mut witnesses) = (self.fetch_request(1, end), Vec::new());
        request.topics[0].partitions[0].current_leader_epoch = epoch;
        for address in in_sync.filter_map(|&id| address_of(&routes, id).ok()) {
            let line = self.brokers.line(address).await;
            let topics = line.call(&request, FIRST_SILENCE).await.map(|it| it.responses);
            let mut answers = topics.into_iter().flatten().flat_map(|it| it.partitions);
            if answers.any(|it| it.error_code == 0 && it.high_watermark >= end) {
                witnesses.push(line);
            }
        }
        witnesses
    }

    /// Whether one of these brokers says that it leads the partition, in that leader `epoch`.
    pub async fn is_led_by_one_of(&self, lines: &[Line], epoch: i32) -> bool {
        let request = offset_request(&self.topic, &[self.index], LATEST);
        for line in lines {
            let topics = line.call(&request, FIRST_SILENCE).await.map(|it| it.topics);
            let mut answers = topics.into_iter().flatten().flat_map(|it| it.partitions);
            if answers.any(|it| it.error_code == 0 && it.leader_epoch == epoch) {
                return true;
            }
        }
        false
    }

    async fn offset_at(&self, time: i64) -> Result<(i64, i32)> {
        let request = offset_request(&self.topic, &[self.index], time);
        let offset = self.ask(&request, |reply| {
            let partition = only(&only(&reply.topics)?.partitions)?;
            check(partition.error_code).map(|()| (partition.offset, partition.leader_epoch))
        });
        offset.await.with_context(|| format!("cannot read {self}"))
    }

    /// Consecutive records from `offset`, or an empty list if there are none yet. `None` if that
    /// offset has expired, or is beyond the partition's end.
    pub async fn fetch(&self, offset: i64) -> Result<Option<Vec<Record>>> {
        self.fetch_at_most(FETCH_BYTES, offset).await
    }

    /// The record at `offset`, unless Kafka does not hold one.
    pub async fn record_at(&self, offset: i64) -> Result<Option<Record>> {
        Ok(self.read_by(1, offset..offset + 1).await?.and_then(|mut it| it.pop()))
    }

    /// Exactly the records at `offsets`, unless Kafka does not hold them all.
    pub async fn read(&self, offsets: Range<i64>) -> Result<Option<Vec<Record>>> {
        self.read_by(FETCH_BYTES, offsets).await
    }

    async fn read_by(&self, bytes: i32, offsets: Range<i64>) -> Result<Option<Vec<Record>>> {
        let (mut records, wanted) = (Vec::new(), offsets.clone().count());
        while records.len() < wanted {
            match self.fetch_at_most(bytes, offsets.start + records.len() as i64).await? {
                Some(more) if !more.is_empty() => records.extend(more),
                // A new leader holds back its last records for a moment, but then gives no end.
                Some(_) if self.end().await? >= offsets.end => sleep(POLL_EVERY).await,
                _ => return Ok(None),
            }
        }
        records.truncate(wanted);
        Ok(Some(records))
    }

    /// A broker sends its first record batch whole, however few `bytes` were asked for.
    fn fetch_request(&self, bytes: i32, offset: i64) -> FetchRequest {
        let partition = FetchPartition::default()
            .with_partition(self.index)
            .with_fetch_offset(offset)
            .with_partition_max_bytes(bytes);
        let topic =
            FetchTopic::default().with_topic(self.topic.clone()).with_partitions(vec![partition]);
        FetchRequest::default().with_topics(vec![topic])
    }

    async fn fetch_at_most(&self, bytes: i32, offset: i64) -> Result<Option<Vec<Record>>> {
        let request = self.fetch_request(bytes, offset);
        let fetched = self.ask(&request, |reply| {
            check(reply.error_code)?;
            let partition = only(&only(&reply.responses)?.partitions)?;
            match partition.error_code {
                code if code == ResponseError::OffsetOutOfRange.code() => Ok(None),
                code => check(code).map(|()| Some(partition.records.clone().unwrap_or_default())),
            }
        });
        let records =
            fetched.await.and_then(|it| it.map(|it| record::decode(it, offset)).transpose());
        records.with_context(|| format!("cannot read {self} from offset {offset}"))
    }

    /// Appends a record for each key and value, perhaps more than once.
    pub async fn append(&self, entries: impl IntoIterator<Item = (String, String)>) -> Result<()> {
        let mut entries = entries.into_iter();
        while let Some(batch) = record::encode(&mut entries)? {
            self.produce(batch).await?;
        }
        Ok(())
    }

    async fn produce(&self, batch: Bytes) -> Result<()> {
        let partition =
            PartitionProduceData::default().with_index(self.index).with_records(Some(batch));
        let topic = TopicProduceData::default()
            .with_name(self.topic.clone())
            .with_partition_data(vec![partition]);
        let every_replica_in_sync = -1;
        let request = ProduceRequest::default()
            .with_acks(every_replica_in_sync)
            .with_timeout_ms(BROKER_TIMEOUT.as_millis() as i32)
            .with_topic_data(vec![topic]);
        let written = self.ask(&request, |reply| {
            check(only(&only(&reply.responses)?.partition_responses)?.error_code)
        });
        written.await.with_context(|| format!("cannot write to {self}"))
    }

    /// Asks the partition's leader until `read` is content with the reply.
    async fn ask<R: Request, T>(
        &self,
        request: &R,
        read: impl Fn(R::Response) -> Result<T, Miss>,
    ) -> Result<T> {
        let attempt = async |silence| {
            let routes = self.brokers.routes(&self.topic, silence).await?;
            let leader = self.found_in(&routes)?.leader_id;
            read(self.brokers.call(&address_of(&routes, leader)?, request, silence).await?)
        };
        self.brokers.persist(attempt).await
    }

    fn found_in<'r>(
        &self,
        routes: &'r MetadataResponse,
    ) -> Result<&'r MetadataResponsePartition, Miss> {
        let found = topic_in(routes)?.partitions.iter().find(|it| it.partition_index == self.index);
        found.ok_or(Miss::Code(ResponseError::UnknownTopicOrPartition))
    }
}

impl fmt::Display for Partition<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "`{}` partition {}", self.topic.as_str(), self.index)
    }
}

fn metadata_request(topic: Option<&TopicName>) -> MetadataRequest {
    let topic = topic.map(|it| MetadataRequestTopic::default().with_name(Some(it.clone())));
    MetadataRequest::default()
        .with_topics(Some(Vec::from_iter(topic)))
        .with_allow_auto_topic_creation(false)
}

fn offset_request(topic: &TopicName, indexes: &[i32], time: i64) -> ListOffsetsRequest {
    let partition =
        |&index| ListOffsetsPartition::default().with_partition_index(index).with_timestamp(time);
    let topic = ListOffsetsTopic::default()
        .with_name(topic.clone())
        .with_partitions(indexes.iter().map(partition).collect());
    ListOffsetsRequest::default()
        .with_replica_id(BrokerId(-1))
        .with_timeout_ms(BROKER_TIMEOUT.as_millis() as i32)
        .with_topics(vec![topic])
}

fn creation(name: TopicName, replicas: usize) -> CreateTopicsRequest {
    let settings = [
        ("cleanup.policy", "delete"),
        ("flush.messages", "1"),
        ("min.insync.replicas", if replicas < REPLICAS { "1" } else { "2" }),
        ("unclean.leader.election.enable", "false"),
    ];
    let settings = settings.map(|(name, value)| {
        CreatableTopicConfig::default().with_name(name.into()).with_value(Some(value.into()))
    });
    let topic = CreatableTopic::default()
        .with_name(name)
        .with_num_partitions(1)
        .with_replication_factor(replicas as i16)
        .with_configs(settings.into());
    CreateTopicsRequest::default()
        .with_timeout_ms(BROKER_TIMEOUT.as_millis() as i32)
        .with_topics(vec![topic])
}

fn topic_name(name: &str) -> TopicName {
    TopicName(name.to_owned().into())
}

fn topic_in(metadata: &MetadataResponse) -> Result<&MetadataResponseTopic, Miss> {
    let topic = only(&metadata.topics)?;
    check(topic.error_code).map(|()| topic)
}

/// How many elections a broker has heard of among the topic's partitions, if it knows the topic.
fn elections_in(metadata: &MetadataResponse) -> Option<i64> {
    let partitions = &topic_in(metadata).ok()?.partitions;
    Some(partitions.iter().map(|it| i64::from(it.leader_epoch)).sum())
}

/// The topic's partitions, by the address of their leader.
fn leaders_in(metadata: &MetadataResponse) -> Result<HashMap<String, Vec<i32>>, Miss> {
    let mut leaders = HashMap::<_, Vec<_>>::new();
    for it in &topic_in(metadata)?.partitions {
        leaders.entry(address_of(metadata, it.leader_id)?).or_default().push(it.partition_index);
    }
    Ok(leaders)
}

fn address_of(metadata: &MetadataResponse, id: BrokerId) -> Result<String, Miss> {
    let found = metadata.brokers.iter().find(|broker| broker.node_id == id);
    let broker = found.ok_or(Miss::Code(ResponseError::LeaderNotAvailable))?;
    Ok(format!("{}:{}", broker.host.as_str(), broker.port))
}

/// Each of our requests is about one thing. A broker that is throttling us may leave it out.
fn only<T>(answers: &[T]) -> Result<&T, Miss> {
    answers.first().ok_or_else(|| Miss::Broken(anyhow!("a broker's reply was empty")))
}

fn check(code: i16) -> Result<(), Miss> {
    ResponseError::try_from_code(code).map_or(Ok(()), |error| Err(Miss::Code(error)))
}
