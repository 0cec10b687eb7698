//! Who may talk to a cluster: nodes prove themselves with certificates, clients with tokens.
//!
//! Beside `cluster.toml`, a secured cluster's folder holds:
//!
//! ```text
//! ca.pem                      for every node and client
//! node-I.pem, node-I.key      for node I alone
//! read.token, write.token     for clients; nodes know only their hashes
//! admin.token, ca.key         for the operator
//! ```

mod authority;
mod tls;

use std::path::Path;

use anyhow::Result;

pub use self::authority::certify;
pub(crate) use self::tls::{Stream, Tls};
use crate::config::{Config, Role, TokenHashes};
use crate::durable::write_private;

/// Makes a certificate authority, a certificate for each node and a token for each role, in the
/// configuration's folder, and makes the configuration require them.
pub fn secure(config: &mut Config) -> Result<()> {
    authority::issue(config)?;
    config.tokens = Some(TokenHashes::of(|role| issue_token(&config.dir, role))?);
    Ok(())
}

fn issue_token(dir: &Path, role: Role) -> Result<String> {
    let token = format!("tw-{}-{}", role.name(), hex::encode(random_bytes::<24>()));
    write_private(&dir.join(format!("{}.token", role.name())), &format!("{token}\n"))?;
    Ok(token)
}

/// Bytes from the operating system's generator, fit for secrets.
pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a source of randomness");
    bytes
}
