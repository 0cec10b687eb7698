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
//!
//! More tokens can be added while it runs: see `keyring`.

mod audit;
mod authority;
mod keyring;
mod tls;

use std::path::Path;

use anyhow::Result;
use sha2::{Digest, Sha256};

pub(crate) use self::audit::{AuditLog, fit_for_log, lacks_access};
pub use self::authority::{NodeKey, certify};
pub(crate) use self::keyring::{Identity, Keyring, NAMED_PREFIX, hash_of};
pub(crate) use self::tls::{Stream, Tls};
use crate::config::{Config, Role, TokenHashes};
use crate::durable::write_private;

/// How much of a token's secret is random.
pub(crate) const SECRET_BYTES: usize = 24;

/// Makes a certificate authority, a certificate for each node and a token for each role, in the
/// configuration's folder, and makes the configuration require them.
pub fn secure(config: &mut Config) -> Result<()> {
    authority::issue(config)?;
    config.tokens = Some(TokenHashes::of(|role| issue_token(&config.dir, role))?);
    Ok(())
}

fn issue_token(dir: &Path, role: Role) -> Result<String> {
    let token = format!("tw-{}-{}", role.name(), hex::encode(random_bytes::<SECRET_BYTES>()));
    write_private(&dir.join(format!("{}.token", role.name())), &format!("{token}\n"))?;
    Ok(token)
}

/// What node 0 must be shown before it forms a cluster with this name and these tokens in its empty
/// `folder`. A folder is empty only once, so a ticket that is kept or copied forms no second cluster.
///
/// It is no secret: it stops mistakes, and the admin token stops strangers.
pub fn forming_ticket(config: &Config, folder: &str) -> String {
    let subject = serde_json::json!([config.name, config.tokens, folder]);
    hex::encode(&Sha256::digest(subject.to_string())[..12])
}

/// Bytes from the operating system's generator, fit for secrets.
pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a source of randomness");
    bytes
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;
    use tidewater_ledger::NodeId;

    use super::*;

    const MANIFEST: &str = include_str!("../../../deploy/kubernetes.yaml");

    #[test]
    fn each_pod_is_given_what_its_node_needs_and_no_other_key() {
        let (secret, volume) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        secure(&mut Config::for_tests(6, secret.path())).unwrap();
        fs::write(secret.path().join("cluster.toml"), "").unwrap();
        let mounts = Vec::from_iter(MANIFEST.lines().filter(|it| it.contains("{name: config,")));
        assert!(matches!(mounts[..], [mount] if mount.contains("subPathExpr: $(ID)")));
        for item in MANIFEST.lines().filter_map(|line| line.trim().strip_prefix("- {key: ")) {
            let (key, path) = item.trim_end_matches('}').split_once(", path: ").unwrap();
            let path = volume.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::copy(secret.path().join(key), path).unwrap();
        }
        for id in 0..6 {
            let folder = volume.path().join(id.to_string());
            assert!(Tls::load(&folder, NodeId(id)).is_ok() && folder.join("cluster.toml").exists());
            assert_eq!(fs::read_dir(folder).unwrap().count(), 4);
        }
    }
}
