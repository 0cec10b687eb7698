//! The cluster's own certificate authority.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tidewater_ledger::NodeId;

use super::tls::node_name;
use crate::config::Config;
use crate::durable;

const DAY: Duration = Duration::from_secs(24 * 3600);

/// Writes the authority's certificate and key, and one of each for every node that has not been
/// removed.
pub(super) fn issue(config: &Config) -> Result<()> {
    let key = KeyPair::generate()?;
    write(config, "ca", authority_template(config)?.self_signed(&key)?.pem(), &key)?;
    (0..config.nodes.len())
        .filter(|&id| !config.nodes[id].removed)
        .try_for_each(|id| certify(config, id)?.save(config))
}

/// A node's certificate and key, which are only in memory so far.
#[must_use]
pub struct NodeKey {
    id: usize,
    certificate: String,
    key: KeyPair,
}

impl NodeKey {
    /// Writes both, in place of any that the node had. Its id must be the cluster's by now, since
    /// nodes believe a key whose id they have yet to see added.
    pub fn save(self, config: &Config) -> Result<()> {
        let name = format!("node-{}", self.id);
        fs::remove_file(config.dir.join(format!("{name}.key"))).ok();
        write(config, &name, self.certificate, &self.key)
    }
}

/// Makes a certificate and key for a node of the configuration.
pub fn certify(config: &Config, id: usize) -> Result<NodeKey> {
    let path = config.dir.join("ca.key");
    let pem = fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}, which signs certificates", path.display()))?;
    let key = KeyPair::from_pem(&pem).ok().context("ca.key is not a key")?;
    let authority = Issuer::new(authority_template(config)?, key);

    let name = node_name(NodeId(id as u32));
    let names = vec![name.clone(), config.nodes[id].http.host.clone(), "localhost".into()];
    let mut params = template(&name, names)?;
    params.is_ca = IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;
    Ok(NodeKey { id, certificate: params.signed_by(&key, &authority)?.pem(), key })
}

fn write(config: &Config, name: &str, certificate: String, key: &KeyPair) -> Result<()> {
    durable::write_private(&config.dir.join(format!("{name}.key")), &key.serialize_pem())?;
    durable::write(&config.dir.join(format!("{name}.pem")), &certificate)
}

fn authority_template(config: &Config) -> Result<CertificateParams> {
    let mut params = template(&format!("Tidewater cluster {}", config.name), Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

/// Valid for ten years, and from a year ago, so that a wrong clock does not cut a node off.
fn template(subject: &str, names: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names).context("a host name is not valid")?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = (SystemTime::now() - 365 * DAY).into();
    params.not_after = (SystemTime::now() + 3650 * DAY).into();
    Ok(params)
}
