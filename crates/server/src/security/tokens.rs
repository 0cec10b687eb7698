//! Bearer tokens. Nodes keep only hashes, so `cluster.toml` is not a secret.

use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{random_bytes, write_private};

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    /// Announcements, the feed, look-ups, status and metrics.
    Read,
    /// Sending batches and closing epochs.
    Write,
    /// Anything else.
    Admin,
}

impl Role {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Role::Read => "read",
            Role::Write => "write",
            Role::Admin => "admin",
        }
    }
}

/// The SHA-256 hashes, in hex, of the tokens of each role. Listing several lets one be replaced
/// without an outage.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenHashes {
    read: Vec<String>,
    write: Vec<String>,
    admin: Vec<String>,
}

impl TokenHashes {
    /// The role of a token, if it has one.
    pub(crate) fn role(&self, token: &str) -> Option<Role> {
        // Timing can reveal at most a prefix of a hash, which says nothing about its token.
        let hash = hash(token);
        [(Role::Admin, &self.admin), (Role::Write, &self.write), (Role::Read, &self.read)]
            .into_iter()
            .find_map(|(role, hashes)| hashes.contains(&hash).then_some(role))
    }
}

/// Writes a fresh token for each role into `dir`.
pub(super) fn issue(dir: &Path) -> Result<TokenHashes> {
    let issue = |role: Role| -> Result<Vec<String>> {
        let token = format!("tw-{}-{}", role.name(), hex::encode(random_bytes::<24>()));
        write_private(&dir.join(format!("{}.token", role.name())), &format!("{token}\n"))?;
        Ok(vec![hash(&token)])
    };
    Ok(TokenHashes {
        read: issue(Role::Read)?,
        write: issue(Role::Write)?,
        admin: issue(Role::Admin)?,
    })
}

fn hash(token: &str) -> String {
    hex::encode(Sha256::digest(token))
}
