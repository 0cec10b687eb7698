//! An operator's backup, which the node that was asked offers to the others if it cannot use the store.
//!
//! Every node keeps its state meanwhile. The first that can use the store adopts it, and it is then an ordinary backup
//! of that node's. If none does, it fails with the first node's reason, so that a wrong URL is soon reported.

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;

use anyhow::Result;
use tidewater_ledger::{BackupStep, Failure, KeptBackup, Ledger, Reply};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::backup::{OwnBackup, begin};
use super::copier::Copier;
use super::coverage::{is_archives, is_on_offer};
use super::layout::{self, CLUSTER, LATEST};
use crate::timings::{LOOK_FOR_COPIES_EVERY, OFFER_BACKUP_AFTER, OFFER_BACKUP_FOR};

/// The first format that has the steps.
const FIRST_FORMAT: u32 = 20;

/// Begins a backup to `url`, and returns its id. It goes on by itself, even if the caller does not.
pub(crate) async fn begin_backup(copier: Arc<Copier>, url: String) -> Option<Result<u64, Failure>> {
    copier.runtime.clone().spawn(begin_or_offer(copier, url)).await.ok()
}

async fn begin_or_offer(copier: Arc<Copier>, url: String) -> Result<u64, Failure> {
    let its_url = url.clone();
    let may_offer = move |it: &Ledger| {
        it.state().format() >= FIRST_FORMAT
            && it.reachable().len() > 1
            && !is_archives(it.state(), &its_url)
    };
    if !copier.read(may_offer).await
        || matches!(timeout(OFFER_BACKUP_AFTER, reach(&copier, &url)).await, Ok(Ok(())))
    {
        return begin(copier, url, false).await.map(|(id, _)| id);
    }
    let (by, job) = (copier.run().await?, copier.job.clone());
    let step = BackupStep::Offer { url: url.clone(), by, job: job.clone() };
    let Reply::Bytes(state) = copier.take_step(step).await? else {
        unreachable!("a backup begins with the state")
    };
    let id = OwnBackup::of(copier.clone(), url.clone(), KeptBackup { job, state }).id();
    info!(id, url, "offered a backup to any node that can use the store");
    tokio::spawn(fail_unless_adopted(copier, url, id));
    Ok(id)
}

async fn fail_unless_adopted(copier: Arc<Copier>, url: String, id: u64) {
    let is_offered = || copier.read(move |it| is_on_offer(it.state(), id));
    let renew = async {
        while is_offered().await {
            sleep(OFFER_BACKUP_FOR).await;
            copier.report(BackupStep::Renew(id)).await;
        }
    };
    let fail = async {
        let error = loop {
            // If the store was only slow, this node will adopt the backup itself.
            if let (Err(error), ()) = tokio::join!(reach(&copier, &url), sleep(OFFER_BACKUP_FOR)) {
                break error;
            }
        };
        if is_offered().await {
            copier.report(BackupStep::Fail(id, copier.describe(&error))).await;
        }
    };
    tokio::select! { () = renew => {}, () = fail => {} }
}

/// Tries the store of each backup that is on offer, for as long as the node runs.
pub(super) async fn adopt_backups(copier: Arc<Copier>) {
    // One task for each, since a store can hang.
    let mut tried = HashMap::<u64, JoinHandle<_>>::new();
    loop {
        copier.until_copying().await;
        let offers = copier.read(offers).await;
        tried.retain(|id, task| offers.contains_key(id) && !task.is_finished());
        for (id, (url, kept)) in offers {
            tried.entry(id).or_insert_with(|| tokio::spawn(adopt(copier.clone(), id, url, kept)));
        }
        sleep(LOOK_FOR_COPIES_EVERY).await;
    }
}

fn offers(ledger: &Ledger) -> HashMap<u64, (String, KeptBackup)> {
    let state = ledger.state();
    let offered = state
        .kept_backups()
        .iter()
        .filter(|it| state.format() >= FIRST_FORMAT && is_on_offer(state, *it.0));
    offered
        .map(|(&id, kept)| (id, (state.backups().running()[&id].url.clone(), kept.clone())))
        .collect()
}

async fn adopt(copier: Arc<Copier>, id: u64, url: String, kept: KeptBackup) {
    if reach(&copier, &url).await.is_ok()
        && let Ok(by) = copier.run().await
        && copier.take_step(BackupStep::Adopt(id, by)).await.is_ok()
    {
        info!(id, url, "adopted a backup whose node cannot use the store");
        return OwnBackup::of(copier, url, kept).see_through(ready(())).await;
    }
    sleep(OFFER_BACKUP_FOR).await;
}

/// Reads from the store, and writes what any backup would.
async fn reach(copier: &Copier, url: &str) -> Result<()> {
    let store = copier.signed_store(url).await?;
    store.len_of(LATEST).await?;
    layout::write(&store, CLUSTER, &store.folder_name()).await
}
