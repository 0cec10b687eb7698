//! Named tokens and the audit log. All of it needs an administrator's token.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::batch::Batch;
use crate::call::{Call, Kind};
use crate::error::{Error, parse};
use crate::failover::fetch;
use crate::nodes::Nodes;

/// A cluster's tokens. [`Client::tokens`](crate::Client::tokens) gives this.
pub struct Tokens(pub(crate) Nodes);

/// What a token allows, besides following announcements and reading the status and the metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// Reading the job's results.
    pub read: bool,
    /// Sending batches to these inputs.
    pub send: Vec<String>,
    /// Closing epochs.
    pub close: bool,
    /// Everything.
    pub admin: bool,
}

/// What the cluster knows of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// Those that `init` made are called `read`, `write` and `admin`.
    pub name: String,
    /// What it allows.
    #[serde(flatten)]
    pub rights: Rights,
    /// When it was added, in RFC 3339, unless `cluster.toml` lists it.
    pub added_at: Option<String>,
    /// The name of the token that added it.
    pub added_by: Option<String>,
    /// When it was revoked, if it has been.
    pub revoked_at: Option<String>,
    /// The name of the token that revoked it.
    pub revoked_by: Option<String>,
}

/// The audit log, oldest first.
#[derive(Clone, Debug, Deserialize)]
pub struct Audit {
    /// What administrators have asked of any node.
    pub actions: Vec<AuditEntry>,
    /// The requests that the node which answered has refused for their tokens.
    pub refusals: Vec<AuditEntry>,
    /// How many more it has refused.
    pub unlisted_refusals: u64,
}

/// One request in the audit log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditEntry {
    /// In RFC 3339.
    pub at: String,
    /// The node that was asked.
    pub node: u32,
    /// The caller's IP address.
    pub from: String,
    /// The token's name, unless there was none, or an unknown one.
    pub token: Option<String>,
    /// The method and the path, and for most actions that succeeded, the body.
    pub request: String,
    /// That of the reply, or 499 if the caller hung up first.
    pub status: u16,
}

const ESCAPED: &percent_encoding::AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

impl Tokens {
    /// Adds a token, and returns its secret. The cluster does not keep that.
    pub async fn add(&self, name: &str, rights: &Rights) -> Result<String, Error> {
        let mut random = [0; 24];
        getrandom::fill(&mut random).expect("the system has random numbers");
        let secret = format!("tw-named-{}", random.map(|byte| format!("{byte:02x}")).concat());
        let mut token = json!(rights);
        (token["name"], token["secret"]) = (json!(name), json!(secret));
        let body = Batch::json(token.to_string());
        fetch(&self.0, Call { path: "/v1/tokens".into(), kind: Kind::Post(body) }).await?;
        Ok(secret)
    }

    /// Revokes a token. This takes 5 s, after which even a node that is cut off refuses it.
    pub async fn revoke(&self, name: &str) -> Result<(), Error> {
        let path = format!("/v1/tokens/{}/revoke", utf8_percent_encode(name, ESCAPED));
        let nothing = Batch::json("");
        fetch(&self.0, Call { path, kind: Kind::Post(nothing) }).await.map(drop)
    }

    /// Gives a `producer` of `input` to the token of that `name`, whoever had it.
    pub async fn hand_over(&self, name: &str, input: &str, producer: &str) -> Result<(), Error> {
        let path = format!("/v1/tokens/{}/producers", utf8_percent_encode(name, ESCAPED));
        let mut request = json!({"input": input, "producer": producer});
        // With this count, a late copy of the request cannot undo a later hand-over. Release 0.6 gives none.
        let listed: serde_json::Value = parse(&fetch(&self.0, Call::read("/v1/tokens")).await?)?;
        listed.get("claims").into_iter().for_each(|it| request["claims"] = it.clone());
        let body = Batch::json(request.to_string());
        fetch(&self.0, Call { path, kind: Kind::Post(body) }).await.map(drop)
    }

    /// Every token, in force or revoked, in the order of their names.
    pub async fn list(&self) -> Result<Vec<Token>, Error> {
        #[derive(Deserialize)]
        struct Reply {
            tokens: Vec<Token>,
        }
        Ok(parse::<Reply>(&fetch(&self.0, Call::read("/v1/tokens")).await?)?.tokens)
    }

    /// The administrators' actions, and one node's refusals.
    pub async fn audit(&self) -> Result<Audit, Error> {
        parse(&fetch(&self.0, Call::read("/v1/audit")).await?)
    }
}
