//! The columns that a source's keys are made of, which a bookmark remembers. Python's client does the same.
//!
//! Under other columns, or the same in another order, a changed row would be a new key, and leave its old link.

use anyhow::{Result, ensure};

use super::bookmarks::overwrite;
use super::era::bookmark_name;
use super::keyed::KEYED_LINKS;
use crate::client::Client;

/// How the names of those bookmarks begin.
pub(super) const KEY: &str = "key";
/// So many characters always fit in a bookmark.
const KEPT: usize = 64;

/// Fails if the source has been loaded with another `key`, unless this load `replaces` all of that.
pub async fn claim_key(
    client: &Client,
    source: &str,
    key: &[String],
    replaces: bool,
) -> Result<()> {
    let names = Vec::from_iter(key.iter().map(|it| it.trim().to_lowercase())).join(",");
    let own = String::from_iter(names.chars().take(KEPT));
    let name = bookmark_name(KEY, KEYED_LINKS, source);
    let last = client.bookmark(&name).await?.value;
    if last == own {
        return Ok(());
    }
    ensure!(
        last.is_empty() || replaces,
        "nothing was sent, because the source `{source}` has the key `{}`, and under another a changed row \
         would leave its old link; give that key, or load the whole table with `--replace`",
        last.escape_debug()
    );
    overwrite(client, &name, &own).await
}
