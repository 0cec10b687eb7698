//! Whether a sender of JSON events has shown that its mapping's fields exist.
//!
//! One payment with no card is byte for byte one whose card's field is misspelt. So a batch may lack a field only
//! after one that had them all. A bookmark remembers that, so every node agrees, and a restart forgets nothing.

use sha2::{Digest, Sha256};
use tidewater_cluster::ledger::{Bookmark, Ledger};

use crate::http::api::Api;
use crate::problem::Problem;
use crate::rows::{Mapping, Remarks};

const PREFIX: &str = "shown-";
/// Senders that take a new name for each batch must leave room for other bookmarks.
const MOST_SENDERS: usize = 4096;

/// Fails if the batch lacks a field that this `producer` has never shown. A mere check has no producer.
pub(super) async fn refuse_lacking(
    api: &Api,
    producer: Option<&str>,
    mapping: &Mapping,
    remarks: &Remarks,
) -> Result<(), Problem> {
    let name = || name(producer, mapping);
    match remarks.refuse_lacking(mapping) {
        Err(lacking) => {
            if !is_set(api, name()).await? {
                api.gateway.refresh().await?;
                is_set(api, name()).await?.then_some(()).ok_or(lacking)?;
            }
        }
        Ok(()) if producer.is_some() && remarks.unshown(mapping).next().is_none() => {
            if !is_set(api, name()).await? {
                set(api, name()).await;
            }
        }
        Ok(()) => {}
    }
    Ok(())
}

/// Sessions come and go, so they count as one sender.
fn name(producer: Option<&str>, mapping: &Mapping) -> String {
    let mut hash =
        Sha256::new_with_prefix(producer.filter(|it| !it.starts_with("session~")).unwrap_or(""));
    for field in Remarks::needed(mapping) {
        hash.update(format!("\0{}", field.to_ascii_lowercase()));
    }
    format!("{PREFIX}{}", hex::encode(&hash.finalize()[..16]))
}

async fn is_set(api: &Api, name: String) -> Result<bool, Problem> {
    let read = api
        .gateway
        .events
        .read(move |node| node.ledger().state().bookmarks().list(&name, "").next().is_some());
    read.await.ok_or_else(Problem::stopping)
}

/// If this fails, the next whole batch tries again, and one that lacks a field is refused meanwhile.
async fn set(api: &Api, name: String) {
    let has_room = api.gateway.events.read(|node| {
        node.ledger().state().bookmarks().list(PREFIX, "").nth(MOST_SENDERS - 1).is_none()
    });
    if has_room.await == Some(true) {
        let bookmark = Bookmark { name, version: 1, value: "every field".into() };
        let set = move |ledger: &mut Ledger, now| ledger.set_bookmark_since(bookmark, None, now);
        api.gateway.events.request(move |node, now| node.ask_ledger(set, now)).await;
    }
}
