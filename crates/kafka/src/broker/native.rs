//! Safe calls of what librdkafka has and the `rdkafka` crate leaves out: topic ids, leader epochs, asking
//! a chosen broker, and reading one partition from any offset, a whole fetch at a time.
//!
//! Every call blocks, for at most its `patience` without an answer.
#![allow(unsafe_code, reason = "these are calls of a C library")]

use std::ffi::{CStr, CString, c_void};
use std::ops::Range;
use std::time::Duration;
use std::{ptr, slice};

use bytes::BytesMut;
use rdkafka::bindings::*;
use rdkafka::client::{Client, ClientContext};
use rdkafka::error::RDKafkaErrorCode as Code;
use rdkafka::{Offset, TopicPartitionList};
use uuid::Uuid;

use crate::record::{LONGEST_KEY, Record};

/// Values are copied into blocks of this size, so that a record costs no allocation of its own.
const BLOCK_BYTES: usize = 64 << 10;
/// Room is made for records of this size, since a list that grows is copied.
const SMALL_RECORD_BYTES: usize = 20;
/// Recent releases of Debezium put this on every record, and its transforms keep it.
const DEBEZIUM_HEADER: &CStr = c"__debezium.context.connectorName";

/// One end of a partition, by its leader's word.
#[derive(Clone, Copy)]
pub struct Mark {
    pub offset: i64,
    /// How many elections the partition has had.
    pub leader_epoch: i32,
}

/// What one broker believes about a topic.
pub struct View {
    /// Another whenever the topic is made again. Brokers before 2.8 give the same for all.
    pub id: String,
    pub partitions: Vec<Replicas>,
}

/// The ids of a partition's brokers.
#[derive(Clone, Default)]
pub struct Replicas {
    pub in_sync: Vec<i32>,
}

/// Something that librdkafka has allocated, and the function that frees it.
struct Owned<T>(*mut T, unsafe extern "C" fn(*mut T));

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: nothing else frees it.
            unsafe { (self.1)(self.0) }
        }
    }
}

/// The beginning or the end of each of these partitions. Given a time, it finds the first offset that has
/// reached that, or else a negative one.
pub fn marks(
    client: &Client<impl ClientContext>,
    topic: &str,
    partitions: Range<i32>,
    which: Offset,
    patience: Duration,
) -> Result<Vec<Mark>, Code> {
    let mut list = TopicPartitionList::new();
    list.add_partition_range(topic, partitions.start, partitions.end - 1);
    list.set_all_offsets(which).map_err(|_| Code::InvalidArgument)?;
    // SAFETY: the client and the list outlive the call, and the list has `cnt` elements.
    unsafe {
        match check(rd_kafka_offsets_for_times(client.native_ptr(), list.ptr(), millis(patience))) {
            // librdkafka says this too if none of the partitions has a leader. A survey finds a missing topic.
            Err(Code::UnknownPartition) => Err(Code::LeaderNotAvailable),
            asked => asked,
        }?;
        let mark = |it: &rd_kafka_topic_partition_t| {
            check(it.err)?;
            let leader_epoch = rd_kafka_topic_partition_get_leader_epoch(it);
            let mark = Mark { offset: it.offset, leader_epoch };
            // A partition that was not asked keeps what it was given.
            let is_answered = match which {
                Offset::Offset(time) => it.offset != time || leader_epoch >= 0,
                _ => it.offset >= 0,
            };
            is_answered.then_some(mark).ok_or(Code::LeaderNotAvailable)
        };
        items((*list.ptr()).elems, list.count()).iter().map(mark).collect()
    }
}

/// Asks one broker about a topic. The client also learns of any later leader than it knew.
pub fn view(
    client: &Client<impl ClientContext>,
    broker: i32,
    topic: &str,
    patience: Duration,
) -> Result<View, Code> {
    let (client, name) = (client.native_ptr(), c_name(topic)?);
    // SAFETY: the request copies its arguments. All that is read belongs to `event`, which outlives it.
    unsafe {
        let kind = rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS;
        let options = Owned(rd_kafka_AdminOptions_new(client, kind), rd_kafka_AdminOptions_destroy);
        let no_text = ptr::null_mut();
        check(rd_kafka_AdminOptions_set_broker(options.0, broker, no_text, 0))?;
        check(rd_kafka_AdminOptions_set_request_timeout(options.0, millis(patience), no_text, 0))?;
        let topics = rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
        let topics = Owned(topics, rd_kafka_TopicCollection_destroy);
        let queue = Owned(rd_kafka_queue_new(client), rd_kafka_queue_destroy);
        rd_kafka_DescribeTopics(client, topics.0, options.0, queue.0);

        let event = Owned(rd_kafka_queue_poll(queue.0, millis(patience)), rd_kafka_event_destroy);
        if event.0.is_null() {
            return Err(Code::OperationTimedOut);
        }
        check(rd_kafka_event_error(event.0))?;
        let result = rd_kafka_event_DescribeTopics_result(event.0);
        let found = counted(|count| rd_kafka_DescribeTopics_result_topics(result, count));
        let &found = found.first().ok_or(Code::BadMessage)?;
        check(rd_kafka_error_code(rd_kafka_TopicDescription_error(found)))?;

        let listed = counted(|count| rd_kafka_TopicDescription_partitions(found, count));
        let mut partitions = vec![Replicas::default(); listed.len()];
        for &it in listed {
            let index = rd_kafka_TopicPartitionInfo_partition(it) as usize;
            let in_sync = counted(|count| rd_kafka_TopicPartitionInfo_isr(it, count));
            partitions.get_mut(index).ok_or(Code::BadMessage)?.in_sync =
                in_sync.iter().map(|&node| rd_kafka_Node_id(node)).collect();
        }
        let id = rd_kafka_TopicDescription_topic_id(found);
        let id = Uuid::from_u64_pair(
            rd_kafka_Uuid_most_significant_bits(id) as u64,
            rd_kafka_Uuid_least_significant_bits(id) as u64,
        );
        Ok(View { id: id.to_string(), partitions })
    }
}

/// How much to fetch. Fetching ends at the first of these limits, and may pass it.
#[derive(Clone)]
pub struct Wanted {
    pub offsets: Range<i64>,
    pub bytes: usize,
}

/// The records of one call of [`fetch`].
struct Harvest {
    records: Vec<Record>,
    block: BytesMut,
    bytes: usize,
    next: i64,
    /// Why nothing more is taken.
    outcome: Option<Result<(), Code>>,
}

/// The committed records from the first of the `wanted` offsets. If nothing follows them but offsets
/// without a record, the last is a [gap](Record::gap). No two calls may read one partition at once.
///
/// They all have one leader epoch, so they are from one log, even if a leader was elected meanwhile.
pub fn fetch(
    consumer: &Client<impl ClientContext>,
    topic: &str,
    partition: i32,
    Wanted { offsets, bytes }: Wanted,
    patience: Duration,
) -> Result<Vec<Record>, Code> {
    unsafe extern "C" fn take(message: *mut rd_kafka_message_t, harvest: *mut c_void) {
        // SAFETY: it is called only below, on the same thread, with a message that is valid meanwhile.
        unsafe { (*harvest.cast::<Harvest>()).take(message) }
    }
    let (name, block) = (c_name(topic)?, BytesMut::new());
    let records = Vec::with_capacity(offsets.clone().count().min(bytes / SMALL_RECORD_BYTES));
    let mut harvest = Harvest { records, block, bytes: 0, next: offsets.start, outcome: None };
    // SAFETY: the topic and the harvest outlive every call that is given them.
    unsafe {
        let topic = rd_kafka_topic_new(consumer.native_ptr(), name.as_ptr(), ptr::null_mut());
        let topic = Owned(topic, rd_kafka_topic_destroy);
        if topic.0.is_null() || rd_kafka_consume_start(topic.0, partition, offsets.start) < 0 {
            return Err(rd_kafka_last_error().into());
        }
        while harvest.outcome.is_none() && harvest.next < offsets.end && harvest.bytes < bytes {
            let (wait, to) = (millis(patience), (&raw mut harvest).cast());
            if rd_kafka_consume_callback(topic.0, partition, wait, Some(take), to) <= 0 {
                harvest.outcome = Some(Err(Code::OperationTimedOut));
            }
        }
        rd_kafka_consume_stop(topic.0, partition);
    }
    match harvest.outcome {
        Some(Err(code)) if harvest.records.is_empty() => Err(code),
        _ => Ok(harvest.records),
    }
}

/// The first of these `offsets` that the `auditor` skips. It is given one message a call. The mark that ends
/// a transaction is never delivered, but it takes a call, and moves the position.
pub fn first_hole(
    auditor: &Client<impl ClientContext>,
    topic: &str,
    partition: i32,
    offsets: Range<i64>,
    patience: Duration,
) -> Result<Option<i64>, Code> {
    type Delivered = Option<(Code, i64)>;
    unsafe extern "C" fn note(message: *mut rd_kafka_message_t, delivered: *mut c_void) {
        // SAFETY: it is called only below, on the same thread, with a message that is valid meanwhile.
        unsafe { *delivered.cast::<Delivered>() = Some(((*message).err.into(), (*message).offset)) }
    }
    let (client, name, mut list) =
        (auditor.native_ptr(), c_name(topic)?, TopicPartitionList::new());
    list.add_partition(topic, partition);
    // SAFETY: the topic, the list of one element and `delivered` outlive every call that is given them.
    unsafe {
        let topic = Owned(
            rd_kafka_topic_new(client, name.as_ptr(), ptr::null_mut()),
            rd_kafka_topic_destroy,
        );
        if topic.0.is_null() || rd_kafka_consume_start(topic.0, partition, offsets.start) < 0 {
            return Err(rd_kafka_last_error().into());
        }
        let mut next = offsets.start;
        let outcome = loop {
            if next >= offsets.end {
                break Ok(None);
            }
            let mut delivered: Delivered = None;
            let (wait, to) = (millis(patience), (&raw mut delivered).cast());
            if rd_kafka_consume_callback(topic.0, partition, wait, Some(note), to) <= 0 {
                break Err(Code::OperationTimedOut);
            }
            let passed = match delivered {
                Some((Code::NoError, offset)) => offset,
                Some((Code::PartitionEOF, end)) if end > next => end,
                Some((Code::AutoOffsetReset | Code::OffsetOutOfRange, _)) => break Ok(None),
                Some((code, _)) => break Err(code),
                None => {
                    rd_kafka_position(client, list.ptr());
                    // Marks that an earlier search left in the queue move it too, so none proves a hole.
                    if (*(*list.ptr()).elems).offset != next + 1 {
                        continue;
                    }
                    next
                }
            };
            if passed > next {
                break Ok(Some(next));
            }
            next = next.max(passed + 1);
        };
        rd_kafka_consume_stop(topic.0, partition);
        outcome
    }
}

impl Harvest {
    /// # Safety
    /// `pointer` is to a message that librdkafka has just delivered.
    unsafe fn take(&mut self, pointer: *mut rd_kafka_message_t) {
        use rd_kafka_resp_err_t::*;
        use rd_kafka_timestamp_type_t::*;
        let message = unsafe { &*pointer };
        match message.err {
            _ if self.outcome.is_some() => {}
            RD_KAFKA_RESP_ERR_NO_ERROR => {
                let leader_epoch = unsafe { rd_kafka_message_leader_epoch(pointer) };
                if self.records.last().is_some_and(|it| it.leader_epoch != leader_epoch) {
                    self.outcome = Some(Ok(()));
                    return;
                }
                let key: &[u8] = unsafe { items(message.key.cast(), message.key_len) };
                let key = if key.len() > LONGEST_KEY { &[0] } else { key };
                if self.block.capacity() < key.len() + message.len {
                    self.block = BytesMut::with_capacity(BLOCK_BYTES.max(key.len() + message.len));
                }
                let key = (!key.is_empty()).then(|| {
                    self.block.extend_from_slice(key);
                    self.block.split().freeze()
                });
                self.block.extend_from_slice(unsafe { items(message.payload.cast(), message.len) });
                let mut clock = RD_KAFKA_TIMESTAMP_NOT_AVAILABLE;
                let record = Record {
                    offset: message.offset,
                    leader_epoch,
                    time: unsafe { rd_kafka_message_timestamp(pointer, &mut clock) },
                    has_brokers_time: clock == RD_KAFKA_TIMESTAMP_LOG_APPEND_TIME,
                    is_from_debezium: unsafe { has_header(pointer, DEBEZIUM_HEADER) },
                    is_gap: false,
                    bytes: 1 + message.key_len + message.len,
                    key: key.unwrap_or_default(),
                    value: self.block.split().freeze(),
                };
                (self.next, self.bytes) = (record.offset + 1, self.bytes + record.bytes);
                self.records.push(record);
            }
            RD_KAFKA_RESP_ERR__PARTITION_EOF => {
                self.records
                    .extend((message.offset > self.next).then(|| Record::gap(message.offset)));
                self.outcome = Some(Ok(()));
            }
            error => self.outcome = Some(Err(error.into())),
        }
    }
}

/// # Safety
/// librdkafka has just delivered the `message`, which owns its headers.
unsafe fn has_header(message: *const rd_kafka_message_t, name: &CStr) -> bool {
    let (mut headers, mut value, mut size) = (ptr::null_mut(), ptr::null(), 0);
    unsafe {
        check(rd_kafka_message_headers(message, &mut headers)).is_ok()
            && check(rd_kafka_header_get_last(headers, name.as_ptr(), &mut value, &mut size))
                .is_ok()
    }
}

/// # Safety
/// Unless `count` is zero, `first` points to that many items, which outlive `'a`.
unsafe fn items<'a, T>(first: *const T, count: usize) -> &'a [T] {
    if count == 0 { &[] } else { unsafe { slice::from_raw_parts(first, count) } }
}

/// # Safety
/// As for [`items`], of what `list` returns and the count that it writes.
unsafe fn counted<'a, T>(list: impl FnOnce(*mut usize) -> *mut T) -> &'a [T] {
    let mut count = 0;
    let first = list(&mut count);
    unsafe { items(first, count) }
}

fn c_name(topic: &str) -> Result<CString, Code> {
    CString::new(topic).map_err(|_| Code::InvalidTopic)
}

fn millis(duration: Duration) -> i32 {
    duration.as_millis() as i32
}

fn check(error: rd_kafka_resp_err_t) -> Result<(), Code> {
    Some(Code::from(error)).filter(|&it| it != Code::NoError).map_or(Ok(()), Err)
}
