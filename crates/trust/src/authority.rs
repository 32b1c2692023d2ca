//! Issues a cluster's certificates and manages its users.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use skein_data::Rights;

use crate::credentials::CredentialsFile;
use crate::users::Users;
use crate::{Error, Expiry, PeerIdentity, expiry, files};

const KEY: &str = "authority.key";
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
        Users::default().save(&self.users_path())?;
        files::write(&self.dir.join(KEY), &key.serialize_pem())
    }

    /// Extends its certificate, also in the users' credentials that are in its folder. Its key and name stay, so the old
    /// certificate and the new one vouch for the same nodes.
    pub fn renew(&self) -> Result<(), Error> {
        let (key, _lock) = (self.key()?, files::lock(&self.keys_dir())?);
        let old = files::read(&self.ca_path())?;
        let keys = expiry::read_each(&old, |it| it.public_key().subject_public_key.data.to_vec());
        if !keys.eq([key.public_key_raw()]) {
            return Err(Error::OtherAuthority(self.ca_path()));
        }
        let paths = std::fs::read_dir(self.dir.join(CREDENTIALS)).into_iter().flatten().flatten();
        let paths = paths.map(|entry| entry.path()).filter(|path| path.extension() == Some("toml".as_ref()));
        let users = paths.map(|path| Ok((CredentialsFile::load(&path)?, path)));
        let users = users.collect::<Result<Vec<_>, Error>>()?;
        let ca = own_params(&key)?.self_signed(&key)?.pem();
        users
            .into_iter()
            .try_for_each(|(old, path)| CredentialsFile { ca: ca.clone(), ..old }.save(&path))?;
        files::write(&self.ca_path(), &ca)
    }

    /// When its certificate expires, if the folder has that.
    pub fn expiry(&self) -> Option<Expiry> {
        Expiry::of(&files::read(&self.ca_path()).ok()?, "the authority's certificate in keys/ca.pem")
    }

    fn key(&self) -> Result<KeyPair, Error> {
        let path = self.dir.join(KEY);
        KeyPair::from_pem(&files::read_secret(&path)?).map_err(files::malformed(&path, "a key"))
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
        let own_key = self.key()?;
        let mut names: Vec<_> = hosts.iter().map(|&host| host.to_owned()).chain([identity.name()]).collect();
        names.dedup();
        let mut params = params(&format!("Skein node {id}"), names)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = params.signed_by(&key, &Issuer::new(own_params(&own_key)?, own_key))?;
        let _lock = files::lock(&self.keys_dir())?;
        let path = files::of_node(&self.keys_dir(), id);
        files::write(&path, &(key.serialize_pem() + &certificate.pem()))?;
        Ok(path)
    }

    /// Adds a user, or gives one a new role and password. Returns the file with their credentials.
    pub fn set_user(&self, user: &str, role: Rights) -> Result<PathBuf, Error> {
        let _lock = files::lock(&self.keys_dir())?;
        let mut users = Users::load(&self.users_path())?;
        let (password, ca) = (users.set_user(user, role)?, files::read(&self.ca_path())?);
        let (file, path) =
            (CredentialsFile { user: user.to_owned(), password, ca }, self.credentials_path(user));
        file.save(&path)?;
        users.save(&self.users_path())?;
        Ok(path)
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

/// Not the library's default of P-384, whose signatures are much slower.
fn new_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// The name comes from the key, so that two clusters' authorities differ and the key is all that has to be kept.
fn own_params(key: &KeyPair) -> Result<CertificateParams, Error> {
    let mut params =
        params(&format!("Skein authority {}", hex::encode(&key.public_key_raw()[1..9])), vec![])?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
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
