//! Whose a token is, and whether it is still in force.
//!
//! A *configured* token is listed in `cluster.toml`, and is named for its role. A *named* token is in the
//! ledger, as is every revocation. A node believes its copy of that only within a [`TOKEN_LEASE`] of asking
//! a majority whether it is up to date. So one lease after a revocation, no node takes the token.
//!
//! Only to form a cluster, which has no majority yet, does a configured token need no lease.

use std::sync::Arc;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tidewater_cluster::Node;
use tidewater_ledger::{
    ALL_OWN_SINCE_FORMAT, AccessStep, Claim, Owners, Rights, Token, TokenHash, Tokens,
};
use tokio::time::{Instant, sleep_until};

use super::audit::take_step;
use crate::config::TokenHashes;
use crate::gateway::Gateway;
use crate::problem::{Code, Problem};
use crate::timings::{RENEW_LEASE_AFTER, SHORTEST_RENEWAL_PAUSE, TOKEN_LEASE};

/// Begins the secret of every named token. Any other that a node does not know is surely false.
pub(crate) const NAMED_PREFIX: &str = "tw-named-";

/// One node's knowledge of the tokens.
pub(crate) struct Keyring {
    pub(crate) configured: Vec<Identity>,
    /// Stands for `ca.pem`, so that `replace-keys` voids every named token.
    pub(crate) authority: u64,
    gateway: Arc<Gateway>,
    /// The node knows of every change to the tokens that was made before this.
    confirmed_at: Mutex<Option<Instant>>,
    /// Held while a majority is being asked. It says when the next question may be put.
    renewal: Arc<tokio::sync::Mutex<Instant>>,
}

/// Whom a token stands for, even if it has been revoked.
#[derive(Clone)]
pub(crate) struct Identity {
    pub(crate) hash: TokenHash,
    pub(crate) name: String,
    pub(crate) rights: Rights,
    is_named: bool,
    needs_lease: bool,
}

impl Identity {
    /// Lets a configured token work on a node that has no majority, unless that has heard of its revocation.
    pub(crate) fn waive_lease_if_configured(&mut self) {
        self.needs_lease = self.is_named;
    }
}

impl Keyring {
    /// For a job with these `inputs`.
    pub(crate) fn new(
        hashes: &TokenHashes,
        inputs: &[String],
        authority: u64,
        gateway: Arc<Gateway>,
    ) -> Keyring {
        let configured = hashes.all().map(|(role, hash)| Identity {
            hash,
            name: role.name().to_owned(),
            rights: role.rights(inputs),
            is_named: false,
            needs_lease: true,
        });
        Keyring {
            configured: configured.collect(),
            authority,
            gateway,
            confirmed_at: Mutex::default(),
            renewal: Arc::new(Instant::now().into()),
        }
    }

    /// Fails only if the node cannot tell. The token may still have been revoked: see [`Keyring::check`].
    pub(crate) async fn identify(&self, secret: &str) -> Result<Option<Identity>, Problem> {
        // Timing can reveal at most a prefix of a hash, which says nothing about its secret.
        let hash = hash_of(secret);
        match self.find(hash) {
            None if secret.starts_with(NAMED_PREFIX) => {
                // Another node may have added it a moment ago.
                self.catch_up_to(Instant::now()).await?;
                Ok(self.find(hash))
            }
            found => Ok(found),
        }
    }

    /// Succeeds if the token is in force. While a node is in use and has a majority, this never waits.
    pub(crate) async fn check(self: &Arc<Self>, identity: &Identity) -> Result<(), Problem> {
        let age = self.confirmed_at.lock().map_or(TOKEN_LEASE, |at| at.elapsed());
        self.check_not_revoked(identity)?;
        if !identity.needs_lease || age < RENEW_LEASE_AFTER {
            return Ok(());
        }
        if age >= TOKEN_LEASE {
            let now = Instant::now();
            self.catch_up_to(now.checked_sub(TOKEN_LEASE).unwrap_or(now)).await?;
            return self.check_not_revoked(identity);
        }
        if let Ok(mut next_at) = self.renewal.clone().try_lock_owned() {
            let keyring = self.clone();
            tokio::spawn(async move { keyring.renew(&mut next_at).await });
        }
        Ok(())
    }

    /// Succeeds if `sender` may use this producer, whose ids it could use up. A producer belongs to the tokens that
    /// are named for it, and to the first that sends as it, until it is handed over. Nobody can guess a session.
    pub(crate) async fn check_producer(
        &self,
        sender: &Identity,
        input: &str,
        producer: &str,
    ) -> Result<(), Problem> {
        let may_use_any = !sender.is_named || sender.rights.admin;
        let may_own = !may_use_any || self.gateway.view.borrow().format >= ALL_OWN_SINCE_FORMAT;
        if !may_own || producer.starts_with("session~") {
            return Ok(());
        }
        let mut is_current = false;
        loop {
            match self.missing_claim(&sender.name, input, producer) {
                Ok(Some(claim)) => take_step(&self.gateway, AccessStep::Claim(claim)).await?,
                Ok(None) => return Ok(()),
                Err(_) if may_use_any => return Ok(()),
                Err(problem) if is_current => return Err(problem),
                // Another node may have handed it over a moment ago.
                Err(_) => is_current = self.catch_up_to(Instant::now()).await.map(|()| true)?,
            }
        }
    }

    /// Gives a producer to the `token` of that name, whoever had it. Fails if it has been handed to another since
    /// there had been so many `claims`.
    pub(crate) async fn hand_over(
        &self,
        token: &str,
        input: &str,
        producer: &str,
        claims: u64,
    ) -> Result<(), Problem> {
        let heir = Owners::behind(token);
        let missing_claim = || {
            let tokens = &self.gateway.view.borrow().tokens;
            let Some(owners) = tokens.owners() else { return Ok(None) };
            match owners.handed_to(input, producer) {
                Some((to, _)) if to == heir => Ok((owners.of(input, producer) != Some(heir))
                    .then(|| owners.claim(input, producer, token))),
                Some((to, earlier)) if earlier >= claims => Err(Problem::conflict(format!(
                    "the producer has been handed to `{to}` since this was asked; ask again if it is \
                     still wanted"
                ))),
                _ => Ok(Some(owners.hand_over(input, producer, token))),
            }
        };
        while let Some(claim) = missing_claim()? {
            take_step(&self.gateway, AccessStep::Claim(claim)).await?;
        }
        Ok(())
    }

    /// What the token `sender` needs before it uses a producer. Fails if that is another token's.
    fn missing_claim(
        &self,
        sender: &str,
        input: &str,
        producer: &str,
    ) -> Result<Option<Claim>, Problem> {
        let tokens = &self.gateway.view.borrow().tokens;
        let owner = tokens.owners().and_then(|it| it.of(input, producer));
        let heir = tokens.owners().and_then(|it| it.handed_to(input, producer));
        let is_handed_over = heir.is_some_and(|it| Some(it.0) == owner);
        let is_namesake = |token: &str| {
            !is_handed_over && (token == producer || Owners::behind(token) == producer)
        };
        let owns = |token: &str| is_namesake(token) || Some(Owners::behind(token)) == owner;
        if owns(sender) {
            return Ok(None);
        }
        let mut rivals = self.senders(tokens, input);
        match rivals.find(|it| owns(it) && Owners::behind(it) != Owners::behind(sender)) {
            None => Ok(tokens.owners().map(|it| it.claim(input, producer, sender))),
            Some(name) => Err(Problem::new(
                Code::Forbidden,
                format!(
                    "the producer `{producer}` belongs to the token `{name}`; use another producer's name or a \
                     token with a name such as `{}-2`, or have an administrator revoke that token or run \
                     `token hand-over`",
                    Owners::behind(name)
                ),
            )),
        }
    }

    /// The names of the tokens in force that may send to `input`.
    pub(crate) fn senders<'a>(
        &'a self,
        tokens: &'a Tokens,
        input: &'a str,
    ) -> impl Iterator<Item = &'a str> {
        let configured = self.configured.iter().map(|it| (&it.hash, &it.name, &it.rights));
        let named = self.named(tokens).map(|(hash, it)| (hash, &it.name, &it.rights));
        configured
            .chain(named)
            .filter(|(hash, ..)| tokens.revocation(hash).is_none())
            .filter(move |(.., rights)| rights.admin || rights.send.contains(input))
            .map(|(_, name, _)| name.as_str())
    }

    /// Returns once no node can act on an older list of tokens than this one has now.
    pub(crate) async fn outwait_leases(&self) {
        let heard_at = self.gateway.view.borrow().tokens_heard_at;
        sleep_until(heard_at.map_or_else(Instant::now, Instant::from) + TOKEN_LEASE).await;
    }

    /// The named tokens, in force or revoked, less those that `replace-keys` has voided.
    pub(crate) fn named<'a>(
        &self,
        tokens: &'a Tokens,
    ) -> impl Iterator<Item = (&'a TokenHash, &'a Token)> {
        tokens.named().iter().filter(|(_, token)| token.authority == self.authority)
    }

    fn find(&self, hash: TokenHash) -> Option<Identity> {
        self.configured.iter().find(|it| it.hash == hash).cloned().or_else(|| {
            let view = self.gateway.view.borrow();
            let Token { name, rights, authority, .. } = view.tokens.named().get(&hash)?.clone();
            (authority == self.authority).then_some(Identity {
                hash,
                name,
                rights,
                is_named: true,
                needs_lease: true,
            })
        })
    }

    fn check_not_revoked(&self, Identity { hash, name, .. }: &Identity) -> Result<(), Problem> {
        self.gateway.view.borrow().tokens.revocation(hash).map_or(Ok(()), |it| {
            let why = format!("the token `{name}` was revoked at {}; ask for a new one", it.at);
            Err(Problem::new(Code::Unauthorized, why))
        })
    }

    /// Waits until the node knows of every change before `time`, for long enough to outlast an election.
    async fn catch_up_to(&self, time: Instant) -> Result<(), Problem> {
        let caught_up = self.gateway.unless_doubt_lasts(async {
            let mut next_at = self.renewal.lock().await;
            while *self.confirmed_at.lock() < Some(time) {
                self.renew(&mut next_at).await;
            }
        });
        let unable = |doubt| Problem::unavailable(format!("cannot check the token, since {doubt}"));
        caught_up.await.map_err(unable)
    }

    async fn renew(&self, next_at: &mut Instant) {
        sleep_until(*next_at).await;
        let asked_at = Instant::now();
        *next_at = asked_at + SHORTEST_RENEWAL_PAUSE;
        if let Some(Ok(_)) = self.gateway.events.request(Node::refresh).await {
            *self.confirmed_at.lock() = Some(asked_at);
        }
    }
}

pub(crate) fn hash_of(secret: &str) -> TokenHash {
    Sha256::digest(secret).into()
}
