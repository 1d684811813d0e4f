//! Mutual authentication by raw Ed25519 keys (RFC 7250). There are no certificates: the roster says who a key is.

use super::site;
use super::versions::{self, Greeter};
use anyhow::{Context, Result};
use driftline_protocol::identity::{Key, Secret};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring as provider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use std::sync::Arc;

/// The DER that precedes the 32 bytes of an Ed25519 key (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// This peer's side of TLS, for QUIC and for tunnels.
#[derive(Clone)]
pub struct Tls {
    provider: Arc<CryptoProvider>,
    own: Arc<CertifiedKey>,
    pub(super) greeter: Arc<Greeter>,
    pub(super) wire_format: u8,
}

impl Tls {
    pub fn new(secret: &Secret, wire_format: u8) -> Result<Tls> {
        let private = PrivatePkcs8KeyDer::from([PRIVATE_PREFIX, &secret.0].concat());
        let signer = provider::sign::any_eddsa_type(&private).context("cannot use this peer's key")?;
        let own = Arc::new(CertifiedKey::new(vec![[PUBLIC_PREFIX, &secret.key().0].concat().into()], signer));
        #[allow(deprecated, reason = "a post-quantum key exchange would add 2 kB to every dial")]
        let provider = Arc::new(provider::default_provider());
        Ok(Tls { provider, greeter: Arc::new(Greeter::new(own.clone())), own, wire_format })
    }

    /// Lets in the holder of any key.
    pub fn server(&self, own: &Key, site: &str) -> Result<Arc<QuicServerConfig>> {
        let mut config = self.tunnel_server()?;
        config.alpn_protocols = versions::accepted(self.wire_format);
        config.alpn_protocols.insert(0, site::protocol(site, own, self.wire_format));
        Ok(Arc::new(config.try_into()?))
    }

    /// Talks only to the holder of `key`.
    pub fn client(&self, key: Key, site: &str) -> Result<Arc<QuicClientConfig>> {
        let mut config = self.tunnel_client(key)?;
        config.alpn_protocols = versions::offered(self.wire_format);
        config.alpn_protocols.insert(0, site::protocol(site, &key, self.wire_format));
        config.enable_sni = false;
        Ok(Arc::new(config.try_into()?))
    }

    /// Talks only to the holder of `key`, and names the host, since some firewalls go by that.
    pub fn tunnel_client(&self, key: Key) -> Result<rustls::ClientConfig> {
        let mut config = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.verifier(Some(key)))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.own.clone())));
        config.resumption = Resumption::disabled();
        Ok(config)
    }

    /// Lets in the holder of any key. It names no wire format, since the handshake inside the tunnel says whether the two can talk.
    pub fn tunnel_server(&self) -> Result<rustls::ServerConfig> {
        let mut config = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(self.verifier(None))
            .with_cert_resolver(self.greeter.clone());
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    fn verifier(&self, expected: Option<Key>) -> Arc<Verifier> {
        Arc::new(Verifier { provider: self.provider.clone(), expected })
    }
}

/// The key that the other end proved to hold, once the handshake is done.
pub fn proven_key(connection: &quinn_proto::Connection) -> Option<Key> {
    let chain = connection.crypto_session().peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    parse(chain.first()?)
}

fn parse(presented: &[u8]) -> Option<Key> {
    presented.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(Key).filter(|key| !key.is_weak())
}

#[derive(Debug)]
struct Verifier {
    provider: Arc<CryptoProvider>,
    expected: Option<Key>,
}

impl Verifier {
    fn check(&self, presented: &[u8]) -> Result<(), Error> {
        match parse(presented) {
            Some(key) if self.expected.is_none_or(|expected| expected == key) => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

/// What rustls asks of both kinds of verifier, in the same words.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(&key[..]);
            verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.provider.signature_verification_algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_small_order_passes_no_handshake() {
        let (tls, sound, weak) = (Tls::new(&Secret([1; 32]), 0).unwrap(), Secret([2; 32]).key(), Key([0; 32]));
        for (key, passes) in [(sound, true), (weak, false)] {
            for expected in [None, Some(key)] {
                assert_eq!(tls.verifier(expected).check(&[PUBLIC_PREFIX, &key.0].concat()).is_ok(), passes);
            }
        }
    }
}
