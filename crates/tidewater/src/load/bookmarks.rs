//! Writing bookmarks that other loads may write too.

use anyhow::{Context, Result};

use crate::client::{Bookmark, Client};

/// Returns false if the bookmark is no longer as it was `found`.
pub async fn replace(client: &Client, found: Bookmark, value: String) -> Result<bool> {
    match client.set_bookmark(&found.next(value)).await {
        Err(error) if error.code() == Some("conflict") => Ok(false),
        outcome => outcome.map(|()| true).context("cannot record the load's progress"),
    }
}

/// Another run of the same load may write too, and what either writes is true.
pub async fn overwrite(client: &Client, name: &str, value: &str) -> Result<()> {
    while !replace(client, client.bookmark(name).await?, value.into()).await? {}
    Ok(())
}
