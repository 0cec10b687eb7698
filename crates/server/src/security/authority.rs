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
use super::write_private;
use crate::Config;

const DAY: Duration = Duration::from_secs(24 * 3600);

/// Writes the authority's certificate and key, and one of each for every node.
pub(super) fn issue(config: &Config) -> Result<()> {
    let write = |name: &str, certificate: String, key: &KeyPair| {
        write_private(&config.dir.join(format!("{name}.key")), &key.serialize_pem())?;
        let path = config.dir.join(format!("{name}.pem"));
        fs::write(&path, certificate).with_context(|| format!("cannot write {}", path.display()))
    };

    let mut params = template(&format!("Tidewater cluster {}", config.name), Vec::new())?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = KeyPair::generate()?;
    write("ca", params.self_signed(&key)?.pem(), &key)?;
    let authority = Issuer::new(params, key);

    for (id, node) in (0..).zip(&config.nodes) {
        let name = node_name(NodeId(id));
        let names = vec![name.clone(), node.http.host.clone(), "localhost".into()];
        let mut params = template(&name, names)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        write(&format!("node-{id}"), params.signed_by(&key, &authority)?.pem(), &key)?;
    }
    Ok(())
}

/// Valid for ten years, and from a year ago, so that a wrong clock does not cut a node off.
fn template(subject: &str, names: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names).context("a host name is not valid")?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = (SystemTime::now() - 365 * DAY).into();
    params.not_after = (SystemTime::now() + 3650 * DAY).into();
    Ok(params)
}
