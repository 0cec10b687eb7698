//! Tells a shared folder from one that only this node sees, such as a mount point with nothing mounted.
//!
//! Every node signs each folder that it is to use. A folder is the store only if a majority has signed it.
//! So a node without the mount copies nothing and reports no loss, while a store that was really emptied is
//! signed again by all, and its loss is found.

use std::collections::HashMap;
use std::sync::Arc;

use tidewater_ledger::Ledger;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::copier::Copier;
use crate::timings::{LOOK_FOR_COPIES_EVERY, SIGN_STORE_EVERY};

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
