//! Bearer tokens. Nodes keep only hashes, so `cluster.toml` is not a secret.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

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
    /// Keeps the hash of the one token that `issue` gives for each role.
    pub(crate) fn of<E>(issue: impl Fn(Role) -> Result<String, E>) -> Result<TokenHashes, E> {
        let hashes = |role| issue(role).map(|token| vec![hash(&token)]);
        Ok(TokenHashes {
            read: hashes(Role::Read)?,
            write: hashes(Role::Write)?,
            admin: hashes(Role::Admin)?,
        })
    }

    /// The role of a token, if it has one.
    pub(crate) fn role(&self, token: &str) -> Option<Role> {
        // Timing can reveal at most a prefix of a hash, which says nothing about its token.
        let hash = hash(token);
        [(Role::Admin, &self.admin), (Role::Write, &self.write), (Role::Read, &self.read)]
            .into_iter()
            .find_map(|(role, hashes)| hashes.contains(&hash).then_some(role))
    }
}

fn hash(token: &str) -> String {
    hex::encode(Sha256::digest(token))
}
