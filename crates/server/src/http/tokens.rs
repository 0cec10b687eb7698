//! Adding, listing and revoking tokens.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::State;
use axum::{Extension, Json};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ledger::{self as ledger, AccessStep, Attribution, Ledger, Rights, TokenHash};
use utoipa::ToSchema;

use super::api::Api;
use super::caller::Caller;
use super::extract::Path;
use crate::problem::Problem;
use crate::security::{Keyring, NAMED_PREFIX, SECRET_BYTES, hash_of, lacks_access, random_bytes};

const LONGEST_NAME: usize = 32;

/// A token to add. With no rights, it can follow announcements, and read the status and the metrics.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct NewToken {
    /// Up to 32 small letters, digits, `-` and `_`, beginning with a letter.
    name: String,
    /// Whether it may read the job's results.
    #[serde(default)]
    read: bool,
    /// The inputs to which it may send.
    #[serde(default)]
    send: BTreeSet<String>,
    /// Whether it may close epochs.
    #[serde(default)]
    close: bool,
    /// Whether it may do everything.
    #[serde(default)]
    admin: bool,
    /// `tw-named-` and 48 random hex digits. With this the request is safe to repeat. By default the
    /// node makes one.
    secret: Option<String>,
}

/// A token that is now in force. The cluster does not keep its secret.
#[derive(Serialize, ToSchema)]
pub(super) struct AddedToken {
    name: String,
    secret: String,
}

#[derive(Serialize, ToSchema)]
struct Token {
    #[serde(skip)]
    hash: TokenHash,
    name: String,
    read: bool,
    send: BTreeSet<String>,
    close: bool,
    admin: bool,
    /// Null for one that `cluster.toml` lists.
    added_at: Option<String>,
    added_by: Option<String>,
    /// Null while it is in force.
    revoked_at: Option<String>,
    revoked_by: Option<String>,
}

/// Tokens, in the order of their names.
#[derive(Serialize, ToSchema)]
pub(super) struct Tokens {
    tokens: Vec<Token>,
    /// How often a producer has been given an owner.
    claims: u64,
}

/// List the tokens
#[utoipa::path(
    get, path = "/v1/tokens", operation_id = "get_tokens",
    responses(
        (status = 200, body = Tokens),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn list(State(api): State<Arc<Api>>) -> Result<Json<Tokens>, Problem> {
    let keyring = api.keyring()?;
    api.gateway.refresh().await?;
    Ok(Json(Tokens { claims: claims(&api), tokens: known_tokens(&api, keyring) }))
}

/// Add a token
///
/// It works on every node at once.
#[utoipa::path(
    post, path = "/v1/tokens", operation_id = "add_token", request_body = NewToken,
    responses(
        (status = 200, body = AddedToken),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn add(
    State(api): State<Arc<Api>>,
    caller: Option<Extension<Arc<Caller>>>,
    body: Bytes,
) -> Result<Json<AddedToken>, Problem> {
    let authority = api.keyring()?.authority;
    let NewToken { name, read, send, close, admin, secret } = serde_json::from_slice(&body)
        .map_err(|error| {
            Problem::bad_request(format!("this does not describe a token: {error}"))
        })?;
    let secret = secret.unwrap_or_else(|| {
        format!("{NAMED_PREFIX}{}", hex::encode(random_bytes::<SECRET_BYTES>()))
    });
    check_name(&name)?;
    check_secret(&secret)?;
    if let Some(input) = send.iter().find(|&it| !api.job.inputs.contains_key(it)) {
        let known = Vec::from_iter(api.job.inputs.keys().map(String::as_str)).join("`, `");
        return Err(Problem::bad_request(format!(
            "this job has no input `{input}`, only `{known}`"
        )));
    }
    let (rights, (by, added)) = (Rights { read, send, close, admin }, attribution(caller));
    let token = ledger::Token { name: name.clone(), rights, authority, added };
    change(&api, by, AccessStep::Add(hash_of(&secret), token)).await?;
    Ok(Json(AddedToken { name, secret }))
}

/// Revoke a token
///
/// The reply takes 5 s, after which even a node that is cut off refuses the token. Safe to repeat.
#[utoipa::path(
    post, path = "/v1/tokens/{name}/revoke", operation_id = "revoke_token",
    params(("name" = String, Path)),
    responses(
        (status = 200, body = Tokens),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn revoke(
    State(api): State<Arc<Api>>,
    caller: Option<Extension<Arc<Caller>>>,
    Path(name): Path<String>,
) -> Result<Json<Tokens>, Problem> {
    let (keyring, (by, revoked)) = (api.keyring()?, attribution(caller));
    if revoked.by == name {
        return Err(Problem::conflict(
            "a token cannot revoke itself, which could leave no administrator; use another",
        ));
    }
    api.gateway.refresh().await?;
    let so_named = || known_tokens(&api, keyring).into_iter().filter(|it| it.name == name);
    let in_force = so_named().filter(|it| it.revoked_at.is_none());
    let in_force = Vec::from_iter(in_force.map(|it| it.hash));
    if !in_force.is_empty() {
        change(&api, by, AccessStep::Revoke(in_force, revoked)).await?;
    } else if so_named().next().is_none() {
        return Err(Problem::not_found("no token has this name; `token list` shows them all"));
    }
    keyring.outwait_leases().await;
    Ok(Json(Tokens { claims: claims(&api), tokens: so_named().collect() }))
}

/// A producer of one input.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Producer {
    input: String,
    producer: String,
    /// What `GET /v1/tokens` said before the first attempt. Any later hand-over of the producer then calls this off.
    #[serde(skip_serializing_if = "Option::is_none")]
    claims: Option<u64>,
}

/// Hand a producer over to a token
///
/// The token that had it gets `403` for it within 5 s, unless it may use any. Safe to repeat.
#[utoipa::path(
    post, path = "/v1/tokens/{name}/producers", operation_id = "hand_over_producer",
    params(("name" = String, Path)), request_body = Producer,
    responses(
        (status = 200, body = Producer),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn hand_over(
    State(api): State<Arc<Api>>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Producer>, Problem> {
    let keyring = api.keyring()?;
    let asked: Producer = serde_json::from_slice(&body)
        .map_err(|error| Problem::bad_request(format!("this does not name a producer: {error}")))?;
    api.gateway.refresh().await?;
    let (tokens, format) = {
        let view = api.gateway.view.borrow();
        (view.tokens.clone(), view.format)
    };
    if format < ledger::ALL_OWN_SINCE_FORMAT {
        return Err(Problem::conflict(
            "producers can be handed over once the upgrade has finished",
        ));
    }
    if !api.job.inputs.contains_key(&asked.input)
        || keyring.senders(&tokens, &asked.input).all(|it| it != name)
    {
        return Err(Problem::not_found(
            "no token in force has this name and may send to that input; `token list` shows them all",
        ));
    }
    let claims = asked.claims.unwrap_or_else(|| claims(&api));
    keyring.hand_over(&name, &asked.input, &asked.producer, claims).await?;
    Ok(Json(asked))
}

fn claims(api: &Api) -> u64 {
    api.gateway.view.borrow().tokens.owners().map_or(0, ledger::Owners::claims)
}

async fn change(api: &Api, by: TokenHash, step: AccessStep) -> Result<(), Problem> {
    if lacks_access(&api.gateway).await {
        return Err(Problem::conflict(
            "tokens can be changed once the upgrade has passed its trial",
        ));
    }
    let take = move |ledger: &mut Ledger, now| ledger.take_access_step_as(by, step, now);
    api.gateway.request(move |node, now| node.ask_ledger(take, now)).await.map(drop)
}

fn known_tokens(api: &Api, keyring: &Keyring) -> Vec<Token> {
    let tokens = api.gateway.view.borrow().tokens.clone();
    let configured = keyring.configured.iter().map(|it| (it.hash, &it.name, &it.rights, None));
    let named =
        keyring.named(&tokens).map(|(&hash, it)| (hash, &it.name, &it.rights, Some(&it.added)));
    let parts = |it: Option<&Attribution>| it.map(|it| (it.at.to_string(), it.by.clone())).unzip();
    let mut all = Vec::from_iter(configured.chain(named).map(|(hash, name, rights, added)| {
        let (name, Rights { read, send, close, admin }) = (name.clone(), rights.clone());
        let (added_at, added_by) = parts(added);
        let (revoked_at, revoked_by) = parts(tokens.revocation(&hash));
        Token { hash, name, read, send, close, admin, added_at, added_by, revoked_at, revoked_by }
    }));
    all.sort_by(|a, b| (&a.name, &a.added_at).cmp(&(&b.name, &b.added_at)));
    all
}

/// Every request has a caller on a cluster that has a keyring.
fn attribution(caller: Option<Extension<Arc<Caller>>>) -> (TokenHash, Attribution) {
    let (hash, by) =
        caller.map(|it| (it.identity.hash, it.identity.name.clone())).unwrap_or_default();
    (hash, Attribution { by, at: SystemTime::now().into() })
}

/// Such a name is plain text in a log, a terminal, a URL and a spreadsheet.
fn check_name(name: &str) -> Result<(), Problem> {
    let is_plain = name.starts_with(|it: char| it.is_ascii_lowercase())
        && name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
    if !is_plain || name.len() > LONGEST_NAME {
        Err(Problem::bad_request(format!(
            "a token's name has up to {LONGEST_NAME} of a-z, 0-9, `-` and `_`, and begins with a letter"
        )))
    } else if matches!(name, "read" | "write" | "admin") {
        Err(Problem::bad_request(format!("`{name}` is the name of {name}.token; choose another")))
    } else {
        Ok(())
    }
}

fn check_secret(secret: &str) -> Result<(), Problem> {
    let bytes = secret.strip_prefix(NAMED_PREFIX).and_then(|it| hex::decode(it).ok());
    bytes.filter(|it| it.len() == SECRET_BYTES).map(drop).ok_or_else(|| {
        let digits = 2 * SECRET_BYTES;
        Problem::bad_request(format!("a secret is `{NAMED_PREFIX}` and {digits} random hex digits"))
    })
}
