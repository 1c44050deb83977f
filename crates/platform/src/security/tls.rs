//! The TLS configurations of a node, which can be reloaded while it runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore};
use rustls::{ServerConfig, ServerConnection};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;

use super::CredentialError;
use super::peer_verifier::PeerVerifier;
use super::validity::{Expiry, verify_chain};
use crate::Interface;

/// The DNS name that every node's certificate must have. Peers verify it instead of an address,
/// so a node can change its address without a new certificate.
pub const PEER_SERVER_NAME: &str = "node.epochkv";

/// The application protocol that a node offers to a peer with which it shares a range. The peer selects none, and only
/// reads it to order its handshakes.
pub const RANGE_PEER_PROTOCOL: &[u8] = b"epochkv-range-peer";

/// The PEM files of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate authorities of the cluster's nodes.
    pub ca_file: PathBuf,
    /// This node's certificate chain.
    pub certificate_file: PathBuf,
    /// This node's private key.
    pub key_file: PathBuf,
}

struct Configs {
    grpc: Arc<ServerConfig>,
    other_clients: Arc<ServerConfig>,
    incoming_peers: Arc<ServerConfig>,
    outgoing_peers: Arc<ClientConfig>,
    expiry: Expiry,
}

/// TLS for clients and mutual TLS for peers.
#[derive(Clone)]
pub struct Tls {
    files: TlsFiles,
    configs: Arc<RwLock<Configs>>,
}

impl Tls {
    /// Reads and checks `files`.
    pub fn load(files: &TlsFiles) -> Result<Self, CredentialError> {
        Ok(Self { files: files.clone(), configs: Arc::new(RwLock::new(load_configs(files)?)) })
    }

    /// Reads the files again, for new connections. An error changes nothing.
    pub fn reload(&self) -> Result<(), CredentialError> {
        let configs = load_configs(&self.files)?;
        *self.configs.write() = configs;
        Ok(())
    }

    /// Returns the authority that signs the certificates of the other nodes.
    pub fn get_ca_file(&self) -> &Path {
        &self.files.ca_file
    }

    /// Returns when the certificates in effect expire.
    pub fn get_expiry(&self) -> Expiry {
        self.configs.read().expiry
    }

    /// Returns the acceptor for the clients of `interface`, with the current certificates.
    pub fn get_acceptor(&self, interface: Interface) -> TlsAcceptor {
        let configs = self.configs.read();
        match interface {
            Interface::Grpc => configs.grpc.clone().into(),
            Interface::Resp | Interface::Http => configs.other_clients.clone().into(),
        }
    }

    /// Starts the session of a connection that a peer opened.
    pub fn accept_peer(&self) -> Result<Connection, rustls::Error> {
        ServerConnection::new(self.configs.read().incoming_peers.clone()).map(Into::into)
    }

    /// Starts the session of a connection to a peer.
    pub fn connect_peer(&self, is_range_peer: bool) -> Result<Connection, rustls::Error> {
        let config = self.configs.read().outgoing_peers.clone();
        let protocols = is_range_peer.then(|| RANGE_PEER_PROTOCOL.to_vec()).into_iter().collect();
        ClientConnection::new_with_alpn(config, get_peer_server_name(), protocols).map(Into::into)
    }
}

pub(super) fn get_peer_server_name() -> ServerName<'static> {
    ServerName::try_from(PEER_SERVER_NAME).expect("PEER_SERVER_NAME is a valid DNS name")
}

fn load_configs(files: &TlsFiles) -> Result<Configs, CredentialError> {
    let mut roots = RootCertStore::empty();
    let authorities = read_certificates("tls.ca_file", &files.ca_file)?;
    for certificate in authorities.iter().cloned() {
        roots
            .add(certificate)
            .map_err(|error| CredentialError::from_field("tls.ca_file", &files.ca_file, error))?;
    }
    let chain = read_certificates("tls.certificate_file", &files.certificate_file)?;
    let key = PrivateKeyDer::from_pem_file(&files.key_file).map_err(|error| {
        let reason = describe_pem_error(error, "private key");
        CredentialError::from_field("tls.key_file", &files.key_file, reason)
    })?;
    build_configs(Arc::new(roots), &authorities, chain, key).map_err(|error| {
        CredentialError::from_field("tls.certificate_file", &files.certificate_file, error)
    })
}

fn build_configs(
    roots: Arc<RootCertStore>,
    authorities: &[CertificateDer<'static>],
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Configs, Box<dyn std::error::Error>> {
    // rustls deprecates the ring provider only because it has no post-quantum key exchange.
    #[allow(deprecated)]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let expiry = verify_chain(&chain, authorities, &provider)?;
    let other_clients = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.clone(), key.clone_key())?;
    let mut grpc = other_clients.clone();
    grpc.alpn_protocols = vec![b"h2".to_vec()];

    // `ring` has no assembly for P-384, which the provider prefers.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let provider = Arc::new(CryptoProvider { kx_groups, ..Arc::unwrap_or_clone(provider) });
    let chain_verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
    let mut incoming_peers = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(PeerVerifier { chain_verifier }))
        .with_single_cert(chain.clone(), key.clone_key())?;
    incoming_peers.send_tls13_tickets = 0;
    let outgoing_peers = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;
    Ok(Configs {
        grpc: Arc::new(grpc),
        other_clients: Arc::new(other_clients),
        incoming_peers: Arc::new(incoming_peers),
        outgoing_peers: Arc::new(outgoing_peers),
        expiry,
    })
}

fn read_certificates(
    field: &'static str,
    path: &Path,
) -> Result<Vec<CertificateDer<'static>>, CredentialError> {
    let certificates: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|error| {
            CredentialError::from_field(field, path, describe_pem_error(error, "certificate"))
        })?;
    if certificates.is_empty() {
        return Err(CredentialError::from_field(field, path, "the file has no PEM certificate"));
    }
    Ok(certificates)
}

/// The text of a syntax error quotes the file, which can hold a private key beside the `expected_content`.
fn describe_pem_error(error: pem::Error, expected_content: &str) -> String {
    match error {
        pem::Error::Io(error) => error.to_string(),
        _ => format!("the file has no valid PEM {expected_content}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::security::CertificateAuthority;

    /// Returns the result of a node's side of a handshake with a client certificate of its authority for `name`.
    fn accept_certificate(name: &str) -> Result<(), rustls::Error> {
        let directory = tempfile::tempdir().unwrap();
        let authority = CertificateAuthority::open_or_create(directory.path()).unwrap();
        let files = authority.issue_certificate("node-1", &[]).unwrap();
        let (certificate, key) = authority.sign_certificate(name, vec![name.into()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(read_certificates("ca_file", &files.ca_file).unwrap());
        let tls = Tls::load(&files).unwrap();
        let provider = tls.configs.read().outgoing_peers.crypto_provider().clone();
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(
                vec![CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()],
                PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap(),
            )?;
        let mut client = ClientConnection::new(config.into(), get_peer_server_name())?.into();
        let mut server = tls.accept_peer()?;
        let transfer_records = |sender: &mut Connection, receiver: &mut Connection| {
            let mut bytes = Vec::new();
            sender.write_tls(&mut bytes).unwrap();
            receiver.read_tls(&mut bytes.as_slice()).unwrap();
            receiver.process_new_packets().map(drop)
        };
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client).unwrap();
        transfer_records(&mut client, &mut server)?;
        assert!(!server.is_handshaking());
        Ok(())
    }

    #[test]
    fn error_about_a_malformed_file_does_not_quote_it() {
        let directory = tempfile::tempdir().unwrap();
        let authority = CertificateAuthority::open_or_create(directory.path()).unwrap();
        let files = authority.issue_certificate("node-1", &[]).unwrap();
        let combined = [&files.certificate_file, &files.key_file]
            .map(|path| std::fs::read_to_string(path).unwrap())
            .concat();
        // The files are read in the opposite order.
        for path in [&files.key_file, &files.certificate_file, &files.ca_file] {
            for separator in [" ", "\\n", ""] {
                std::fs::write(path, combined.replace('\n', separator)).unwrap();
                let error = Tls::load(&files).err().unwrap().to_string();
                let (_, reason) = error.split_once(path.to_str().unwrap()).unwrap();
                assert!(reason.len() < 100 && reason.contains("PEM"), "{error}");
            }
        }
    }

    #[test]
    fn peer_needs_a_certificate_with_the_name_of_a_node() {
        accept_certificate(PEER_SERVER_NAME).unwrap();
        let error = accept_certificate("billing.example.com").unwrap_err();
        assert!(error.to_string().contains("not valid for name"), "{error}");
    }
}
