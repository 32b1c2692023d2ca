//! Issues a cluster's certificates and manages its users.

mod for_clients;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use skein_data::{Permissions, Rights};

use crate::credentials::CredentialsFile;
use crate::revoked::{Revoked, SPARE};
use crate::users::{PasswordChange, Restrictions, Users};
use crate::{Error, Expiry, PeerIdentity, expiry, files};

const KEY: &str = "authority.key";
const NEXT_KEY: &str = "next-authority.key";
const CREDENTIALS: &str = "credentials";

const DAY: Duration = Duration::from_secs(24 * 3600);
/// A certificate that expires locks out all clients at once, so they are made to outlive its machines.
const VALID_DAYS: u32 = 20 * 365;

/// A cluster's certificate authority and user list, kept in a folder.
#[derive(Clone, Debug)]
pub struct Authority {
    dir: PathBuf,
}

impl Authority {
    /// The authority that is in `dir`, or is to be created there.
    pub fn at(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into() }
    }

    /// Makes its key and certificate. It has no nodes or users yet.
    pub fn create(&self) -> Result<(), Error> {
        let key = new_key()?;
        files::write(&self.ca_path(), &own_params(&key)?.self_signed(&key)?.pem())?;
        Revoked::default().save(&self.revoked_path())?;
        Users::default().save(&self.users_path())?;
        files::write(&self.dir.join(KEY), &key.serialize_pem())
    }

    /// Makes the key that is to follow its own, and has nodes and users trust both. It signs nothing until [`renew`](Self::renew).
    pub fn add_next(&self) -> Result<(), Error> {
        let (_, _lock, next) = (self.key()?, files::lock(&self.keys_dir())?, self.dir.join(NEXT_KEY));
        if !next.exists() {
            files::write(&next, &new_key()?.serialize_pem())?;
        }
        let key = read_key(&next)?;
        let (own, others) = self.certificates_of(&key)?;
        let own = if own.is_empty() { own_params(&key)?.self_signed(&key)?.pem() } else { own };
        self.trust(&(others + &own))
    }

    /// Goes on to the [next key](Self::add_next) if there is one, and extends its certificate. The old certificate and the new
    /// one of a key vouch for the same nodes.
    pub fn renew(&self) -> Result<(), Error> {
        let (_lock, next) = (files::lock(&self.keys_dir())?, self.dir.join(NEXT_KEY));
        let key = if next.exists() { read_key(&next)? } else { self.key()? };
        let (own, others) = self.certificates_of(&key)?;
        if own.is_empty() {
            return Err(Error::OtherAuthority(self.ca_path()));
        }
        if next.exists() {
            let moved = crate::durably::rename(&next, &self.dir.join(KEY));
            moved.map_err(|cause| Error::File { action: "rename", path: next, cause })?;
        }
        self.trust(&(own_params(&key)?.self_signed(&key)?.pem() + &others))
    }

    /// Ends the trust in all other authorities, and in the earlier certificates of these nodes.
    pub fn retire_old(&self, nodes: &[(&str, PeerIdentity)]) -> Result<(), Error> {
        let (key, lock) = (self.key()?, files::lock(&self.keys_dir())?);
        let (own, _) = self.certificates_of(&key)?;
        let name = expiry::read_each(&own, |it| it.subject().to_string()).next();
        let name = name.ok_or_else(|| Error::OtherAuthority(self.ca_path()))?;
        for path in nodes.iter().map(|(id, _)| self.node_path(id)) {
            let issuer = expiry::read_each(&files::read(&path)?, |it| it.issuer().to_string()).next();
            if self.dir.join(NEXT_KEY).exists() || issuer.as_ref() != Some(&name) {
                return Err(Error::NotReissued(path));
            }
        }
        self.trust(&own)?;
        drop(lock);
        self.spares().iter().try_for_each(|host| self.retire_earlier_spares(host))?;
        self.revoke_earlier(nodes)
    }

    /// Revokes each of these nodes' certificates from before the one that is in the folder.
    pub fn revoke_earlier(&self, nodes: &[(&str, PeerIdentity)]) -> Result<(), Error> {
        let _lock = files::lock(&self.keys_dir())?;
        let mut revoked = Revoked::load(&self.revoked_path())?;
        for &(id, identity) in nodes {
            revoked.add(identity, end_of(&self.node_path(id))?);
        }
        revoked.save(&self.revoked_path())
    }

    /// Revokes every certificate of a server that will never be a node.
    pub fn revoke(&self, identity: PeerIdentity) -> Result<(), Error> {
        let _lock = files::lock(&self.keys_dir())?;
        let mut revoked = Revoked::load(&self.revoked_path())?;
        revoked.add_all(identity);
        revoked.save(&self.revoked_path())
    }

    fn revoked_path(&self) -> PathBuf {
        self.keys_dir().join(files::REVOKED)
    }

    fn credentials_paths(&self) -> impl Iterator<Item = PathBuf> {
        let paths = std::fs::read_dir(self.dir.join(CREDENTIALS)).into_iter().flatten().flatten();
        paths.map(|entry| entry.path()).filter(|path| path.extension() == Some("toml".as_ref()))
    }

    /// Splits `ca.pem` into the certificates of `key`, and the others.
    fn certificates_of(&self, key: &KeyPair) -> Result<(String, String), Error> {
        let is_own = |pem: &&str| {
            expiry::read_each(pem, |it| it.public_key().subject_public_key.data.to_vec())
                .eq([key.public_key_raw()])
        };
        let all = files::read(&self.ca_path())?.replace('\r', "").trim_end().to_owned() + "\n";
        Ok(all.split_inclusive("-----END CERTIFICATE-----\n").partition(is_own))
    }

    /// Puts these certificates in `ca.pem`, and in the users' credentials that are in its folder.
    fn trust(&self, ca: &str) -> Result<(), Error> {
        let revoked = self.revoked_for_clients()?;
        let users = self.credentials_paths().map(|path| Ok((CredentialsFile::load(&path)?, path)));
        let mut users = users.collect::<Result<Vec<_>, Error>>()?.into_iter();
        users.try_for_each(|(old, path)| CredentialsFile { ca: revoked.after(ca), ..old }.save(&path))?;
        files::write(&self.ca_path(), ca)
    }

    /// When its certificate expires, if the folder has that.
    pub fn expiry(&self) -> Option<Expiry> {
        Expiry::of(&files::read(&self.ca_path()).ok()?, "the authority's certificate in keys/ca.pem")
    }

    /// Fails unless it can sign.
    pub fn check_key(&self) -> Result<(), Error> {
        self.key().map(drop)
    }

    fn key(&self) -> Result<KeyPair, Error> {
        read_key(&self.dir.join(KEY))
    }

    /// The file with the key and the certificate of node `id`.
    pub fn node_path(&self, id: &str) -> PathBuf {
        self.keys_dir().join(files::of_node(id))
    }

    fn spare_path(&self, host: &str) -> PathBuf {
        self.keys_dir().join(files::of_spare(host))
    }

    fn ca_path(&self) -> PathBuf {
        self.keys_dir().join(files::CA)
    }

    /// The folder from which nodes get their [`Keys`](crate::Keys).
    pub fn keys_dir(&self) -> PathBuf {
        self.dir.join("keys")
    }

    /// The file that holds a user's [`Credentials`](crate::Credentials).
    pub fn credentials_path(&self, user: &str) -> PathBuf {
        self.dir.join(CREDENTIALS).join(format!("{user}.toml"))
    }

    /// Gives node `id` a new key and a certificate, valid for `identity` among its peers and for `hosts` among clients. Returns its file.
    pub fn issue_certificate(
        &self,
        id: &str,
        identity: PeerIdentity,
        hosts: &[&str],
    ) -> Result<PathBuf, Error> {
        let mut names: Vec<_> = hosts.iter().map(|&host| host.to_owned()).chain([identity.name()]).collect();
        names.dedup();
        self.issue(self.node_path(id), params(&format!("Skein node {id}"), names)?, 0)
    }

    /// Issues the key by which a spare on `host` proves itself to `skein heal`. Returns its file.
    pub fn issue_to_spare(&self, host: &str) -> Result<PathBuf, Error> {
        let least_end_s = self.revoked_for_clients()?.least_end_of_spares(host);
        self.issue(self.spare_path(host), params(SPARE, vec![host.to_owned()])?, least_end_s)
    }

    /// The hosts that have been issued one.
    pub fn spares(&self) -> Vec<String> {
        let files = std::fs::read_dir(self.keys_dir()).into_iter().flatten().flatten();
        let host = |name: &str| Some(name.strip_prefix("spare-")?.strip_suffix(".pem")?.to_owned());
        files.filter_map(|file| host(file.file_name().to_str()?)).collect()
    }

    fn issue(
        &self,
        path: PathBuf,
        mut params: CertificateParams,
        least_end_s: i64,
    ) -> Result<PathBuf, Error> {
        let (own_key, _lock) = (self.key()?, files::lock(&self.keys_dir())?);
        // Revocation goes by the end, so that must rise even within a second, or if the clock has been set back.
        let end_s = params.not_after.unix_timestamp().max(least_end_s).max(end_of(&path).unwrap_or(0) + 1);
        params.not_after = (SystemTime::UNIX_EPOCH + Duration::from_secs(end_s.unsigned_abs())).into();
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &Issuer::new(own_params(&own_key)?, own_key))?;
        self.keep_certificate(&path)?;
        files::write(&path, &(key.serialize_pem() + &certificate.pem()))?;
        Ok(path)
    }

    /// Adds a user, or gives one a new role and password. Returns the file with their credentials.
    pub fn set_user(&self, user: &str, role: Rights) -> Result<PathBuf, Error> {
        self.change_user(user, (Some(role), &Restrictions::default()), PasswordChange::Replace)
            .map(|_| self.credentials_path(user))
    }

    /// Changes a user's passwords, and whatever is given of their role and restrictions. A new password goes into their credentials.
    pub fn change_user(
        &self,
        user: &str,
        rights: (Option<Rights>, &Restrictions),
        change: PasswordChange,
    ) -> Result<(), Error> {
        let _lock = files::lock(&self.keys_dir())?;
        let mut users = Users::load(&self.users_path())?;
        if let Some(password) = users.change(user, rights, change)? {
            let ca = self.revoked_for_clients()?.after(&files::read(&self.ca_path())?);
            let file = CredentialsFile { user: user.to_owned(), password, ca };
            file.save(&self.credentials_path(user))?;
        }
        users.save(&self.users_path())
    }

    /// What a user may do, if there is one of this name.
    pub fn permissions_of(&self, user: &str) -> Result<Option<Permissions>, Error> {
        Ok(Users::load(&self.users_path())?.permissions_of(user))
    }

    /// Removes a user.
    pub fn remove_user(&self, user: &str) -> Result<(), Error> {
        let _lock = files::lock(&self.keys_dir())?;
        let mut users = Users::load(&self.users_path())?;
        users.remove(user)?;
        users.save(&self.users_path())?;
        // The password no longer works, and the file may have been moved to its user's machine.
        let _ = std::fs::remove_file(self.credentials_path(user));
        Ok(())
    }

    /// The list of users that nodes need.
    pub fn users_path(&self) -> PathBuf {
        self.keys_dir().join(files::USERS)
    }
}

fn read_key(path: &Path) -> Result<KeyPair, Error> {
    KeyPair::from_pem(&files::read_secret(path)?).map_err(files::malformed(path, "a key"))
}

/// When the certificate in this file ends, in Unix time.
fn end_of(path: &Path) -> Result<i64, Error> {
    let end_s = expiry::read_each(&files::read(path)?, |it| it.validity().not_after.timestamp()).next();
    end_s.ok_or(()).map_err(files::malformed(path, "a certificate"))
}

/// The same for a certificate from that time.
fn end_if_issued_at(time: SystemTime) -> i64 {
    (time + VALID_DAYS * DAY).duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_secs() as i64)
}

/// Not the library's default of P-384, whose signatures are much slower.
fn new_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// The name comes from the key, so that two clusters' authorities differ and the key is all that has to be kept.
fn name_of(key: &KeyPair) -> String {
    format!("Skein authority {}", hex::encode(&key.public_key_raw()[1..9]))
}

fn own_params(key: &KeyPair) -> Result<CertificateParams, Error> {
    let mut params = params(&name_of(key), vec![])?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    // Browsers refuse a renewed certificate that has the old one's serial number.
    params.serial_number = Some(params.not_after.unix_timestamp().unsigned_abs().into());
    Ok(params)
}

fn params(subject: &str, names: Vec<String>) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // It must cover the fixed time at which nodes check it, and should suit a client whose clock is behind.
    params.not_before = SystemTime::UNIX_EPOCH.into();
    params.not_after = (SystemTime::now() + VALID_DAYS * DAY).into();
    Ok(params)
}
