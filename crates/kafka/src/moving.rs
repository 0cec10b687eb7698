//! Moving a connector that has sent a table's rows without keys to keyed rows.
//!
//! From one round on, changes go to keyed rows, and a snapshot gives every row its key. The old sums and sightings keep
//! each link meanwhile, but also those that the table loses. Only the operator knows whether another sender has a share
//! in them, and so takes them back. Until then a bookmark has every epoch say `loading`.

use anyhow::{Context, Result};
use siphasher::sip::SipHasher13;
use tidewater_client::{Bookmark, Client, insist};

use crate::mapping::KEYED_LINKS;

/// The connector's `name` is cut to this length in the bookmark.
const NAME_BYTES: usize = 200;

/// Why a connector does not go on without keys unasked, if its `topic` may have them.
pub fn offer(topic: &str, input: &str) -> String {
    format!(
        "the rows of `{topic}` were applied without their keys, and are miscounted if a snapshot was parallel, skipped or expired, or if its keys are not unique; to go on so, give --no-keys; but if the table has a primary key, and neither a `delta` nor unlinks, give --move-to-keys, after which {}",
        steps(input)
    )
}

/// What is left to do once the rows of this `input` are keyed.
fn steps(input: &str) -> String {
    format!(
        "epochs say `loading` and keep the table's removed links until you (1) have Debezium take a snapshot, and wait until the connector has read it, (2) clear the old rows with `export {input} --out old.csv` and `load old.csv --input unlinks --tag keys`, leaving out the pairs of other senders, and (3) run `load --abandon --input {KEYED_LINKS}` (see docs/kafka.md)"
    )
}

/// Comes before the first batch of keyed rows, also when that is sent again to a restored cluster.
pub async fn begin(client: &Client, name: &str, input: &str) -> Result<()> {
    let value = format!("`{}` moving to keys", &name[..name.floor_char_boundary(NAME_BYTES)]);
    let set = async || match mark(client, name).await? {
        found if found.value.is_empty() => client.set_bookmark(&found.next(value.clone())).await,
        _ => Ok(()),
    };
    // Another copy of this connector may have been first.
    while let Err(error) = insist(set).await {
        if error.code() != Some("conflict") {
            return Err(error).context("cannot leave the bookmark of the move to keys");
        }
    }
    remind(client, name, input).await
}

/// Says what is left to do, unless the move is over.
pub async fn remind(client: &Client, name: &str, input: &str) -> Result<()> {
    if !insist(async || mark(client, name).await).await?.value.is_empty() {
        eprintln!("the rows are now keyed, but {}", steps(input));
    }
    Ok(())
}

async fn mark(client: &Client, name: &str) -> Result<Bookmark, tidewater_client::Error> {
    let hash = SipHasher13::new().hash(name.as_bytes());
    client.bookmark(&format!("loading-kafka-{hash:016x}@{KEYED_LINKS}")).await
}
