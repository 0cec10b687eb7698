//! The tokens that were added or revoked while the cluster ran, and what its administrators have done.
//!
//! The ledger never sees a secret, only its hash. The invariant is that a token's record changes once at
//! most, when it is revoked. So a late copy of the request that added it cannot bring it back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};

use super::owners::{Claim, Owners};
use crate::request::TokenObjection;
use crate::{NodeId, Timestamp};

/// The SHA-256 hash of a token's secret.
pub type TokenHash = [u8; 32];

/// What a token allows.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rights {
    /// Reading the job's results.
    pub read: bool,
    /// Sending batches to these inputs.
    pub send: BTreeSet<String>,
    /// Closing epochs.
    pub close: bool,
    /// Everything.
    pub admin: bool,
}

/// Who did something, and when.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attribution {
    /// The name of the token that asked for it.
    pub by: String,
    /// By the clock of the node that was asked.
    pub at: Timestamp,
}

/// A named token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    /// No two tokens that are in force have the same.
    pub name: String,
    /// What it allows.
    pub rights: Rights,
    /// Stands for the certificate authority under which it was added. It is void under any other.
    pub authority: u64,
    /// Who added it.
    pub added: Attribution,
}

/// A request that an administrator made, or that was refused for its token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditEntry {
    /// By the clock of `node`.
    pub at: Timestamp,
    /// The node that was asked.
    pub node: NodeId,
    /// The caller's address.
    pub from: String,
    /// The name of its token, if that has one.
    pub token: Option<String>,
    /// What was asked.
    pub request: String,
    /// The HTTP status of the reply.
    pub status: u16,
}

/// A change to the [`Tokens`], or an addition to the audit log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum AccessStep {
    /// Adds a token.
    Add(TokenHash, Token) = 0,
    /// Revokes tokens, be they named or from the nodes' configuration.
    Revoke(Vec<TokenHash>, Attribution) = 1,
    /// Records what an administrator has done.
    Audit(AuditEntry) = 2,
    /// Gives a producer to a token. It needs format 17.
    Claim(Claim) = 3,
}

/// Every named token, and every revocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tokens {
    version: u64,
    named: BTreeMap<TokenHash, Token>,
    revoked: BTreeMap<TokenHash, Attribution>,
    /// Snapshots have them at their end, from format 17 on.
    #[borsh(skip)]
    pub(super) owners: Option<Owners>,
}

impl Tokens {
    /// How many named tokens a cluster keeps. Those that are no longer in force make way for new ones.
    pub const MAX_COUNT: usize = 1000;

    /// Rises with every change.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The named tokens, in force or not.
    pub fn named(&self) -> &BTreeMap<TokenHash, Token> {
        &self.named
    }

    /// Whose the producers are. Formats before 17 keep no such record.
    pub fn owners(&self) -> Option<&Owners> {
        self.owners.as_ref()
    }

    /// Begins that record, as the format rises.
    pub(super) fn keep_owners(&mut self) {
        self.owners = Some(Owners::default());
        self.version += 1;
    }

    /// Who revoked a token, if anyone has.
    pub fn revocation(&self, hash: &TokenHash) -> Option<&Attribution> {
        self.revoked.get(hash)
    }

    fn add(&mut self, hash: TokenHash, new: Token) -> Result<(), TokenObjection> {
        let is_in_force =
            |hash, it: &Token| it.authority == new.authority && !self.revoked.contains_key(hash);
        match self.named.iter().find(|(hash, it)| it.name == new.name && is_in_force(*hash, it)) {
            Some((&its_hash, it)) if its_hash == hash && it.rights == new.rights => return Ok(()),
            Some(_) => return Err(TokenObjection::NameTaken),
            None if self.named.contains_key(&hash) || self.revoked.contains_key(&hash) => {
                return Err(TokenObjection::SecretUsed);
            }
            None => {}
        }
        if self.named.len() >= Self::MAX_COUNT {
            let void = self.named.iter().filter(|(hash, it)| !is_in_force(*hash, it));
            let (&oldest, _) =
                void.min_by_key(|(_, it)| it.added.at).ok_or(TokenObjection::TooMany)?;
            self.named.remove(&oldest);
            self.revoked.remove(&oldest);
        }
        self.named.insert(hash, new);
        self.version += 1;
        Ok(())
    }

    fn revoke(&mut self, hash: TokenHash, attribution: &Attribution) {
        self.revoked.entry(hash).or_insert_with(|| {
            self.version += 1;
            attribution.clone()
        });
    }
}

/// The tokens, and the administrators' latest actions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Access {
    pub(super) tokens: Tokens,
    actions: VecDeque<AuditEntry>,
}

impl Access {
    /// How many actions a cluster keeps.
    pub const MAX_ACTIONS: usize = 1000;

    /// The tokens.
    pub fn tokens(&self) -> &Tokens {
        &self.tokens
    }

    /// The administrators' latest actions, oldest first.
    pub fn actions(&self) -> impl Iterator<Item = &AuditEntry> {
        self.actions.iter()
    }

    /// Repeating a step changes nothing.
    pub(super) fn take_step(
        &mut self,
        step: AccessStep,
        format: u32,
    ) -> Result<(), TokenObjection> {
        match step {
            AccessStep::Add(hash, token) => self.tokens.add(hash, token)?,
            AccessStep::Revoke(hashes, attribution) => {
                hashes.into_iter().for_each(|hash| self.tokens.revoke(hash, &attribution))
            }
            AccessStep::Claim(claim) => {
                let Tokens { version, named, owners, .. } = &mut self.tokens;
                let owners = owners.as_mut().expect("the format has risen");
                let configured = Owners::configured(format).iter().copied();
                owners.grant(claim, named.values().map(|it| &*it.name).chain(configured));
                *version += 1;
            }
            AccessStep::Audit(entry) if self.actions.contains(&entry) => {}
            AccessStep::Audit(entry) => {
                if self.actions.len() >= Self::MAX_ACTIONS {
                    self.actions.pop_front();
                }
                self.actions.push_back(entry);
            }
        }
        Ok(())
    }

    /// For a new cluster that is made from this state. Any of them may have been revoked since.
    pub(super) fn forget_named_tokens(&mut self) {
        let named = std::mem::take(&mut self.tokens.named);
        self.tokens.revoked.retain(|hash, _| !named.contains_key(hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FORMAT;

    fn hash(number: usize) -> TokenHash {
        std::array::from_fn(|at| number.to_le_bytes()[at % 2])
    }

    fn at(time: usize) -> Attribution {
        Attribution { by: "admin".into(), at: Timestamp(time as i64) }
    }

    fn add(number: usize, name: &str, authority: u64) -> AccessStep {
        let (name, rights) = (name.to_owned(), Rights::default());
        AccessStep::Add(hash(number), Token { name, rights, authority, added: at(number) })
    }

    fn revoke(number: usize) -> AccessStep {
        AccessStep::Revoke(vec![hash(number)], at(0))
    }

    #[test]
    fn a_name_is_free_once_its_token_is_void_but_a_secret_never_comes_back() {
        let mut access = Access::default();
        for (step, expected) in [
            (add(1, "a", 0), Ok(())),
            (add(1, "a", 0), Ok(())),
            (add(2, "a", 0), Err(TokenObjection::NameTaken)),
            (add(1, "b", 0), Err(TokenObjection::SecretUsed)),
            (revoke(1), Ok(())),
            (add(1, "a", 0), Err(TokenObjection::SecretUsed)),
            (add(2, "a", 0), Ok(())),
            (revoke(1), Ok(())),
            (add(2, "a", 7), Err(TokenObjection::SecretUsed)),
            (add(3, "a", 7), Ok(())),
        ] {
            assert_eq!(access.take_step(step.clone(), FORMAT), expected, "{step:?}");
        }
        assert_eq!((access.tokens.version, access.tokens.revoked.len()), (4, 1));
    }

    #[test]
    fn only_a_void_named_token_makes_way_and_a_configured_one_stays_revoked() {
        let (mut access, configured) = (Access::default(), 5000);
        (0..Tokens::MAX_COUNT)
            .for_each(|it| access.take_step(add(it, &it.to_string(), 0), FORMAT).unwrap());
        access.take_step(revoke(configured), FORMAT).unwrap();
        assert_eq!(access.take_step(add(2000, "new", 0), FORMAT), Err(TokenObjection::TooMany));
        access.take_step(revoke(7), FORMAT).unwrap();
        assert_eq!(access.take_step(add(2000, "new", 0), FORMAT), Ok(()));
        assert!(!access.tokens.named.contains_key(&hash(7)));
        access.forget_named_tokens();
        assert!(access.tokens.named.is_empty());
        assert!(access.tokens.revoked.keys().eq([&hash(configured)]));
    }

    #[test]
    fn the_latest_actions_are_kept_once_each() {
        let mut access = Access::default();
        for time in (0..1200).flat_map(|time| [time, time]) {
            let (at, node, (from, token, request)) =
                (Timestamp(time), NodeId(0), Default::default());
            let entry = AuditEntry { at, node, from, token, request, status: 200 };
            access.take_step(AccessStep::Audit(entry), FORMAT).unwrap();
        }
        assert!(access.actions().map(|it| it.at.0).eq(200..1200));
    }
}
