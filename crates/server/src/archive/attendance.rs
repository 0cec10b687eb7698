//! Tells a shared folder from one that only this node sees, such as a mount point with nothing mounted.
//!
//! Every node signs each folder that it is to use. A folder is the store only if a majority has signed it.
//! So a node without the mount copies nothing and reports no loss, while a store that was really emptied is
//! signed again by all, and its loss is found.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tidewater_ledger::{Ledger, NodeId};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::copier::Copier;
use super::layout::{LATEST, SEEN_BY};
use super::store::Store;
use crate::timings::{LOOK_FOR_COPIES_EVERY, PASS_ON_COPYING_EVERY, SIGN_STORE_EVERY};

/// A cluster in an earlier format may have nodes that never sign.
const SIGNED_SINCE_FORMAT: u32 = 17;

/// Signs the folders of the `configured` archive and of all copying, for as long as the node runs.
pub(super) async fn sign_stores(copier: Arc<Copier>, configured: Option<String>) {
    // One task for each, since a mount can hang.
    let mut signing = HashMap::<String, JoinHandle<()>>::new();
    loop {
        if configured.is_none() {
            copier.until_copying().await;
        }
        signing.retain(|_, task| !task.is_finished());
        for url in copier.read(urls_in_use).await.into_iter().chain(configured.clone()) {
            signing.entry(url.clone()).or_insert_with(|| tokio::spawn(sign(copier.clone(), url)));
        }
        sleep(LOOK_FOR_COPIES_EVERY).await;
    }
}

fn urls_in_use(ledger: &Ledger) -> Vec<String> {
    let backups = ledger.state().backups();
    let of_backups = backups.running().values().map(|it| &it.url);
    of_backups.chain(backups.archive().map(|it| &it.url)).cloned().collect()
}

/// A failure is reported by whichever task next needs the store.
async fn sign(copier: Arc<Copier>, url: String) {
    copier.signed_store(&url).await.ok();
    sleep(SIGN_STORE_EVERY).await;
}

pub(super) fn signature(node: NodeId) -> String {
    format!("{SEEN_BY}{node}")
}

/// Gives the other nodes time to sign, and fails unless a majority has.
pub(super) async fn ensure_shared(copier: &Copier, store: &Store) -> Result<()> {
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
        (2 * votes > membership.voter_count(), ledger.state().format())
    };
    let (is_majority, format) = copier.read(count).await;
    Ok(is_majority || format < SIGNED_SINCE_FORMAT && store.len_of(LATEST).await?.is_some())
}
