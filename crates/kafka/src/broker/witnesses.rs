//! Witnesses: replicas that were in sync, and have not restarted since. Electing one loses no record.
//!
//! A broker that answers on the same connection as before has not restarted. librdkafka reconnects by
//! itself, but its statistics say since when each connection is up. So one client is kept for this alone, and
//! outlives every session. It is opened only once a partition has expired to its end.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use anyhow::Result;
use futures_util::future::join_all;
use rdkafka::ClientContext;
use rdkafka::producer::{FutureProducer, Producer};
use serde::Deserialize;
use tokio::sync::{OnceCell, watch};

use super::native::{self, View};
use super::properties::Properties;
use super::session::blocking;
use crate::timings::{STATISTICS_EVERY, WITNESS_TIMEOUT};

/// One connection to one broker.
#[derive(Clone, Copy, PartialEq)]
pub struct Witness {
    broker: i32,
    /// By the clock of the statistics. A count of connections would not do: it starts again if the broker
    /// leaves the cluster and comes back.
    up_since: i64,
}

/// Serves one topic, which is the topic of changes.
#[derive(Default)]
pub struct Witnesses {
    client: OnceCell<FutureProducer<Reporter>>,
    reporter: Reporter,
    answers: RefCell<Rc<Answers>>,
}

/// What has been found since the last poll, which all partitions share.
#[derive(Default)]
struct Answers {
    /// Each broker's view, with its connection from before it was asked.
    views: OnceCell<Vec<(Witness, View)>>,
    /// From after they answered.
    later: OnceCell<Statistics>,
}

/// Keeps the latest statistics, as JSON.
#[derive(Clone, Default)]
struct Reporter(watch::Sender<Vec<u8>>);

#[derive(Default, Deserialize)]
struct Statistics {
    #[serde(rename = "ts")]
    now: i64,
    brokers: HashMap<String, Connection>,
    topics: HashMap<String, Topic>,
}

#[derive(Deserialize)]
struct Connection {
    nodeid: i32,
    state: String,
    stateage: i64,
}

#[derive(Deserialize)]
struct Topic {
    partitions: HashMap<i32, Leader>,
}

#[derive(Deserialize)]
struct Leader {
    leader: i32,
    leader_epoch: i32,
}

impl Witnesses {
    pub fn forget_answers(&self) {
        self.answers.take();
    }

    /// The brokers that all say are in sync with the partition's leader.
    pub async fn in_sync(
        &self,
        properties: &Properties,
        topic: &str,
        index: i32,
    ) -> Result<Vec<Witness>> {
        let answers = self.answers.borrow().clone();
        let views = answers.views.get_or_try_init(|| self.ask(properties, topic)).await?;
        let is_in_sync = |witness: &Witness| {
            let mut said = views.iter().map(|(_, view)| view.partitions.get(index as usize));
            said.all(|it| it.is_some_and(|it| it.in_sync.contains(&witness.broker)))
        };
        Ok(views.iter().map(|it| it.0).filter(is_in_sync).collect())
    }

    /// The partition's leader in that leader `epoch`, if it answers now.
    pub async fn leader(
        &self,
        properties: &Properties,
        topic: &str,
        index: i32,
        epoch: i32,
    ) -> Result<Option<Witness>> {
        // The first answers may be from just before the election.
        for _ in 0..2 {
            let answers = self.answers.borrow().clone();
            let views = answers.views.get_or_try_init(|| self.ask(properties, topic)).await?;
            let later = answers.later.get_or_init(|| self.reporter.next()).await;
            let found = later.topics.get(topic).and_then(|it| it.partitions.get(&index));
            if let Some(Leader { leader, .. }) = found.filter(|it| it.leader_epoch == epoch) {
                let has_answered = |it: &Witness| views.iter().any(|(asked, _)| asked == it);
                return Ok(later.connection_to(*leader).filter(has_answered));
            }
            self.forget_answers();
        }
        Ok(None)
    }

    /// Asks every broker that is in sync with any of the topic's partitions.
    async fn ask(&self, properties: &Properties, topic: &str) -> Result<Vec<(Witness, View)>> {
        let every = STATISTICS_EVERY.as_millis().to_string();
        let settings = [("statistics.interval.ms", &*every), ("connections.max.idle.ms", "0")];
        let open = async || properties.client(&settings, self.reporter.clone());
        let client = self.client.get_or_try_init(open).await?;
        let view = |broker| {
            let (client, topic) = (client.clone(), topic.to_owned());
            blocking(move || native::view(client.client(), broker, &topic, WITNESS_TIMEOUT).ok())
        };
        let before = self.reporter.latest();
        let ask = async |broker| {
            let mut witness = before.connection_to(broker);
            if witness.is_none() {
                view(broker).await?;
                witness = self.reporter.next().await.connection_to(broker);
            }
            witness.zip(view(broker).await)
        };

        let (lister, name) = (client.clone(), topic.to_owned());
        let listed =
            blocking(move || lister.client().fetch_metadata(Some(&name), WITNESS_TIMEOUT)).await;
        let partitions = listed.iter().flat_map(|it| it.topics()).flat_map(|it| it.partitions());
        let mut brokers = Vec::from_iter(partitions.flat_map(|it| it.isr()).copied());
        if listed.is_err() {
            brokers.extend(before.connections().map(|it| it.broker));
        }
        brokers.sort_unstable();
        brokers.dedup();
        Ok(join_all(brokers.into_iter().map(ask)).await.into_iter().flatten().collect())
    }
}

impl Reporter {
    fn latest(&self) -> Statistics {
        serde_json::from_slice(&self.0.borrow()).unwrap_or_default()
    }

    /// Statistics that are gathered after this call. The first to arrive may be on their way already.
    async fn next(&self) -> Statistics {
        let mut reports = self.0.subscribe();
        for _ in 0..2 {
            reports.changed().await.ok();
        }
        self.latest()
    }
}

impl ClientContext for Reporter {
    fn stats_raw(&self, statistics: &[u8]) {
        self.0.send_replace(statistics.to_vec());
    }
}

impl Statistics {
    fn connections(&self) -> impl Iterator<Item = Witness> {
        let up = self.brokers.values().filter(|it| it.state == "UP");
        up.map(|it| Witness { broker: it.nodeid, up_since: self.now - it.stateage })
    }

    fn connection_to(&self, broker: i32) -> Option<Witness> {
        self.connections().find(|it| it.broker == broker)
    }
}
