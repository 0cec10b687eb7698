//! TLS 1.3: mutual between nodes, and one-sided towards clients.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tidewater_ledger::NodeId;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

/// A connection, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for S {}

/// The name in a node's certificate. It holds no address, so a node can move and keep it.
pub(super) fn node_name(node: NodeId) -> String {
    format!("node-{}.tidewater.internal", node.0)
}

fn server_name(node: NodeId) -> ServerName<'static> {
    node_name(node).try_into().expect("a node's name is a valid DNS name")
}

/// One node's credentials.
#[derive(Clone)]
pub(crate) struct Tls {
    /// A hash of the authority's certificate.
    pub(crate) authority: u64,
    to_peers: TlsConnector,
    from_peers: TlsAcceptor,
    from_clients: TlsAcceptor,
}

impl Tls {
    /// Reads `ca.pem` and the node's own certificate and key from `dir`.
    pub(crate) fn load(dir: &Path, node: NodeId) -> Result<Tls> {
        let mut roots = RootCertStore::empty();
        let root: CertificateDer = read(&dir.join("ca.pem"))?;
        let authority = xxhash_rust::xxh3::xxh3_64(&root);
        roots.add(root).context("ca.pem is not a certificate")?;
        let roots = Arc::new(roots);
        let chain: Vec<CertificateDer> = vec![read(&dir.join(format!("node-{}.pem", node.0)))?];
        let key: PrivateKeyDer = read(&dir.join(format!("node-{}.key", node.0)))?;

        #[allow(deprecated, reason = "it lacks post-quantum ciphers, but builds in seconds")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let versions = [&rustls::version::TLS13];
        let server = || {
            ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&versions)
        };
        let peers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let from_peers = server()?
            .with_client_cert_verifier(peers.build()?)
            .with_single_cert(chain.clone(), key.clone_key())
            .with_context(|| format!("node-{0}.key does not fit node-{0}.pem", node.0))?;
        let from_clients =
            server()?.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
        let to_peers = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Tls {
            authority,
            to_peers: Arc::new(to_peers).into(),
            from_peers: Arc::new(from_peers).into(),
            from_clients: Arc::new(from_clients).into(),
        })
    }

    /// Succeeds only if the other end holds `peer`'s key.
    pub(crate) async fn connect(
        &self,
        peer: NodeId,
        socket: TcpStream,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        self.to_peers.connect(server_name(peer), socket).await
    }

    /// Succeeds only if the other end holds some node's key. See [`Tls::is_from`] for which.
    pub(crate) async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<server::TlsStream<TcpStream>> {
        self.from_peers.accept(socket).await
    }

    /// Whether an accepted connection was made with `peer`'s key.
    pub(crate) fn is_from(stream: &server::TlsStream<TcpStream>, peer: NodeId) -> bool {
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let parsed = certificate.and_then(|der| ParsedCertificate::try_from(der).ok());
        parsed.is_some_and(|it| rustls::client::verify_server_name(&it, &server_name(peer)).is_ok())
    }

    pub(crate) async fn accept_client(&self, socket: impl Stream) -> io::Result<impl Stream> {
        self.from_clients.accept(socket).await
    }
}

fn read<T: PemObject>(path: &Path) -> Result<T> {
    // The parser's own error could quote a line of the key.
    let text = std::fs::read(path).with_context(|| {
        format!("cannot read {}; copy it from the folder that `init` made", path.display())
    })?;
    T::from_pem_slice(&text).ok().with_context(|| format!("{} is not valid PEM", path.display()))
}
