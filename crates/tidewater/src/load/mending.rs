//! Puts a log of `pair_changes` in order, if release 0.6 began its load.
//!
//! That release also sent the rows that a later unlink clears, and often in the same epoch, where they win. An unlink
//! clears a pair whatever it holds. So each unlinked pair is sent once more, from its last unlink on.

use std::sync::Arc;

use anyhow::{Context, Result};
use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_128;

use super::checked::CheckedFile;
use super::lane::{Lane, UNFINISHED};
use super::pairs::keep_rows;
use super::sender::Sender;
use crate::client::Batch;

/// The `sender` must have saved all the `files` of the load.
pub async fn mend(sender: &Sender, files: Vec<Arc<CheckedFile>>) -> Result<()> {
    let mut last_unlink = HashMap::default();
    for (place, file) in files.iter().enumerate() {
        last_unlink.extend(file.unlinks.pairs().map(|it| (it, place)));
    }
    if last_unlink.is_empty() {
        return Ok(());
    }
    sender.see_reached_closed().await?;
    let ids = String::from_iter(files.iter().map(|it| &*it.id));
    let id = format!("mended-{:032x}", xxh3_128(ids.as_bytes()));
    let mut lane = Lane::new(&sender.client, &sender.columns, &id, 0, false);
    let ((give, mut batches), columns) = (mpsc::channel(1), sender.columns.clone());
    let reading = spawn_blocking(move || {
        files.iter().enumerate().try_for_each(|(place, file)| {
            let is_needed = |pair| last_unlink.get(&pair).is_some_and(|&it| it <= place);
            let read = file.read(&columns, |batch, _| {
                Ok(give.blocking_send(keep_rows(&batch, &columns, |it| is_needed(it.pair))?)?)
            });
            read.with_context(|| file.path.display().to_string())
        })
    });
    let begun = sender.client.status().await.context(UNFINISHED)?.open_epoch;
    for number in 0.. {
        let Some(batch) = batches.recv().await else { break };
        let fate = lane.clone().send(number, Batch::csv(batch).begun_in(begun), None).await?;
        lane.settle(number, fate);
    }
    reading.await?.and_then(|()| lane.finish())
}
