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
    read: Vec<Hash>,
    write: Vec<Hash>,
    admin: Vec<Hash>,
}

/// In lower case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Hash(String);

impl TryFrom<String> for Hash {
    type Error = &'static str;

    /// `sha256sum` prints a file's name after the hash, and PowerShell prints capitals.
    fn try_from(text: String) -> Result<Hash, Self::Error> {
        let digits = text.split_whitespace().next().and_then(|it| hex::decode(it).ok());
        let hash = digits.filter(|it| it.len() == 32).map(|it| Hash(hex::encode(it)));
        hash.ok_or("list a token's SHA-256 hash, in 64 hex digits, and not the token")
    }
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

fn hash(token: &str) -> Hash {
    Hash(hex::encode(Sha256::digest(token)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_works_as_tools_print_it_and_anything_else_is_refused() {
        let listing = |it: &str| {
            toml::from_str::<TokenHashes>(&format!("read = ['{it}']\nwrite = []\nadmin = []"))
        };
        let Hash(digits) = hash("secret");
        for printed in [digits.to_uppercase(), format!("{digits}  -")] {
            assert_eq!(listing(&printed).unwrap().role("secret"), Some(Role::Read));
        }
        assert!(["secret", &digits[2..], ""].iter().all(|it| listing(it).is_err()));
    }
}
