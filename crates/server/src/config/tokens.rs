//! Bearer tokens. Nodes keep only hashes, so `cluster.toml` is not a secret.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_ledger::{Rights, TokenHash};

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
    /// For a job with these `inputs`.
    pub(crate) fn rights(self, inputs: &[String]) -> Rights {
        let writes = self >= Role::Write;
        let send = inputs.iter().filter(|_| writes).cloned().collect();
        Rights { read: true, send, close: writes, admin: self == Role::Admin }
    }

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

    /// Every hash with its role, the highest role first.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Role, TokenHash)> {
        let bytes = |Hash(digits): &Hash| hex::FromHex::from_hex(digits).expect("it was checked");
        [(Role::Admin, &self.admin), (Role::Write, &self.write), (Role::Read, &self.read)]
            .into_iter()
            .flat_map(move |(role, hashes)| hashes.iter().map(move |it| (role, bytes(it))))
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
            let expected = (Role::Read, Sha256::digest("secret").into());
            assert!(listing(&printed).unwrap().all().eq([expected]));
        }
        assert!(["secret", &digits[2..], ""].iter().all(|it| listing(it).is_err()));
    }
}
