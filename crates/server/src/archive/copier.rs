//! What the tasks that copy to a store share: the way to the ledger, and the stores that are open.

use std::collections::HashMap;
use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_cluster as cluster;
use tidewater_ledger::{
    Availability, BackupStep, BlobId, Failure, Ledger, Member, NodeId, Reply, Ticket,
};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::layout::SEEN_BY;
use super::store::{Store, Unsound};
use crate::config::Inherited;
use crate::events::Events;
use crate::gateway::{View, give_way};
use crate::timings::{LOOK_FOR_COPIES_EVERY, PASS_ON_COPYING_EVERY};

/// More than can be in use at once.
const MOST_OPEN_STORES: usize = 8;

pub(crate) struct Copier {
    pub(super) node: NodeId,
    pub(super) job: String,
    pub(super) settings: Inherited,
    pub(super) events: Events,
    pub(super) view: watch::Receiver<View>,
    pub(super) runtime: Handle,
    /// By URL, so that their connections are used again.
    pub(super) stores: Mutex<HashMap<String, Store>>,
}

/// Once the node has stopped, none of these returns. The tasks are about to be dropped.
impl Copier {
    /// This cluster's folder of the store at `url`, if most nodes see the same.
    pub(super) async fn store(&self, url: &str) -> Result<Store> {
        let store = self.signed_store(url).await?;
        ensure_shared(self, &store).await.map(|()| store)
    }

    /// What `work` wrote or found in the store at `url` counts only if that is still mounted afterwards.
    pub(super) async fn confirmed<T>(
        &self,
        url: &str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let outcome = work.await;
        if outcome.as_ref().err().is_none_or(|it| it.is::<Unsound>()) {
            self.store(url).await?;
        }
        outcome
    }

    /// Whatever this node has at `url`, with its own signature in it.
    pub(super) async fn signed_store(&self, url: &str) -> Result<Store> {
        let cluster = self.view.borrow().health.cluster.context("this node has no cluster")?;
        let known = self.stores.lock().get(url).cloned();
        let store = known.map_or_else(|| Store::open(&format!("{url}/{cluster}")), Ok)?;
        store.create(format!("{SEEN_BY}{}", self.node)).await?;
        let mut stores = self.stores.lock();
        if stores.len() >= MOST_OPEN_STORES {
            stores.clear();
        }
        stores.insert(url.to_owned(), store.clone());
        Ok(store)
    }

    /// Has the control thread `read` the ledger, which must be quick.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledger) -> T + Send + 'static,
    ) -> T {
        match self.events.read(|node| read(node.ledger())).await {
            Some(found) => found,
            None => pending().await,
        }
    }

    /// This run of the node, once the log has its start.
    pub(super) async fn run(&self) -> Result<Member, Failure> {
        let incarnation = self.read(Ledger::incarnation).await;
        let incarnation = incarnation.ok_or(Failure::Unavailable(Availability::CatchingUp))?;
        Ok(Member { node: self.node, incarnation })
    }

    /// Waits until `find` has work for this node. It is not asked while nothing is being copied.
    pub(super) async fn next_work<T: Send + 'static>(
        &self,
        find: fn(&Ledger, NodeId) -> Option<T>,
    ) -> T {
        let node = self.node;
        loop {
            self.until_copying().await;
            let is_ready = |ledger: &Ledger| ledger.availability() == Availability::Ready;
            match self.read(move |it| is_ready(it).then(|| find(it, node)).flatten()).await {
                Some(work) => return work,
                None => sleep(LOOK_FOR_COPIES_EVERY).await,
            }
        }
    }

    pub(super) async fn until_copying(&self) {
        if self.view.clone().wait_for(|view| view.health.is_copying).await.is_err() {
            pending().await
        }
    }

    /// Leaves the cores and the network to an epoch that is closing, until it is announced.
    pub(super) async fn give_way(&self) {
        give_way(self.view.clone()).await;
    }

    pub(super) async fn take_step(&self, step: BackupStep) -> Result<Reply, Failure> {
        self.ask(move |ledger, now| ledger.take_backup_step(step, now)).await
    }

    /// The same, for a step that will be found still to be due if it is lost.
    pub(super) async fn report(&self, step: BackupStep) {
        if self.take_step(step).await.is_err() {
            sleep(LOOK_FOR_COPIES_EVERY).await;
        }
    }

    /// A blob's payload. It has none if it is no longer pinned, and so need not be copied.
    pub(super) async fn read_blob(&self, blob: BlobId) -> Option<Bytes> {
        match self.ask(move |ledger, now| ledger.read_chunk(blob, now)).await {
            Ok(Reply::Bytes(payload)) => Some(payload),
            _ => None,
        }
    }

    /// The text of an error, for the ledger.
    pub(super) fn describe(&self, error: &anyhow::Error) -> String {
        format!("node {}: {error:#}", self.node)
    }

    async fn ask(
        &self,
        request: impl FnOnce(&mut Ledger, Duration) -> Ticket + Send + 'static,
    ) -> Result<Reply, Failure> {
        match self.events.request(|node, now| node.ask_ledger(request, now)).await {
            Some(Ok(cluster::Reply::Ledger(reply))) => Ok(reply),
            Some(Err(cluster::Failure::Ledger(failure))) => Err(failure),
            Some(other) => unreachable!("the ledger was asked, and the answer was {other:?}"),
            None => pending().await,
        }
    }
}

/// Gives the other nodes time to sign, and fails unless a majority has.
async fn ensure_shared(copier: &Copier, store: &Store) -> Result<()> {
    let began = Instant::now();
    while !is_shared(copier, store).await? {
        ensure!(
            began.elapsed() < PASS_ON_COPYING_EVERY,
            "most nodes have not written to what this node has at {}; every node must see the same \
             folder there, so check that it is mounted",
            store.url()
        );
        sleep(LOOK_FOR_COPIES_EVERY).await;
    }
    Ok(())
}

async fn is_shared(copier: &Copier, store: &Store) -> Result<bool> {
    if store.url().folder().is_none() {
        return Ok(true);
    }
    let folders = store.folders().await?;
    let signer = |name: &String| name.strip_prefix(SEEN_BY)?.parse().ok().map(NodeId);
    let signers = Vec::from_iter(folders.iter().filter_map(signer));
    let count = move |ledger: &Ledger| {
        let membership = ledger.state().membership();
        let votes = signers.iter().filter(|&&it| membership.is_voter(it)).count() as u32;
        2 * votes > membership.voter_count()
    };
    Ok(copier.read(count).await)
}

/// The reachable node whose `turn` it is. Two nodes that disagree about that waste only their effort.
pub(super) fn node_in_turn(reachable: &[NodeId], turn: u64) -> Option<NodeId> {
    reachable.get((turn % reachable.len().max(1) as u64) as usize).copied()
}
