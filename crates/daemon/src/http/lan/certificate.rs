//! The certificate with which the page is served to the site.
//!
//! Phones trust only an authority, which could then vouch for any site at all. So each certificate has an authority of
//! its own, whose key signs it and is dropped. A device that installs that authority trusts this one certificate.

use anyhow::Result;
use driftline_node::{hex, random};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio_rustls::TlsAcceptor;

const DAY: u64 = 86_400;
/// Apple's systems refuse one that lasts more than 825 days. It begins early for devices whose clocks are behind.
const BEFORE: u64 = 20 * DAY;
const AFTER: u64 = 800 * DAY;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Certificate {
    /// The addresses and host names that it is for.
    names: Vec<String>,
    made: u64,
    /// What the clock said when this one made way for its dates alone. That clock may have been wrong.
    #[serde(default)]
    pub put_aside: Option<u64>,
    /// In PEM, as the next two are.
    pub authority: String,
    certificate: String,
    key: String,
}

impl Certificate {
    pub fn new(names: Vec<String>, now: u64) -> Result<Certificate> {
        let begin = |names: Vec<String>, title: &str| -> Result<CertificateParams> {
            let mut params = CertificateParams::new(names)?;
            let date = |seconds| (UNIX_EPOCH + Duration::from_secs(seconds)).into();
            (params.not_before, params.not_after) = (date(now.saturating_sub(BEFORE)), date(now + AFTER));
            params.distinguished_name = DistinguishedName::new();
            params.distinguished_name.push(DnType::CommonName, format!("{title} {}", hex(&random::<4>())));
            Ok(params)
        };
        let mut authority = begin(Vec::new(), "Driftline")?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
        let (mut own, key) = (begin(names.clone(), "Driftline page")?, KeyPair::generate()?);
        own.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        own.use_authority_key_identifier_extension = true;
        let certificate = own.signed_by(&key, &authority)?.pem();
        Ok(Certificate {
            names,
            made: now,
            put_aside: None,
            authority: authority.pem(),
            certificate,
            key: key.serialize_pem(),
        })
    }

    pub fn serves(&self, names: &[String], now: u64) -> bool {
        !self.is_early(now) && now < self.made + AFTER && self.is_for(names)
    }

    pub fn is_for(&self, names: &[String]) -> bool {
        names.iter().all(|it| self.names.contains(it))
    }

    /// Whether it was put aside by a clock that has since been put right.
    pub fn is_due_back(&self, now: u64) -> bool {
        self.put_aside.is_some() && self.made <= now && self.serves(&[], now)
    }

    pub fn is_early(&self, now: u64) -> bool {
        now < self.made.saturating_sub(BEFORE)
    }

    /// Its SHA-256, as a browser shows it.
    pub fn fingerprint(&self) -> Option<String> {
        fingerprint_of(&self.certificate)
    }

    /// That of its authority, as a device shows it on installing that.
    pub fn authority_fingerprint(&self) -> Option<String> {
        fingerprint_of(&self.authority)
    }

    pub fn acceptor(&self) -> Result<TlsAcceptor> {
        let chain = vec![CertificateDer::from_pem_slice(self.certificate.as_bytes())?];
        #[allow(deprecated, reason = "the peer has this one provider, as its links do")]
        let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::from_pem_slice(self.key.as_bytes())?)?;
        Ok(Arc::new(config).into())
    }
}

fn fingerprint_of(pem: &str) -> Option<String> {
    let der = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
    Some(hex(ring::digest::digest(&ring::digest::SHA256, &der).as_ref()))
}
