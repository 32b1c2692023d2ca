//! What tells clients to trust less than all that the authority has signed, or could sign.
//!
//! Skein's own clients find the revocations in their credentials, and other clients in `crl.pem`. Browsers trust an authority for
//! every site, so they get a certificate of it that covers only the cluster's hosts.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::Path;
use std::time::SystemTime;

use rcgen::{
    CertificateRevocationListParams, CidrSubnet, ExtendedKeyUsagePurpose, GeneralSubtree, Issuer,
    KeyIdMethod, KeyPair, NameConstraints, RevokedCertParams, SerialNumber,
};
use x509_parser::pem::Pem;

use super::{Authority, KEY, NEXT_KEY, end_if_issued_at, end_of, name_of, own_params, read_key};
use crate::credentials::CredentialsFile;
use crate::revoked::Revoked;
use crate::{Error, PeerIdentity, expiry, files, identity};

/// The servers that have left the cluster. Nodes know that by themselves, so these are not in `revoked.txt`.
const RETIRED: &str = "retired.txt";
/// The certificates that have been issued anew or whose servers have left, since a CRL needs their serial numbers.
const FORMER: &str = "former-certificates.pem";
const CRL: &str = "crl.pem";
const BROWSER_CA: &str = "browser-ca.pem";

impl Authority {
    /// Notes that the servers that are `gone` have left the config, and that those `present` have not. [`publish`](Self::publish) tells clients.
    pub fn retire(
        &self,
        gone: &[(&str, PeerIdentity)],
        present: &[(&str, PeerIdentity)],
    ) -> Result<(), Error> {
        let (_lock, path) = (files::lock(&self.keys_dir())?, self.dir.join(RETIRED));
        let mut retired = Revoked::load(&path)?;
        for &(id, identity) in gone {
            self.keep_certificate(&self.node_path(id))?;
            // Until its successor has taken over, a server may come back, even with a shard's last copy.
            if !present.iter().any(|(_, it)| (it.shard, it.replica) == (identity.shard, identity.replica)) {
                retired.add_all(identity);
            }
        }
        present.iter().for_each(|&(_, identity)| retired.remove(identity));
        retired.save(&path)
    }

    /// Notes that these successors have taken their places.
    pub fn retire_predecessors(&self, successors: &[PeerIdentity]) -> Result<(), Error> {
        let (_lock, path) = (files::lock(&self.keys_dir())?, self.dir.join(RETIRED));
        let mut retired = Revoked::load(&path)?;
        successors.iter().for_each(|&successor| retired.add_predecessors(successor));
        retired.save(&path)
    }

    pub(super) fn keep_certificate(&self, path: &Path) -> Result<(), Error> {
        let (pem, former) = (files::read_if_any(path)?, self.dir.join(FORMER));
        let Some(certificate) = pem.find("-----BEGIN CERTIFICATE").map(|at| &pem[at..]) else {
            return Ok(());
        };
        files::write(&former, &(files::read_if_any(&former)?.replace(certificate, "") + certificate))
    }

    /// Brings the credentials in its folder, `crl.pem` and `browser-ca.pem` up to date. The last two need the authority's key.
    pub fn publish(&self, hosts: &BTreeSet<&str>) -> Result<(), Error> {
        let _lock = files::lock(&self.keys_dir())?;
        let revoked = self.revoked_for_clients()?;
        let ca = revoked.after(&files::read(&self.ca_path())?);
        // A file that cannot be loaded lets nobody trust anything, and must not hold up a replacement.
        for (old, path) in
            self.credentials_paths().filter_map(|path| Some((CredentialsFile::load(&path).ok()?, path)))
        {
            if old.ca != ca {
                CredentialsFile { ca: ca.clone(), ..old }.save(&path)?;
            }
        }
        let (former, mut lists, mut for_browsers) =
            (files::read_if_any(&self.dir.join(FORMER))?, String::new(), String::new());
        for path in [KEY, NEXT_KEY].map(|name| self.dir.join(name)).iter().filter(|path| path.exists()) {
            let key = read_key(path)?;
            lists += &revocation_list(&key, &former, &revoked)?;
            for_browsers += &limited_to(hosts, &key)?;
        }
        let files =
            [(CRL, lists), (BROWSER_CA, for_browsers)].into_iter().filter(|(_, text)| !text.is_empty());
        { files }.try_for_each(|(name, text)| self.renew_blocks(name, text))
    }

    /// Writes a file that has a PEM block for each authority. One that is still in `ca.pem`, and whose key is gone, keeps its old block.
    fn renew_blocks(&self, name: &str, mut text: String) -> Result<(), Error> {
        let (path, ca) = (self.dir.join(name), files::read(&self.ca_path())?);
        let old = files::read_if_any(&path)?;
        for issuer in expiry::read_each(&ca, |it| it.subject().as_raw().to_vec()) {
            let names_it = |pem: &String| {
                Pem::iter_from_buffer(pem.as_bytes())
                    .flatten()
                    .any(|block| block.contents.windows(issuer.len()).any(|bytes| bytes == issuer))
            };
            if !names_it(&text) {
                text.extend(
                    old.split("-----BEGIN").skip(1).map(|rest| format!("-----BEGIN{rest}")).find(names_it),
                );
            }
        }
        files::write(&path, &text)
    }

    /// Revokes the certificates of the spares on `host` from before the one that is in the folder.
    pub fn retire_earlier_spares(&self, host: &str) -> Result<(), Error> {
        self.retire_spares(host, end_of(&self.spare_path(host))?)
    }

    /// Revokes the keys with which server `id` may have waited as a spare on `host`, until it was `made`, and their renewals.
    /// One that is later than the server's own certificate stays, since it is for a host that has been installed anew.
    pub fn retire_spare_of(&self, id: &str, host: &str, made: SystemTime) -> Result<(), Error> {
        self.retire_spares(host, end_of(&self.node_path(id)).unwrap_or(0).max(end_if_issued_at(made)) + 1)
    }

    fn retire_spares(&self, host: &str, end_s: i64) -> Result<(), Error> {
        let (_lock, path) = (files::lock(&self.keys_dir())?, self.dir.join(RETIRED));
        self.keep_certificate(&self.spare_path(host))?;
        let mut retired = Revoked::load(&path)?;
        retired.add_spares(host, end_s);
        retired.save(&path)
    }

    pub(super) fn revoked_for_clients(&self) -> Result<Revoked, Error> {
        Ok(Revoked::load(&self.revoked_path())?.union(Revoked::load(&self.dir.join(RETIRED))?))
    }
}

/// Lists those of the `certificates` that `key` has signed, and that are revoked.
fn revocation_list(key: &KeyPair, certificates: &str, revoked: &Revoked) -> Result<String, Error> {
    let own = own_params(key)?;
    let entries = expiry::read_each(certificates, |it| {
        (it.issuer().to_string().ends_with(&name_of(key)) && revoked.covers(it)).then(|| RevokedCertParams {
            serial_number: SerialNumber::from_slice(it.raw_serial()),
            revocation_time: own.not_before,
            reason_code: None,
            invalidity_date: None,
        })
    });
    let list = CertificateRevocationListParams {
        this_update: own.not_before,
        next_update: own.not_after,
        crl_number: own.not_after.unix_timestamp().unsigned_abs().into(),
        issuing_distribution_point: None,
        revoked_certs: entries.flatten().collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    Ok(list.signed_by(&Issuer::new(own, key))?.pem()?)
}

/// A certificate of the authority that vouches only for servers on these hosts.
fn limited_to(hosts: &BTreeSet<&str>, key: &KeyPair) -> Result<String, Error> {
    let subnet = |ip: IpAddr, bits| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, bits));
    let subtree = |host: &&str| match host.parse::<IpAddr>() {
        Ok(ip) => subnet(ip, if ip.is_ipv4() { 32 } else { 128 }),
        Err(_) => GeneralSubtree::DnsName((*host).to_owned()),
    };
    // A kind of name is unlimited unless one of that kind is listed.
    let no_host = [subnet(Ipv4Addr::UNSPECIFIED.into(), 32), subnet(Ipv6Addr::UNSPECIFIED.into(), 128)];
    let permitted_subtrees = hosts.iter().chain([&identity::DOMAIN]).map(subtree).chain(no_host).collect();
    let mut params = own_params(key)?;
    params.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    // It must differ from that in `ca.pem`, which counts seconds.
    params.serial_number =
        Some(SerialNumber::from_slice(&params.not_after.unix_timestamp_nanos().to_be_bytes()));
    Ok(params.self_signed(key)?.pem())
}
