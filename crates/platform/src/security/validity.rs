//! Checks a node's own certificate as its peers will, and finds when it stops being valid.

use std::error::Error;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use x509_parser::prelude::{FromDer, X509Certificate};

use super::tls::get_peer_server_name;

/// The Unix times, in seconds, at which a node's certificates expire.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    /// The earliest expiry in `certificate_file`.
    pub certificate_s: i64,
    /// The expiry of the authority in `ca_file` that signed the certificate.
    pub authority_s: i64,
}

/// Checks that non-empty `chain` is valid now, for both ends of a peer connection, under one of `authorities`.
pub(super) fn verify_chain(
    chain: &[CertificateDer<'static>],
    authorities: &[CertificateDer<'static>],
    provider: &Arc<CryptoProvider>,
) -> Result<Expiry, Box<dyn Error>> {
    let mut certificate_s = i64::MAX;
    for certificate in chain {
        certificate_s = certificate_s.min(check_dates("the certificate", certificate)?);
    }
    let mut outcome = Err("no authority in tls.ca_file has signed the certificate".into());
    for authority in authorities {
        let result = match verify_under_authority(chain, authority, provider) {
            Err(error) if is_other_issuer(&*error) => continue,
            // rustls ignores the dates of an authority, and other clients do not.
            result => result.and_then(|()| check_dates("its authority in tls.ca_file", authority)),
        };
        if result.as_ref().ok() >= outcome.as_ref().ok() {
            outcome = result;
        }
    }
    Ok(Expiry { certificate_s, authority_s: outcome? })
}

fn verify_under_authority(
    chain: &[CertificateDer<'static>],
    authority: &CertificateDer<'static>,
    provider: &Arc<CryptoProvider>,
) -> Result<(), Box<dyn Error>> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.clone())?;
    let (roots, leaf, intermediates, now) =
        (Arc::new(roots), &chain[0], &chain[1..], UnixTime::now());
    WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
        .build()?
        .verify_server_cert(leaf, intermediates, &get_peer_server_name(), &[], now)?;
    WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
        .build()?
        .verify_client_cert(leaf, intermediates, now)?;
    Ok(())
}

/// An authority with the same name and another key gives a bad signature.
fn is_other_issuer(error: &(dyn Error + 'static)) -> bool {
    use rustls::CertificateError::{BadSignature, UnknownIssuer};
    matches!(
        error.downcast_ref(),
        Some(rustls::Error::InvalidCertificate(BadSignature | UnknownIssuer))
    )
}

/// Returns the expiry of a `certificate` that is valid now.
fn check_dates(description: &str, certificate: &CertificateDer) -> Result<i64, Box<dyn Error>> {
    let (_, parsed) = X509Certificate::from_der(certificate)?;
    let (not_before, not_after) = (parsed.validity().not_before, parsed.validity().not_after);
    let now_s = UnixTime::now().as_secs() as i64;
    if now_s > not_after.timestamp() {
        return Err(format!("{description} expired on {not_after}").into());
    }
    if now_s < not_before.timestamp() {
        return Err(format!("{description} is not valid before {not_before}").into());
    }
    Ok(not_after.timestamp())
}
