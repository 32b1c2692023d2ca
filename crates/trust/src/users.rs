//! `users.toml`: who may log in.
//!
//! Nobody chooses a password: each is 256 random bits. So one round of SHA-256 protects it as well as a slow hash
//! would, and an attacker cannot make a node spend much CPU by guessing.

use std::collections::BTreeMap;
use std::path::Path;

use ring::digest::{SHA256, digest};
use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};
use skein_data::Rights;
use subtle::ConstantTimeEq;

use crate::{Error, files};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Users(BTreeMap<String, User>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct User {
    role: Rights,
    password_sha256: Hash,
    /// It works too, while clients move to the new one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    old_password_sha256: Option<Hash>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hash(#[serde(with = "hex")] [u8; 32]);

/// What happens to a user's passwords.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PasswordChange {
    /// A new one takes the place of all. This also makes a new user.
    Replace,
    /// A new one works beside the present one.
    Add,
    /// Only the newer of two stays.
    DropOld,
    /// Nothing.
    Keep,
}

impl Users {
    pub fn load(path: &Path) -> Result<Self, Error> {
        toml::from_str(&files::read(path)?).map_err(files::malformed(path, "a list of users"))
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write(path, &self.to_text())
    }

    pub fn to_text(&self) -> String {
        toml::to_string(self).expect("users can be written as TOML")
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn role_of(&self, name: &str) -> Option<Rights> {
        Some(self.0.get(name)?.role)
    }

    /// Adds or changes a user, and returns their new password if they get one. Without a `role` they keep theirs.
    pub fn change(
        &mut self,
        name: &str,
        role: Option<Rights>,
        change: PasswordChange,
    ) -> Result<Option<String>, Error> {
        let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
        if !plain || !(1..=64).contains(&name.len()) {
            return Err(Error::BadName(name.to_owned()));
        }
        let random = generate::<[u8; 32]>(&SystemRandom::new()).expect("the system gives random numbers");
        let password = hex::encode(random.expose());
        let (new, missing) = (hash(password.as_bytes()), || Error::NoSuchUser(name.to_owned()));
        let role = role.or(self.role_of(name)).ok_or_else(missing)?;
        let (password_sha256, old_password_sha256, password) = match (change, self.0.get(name)) {
            (PasswordChange::Replace, _) => (new, None, Some(password)),
            (_, None) => return Err(missing()),
            (PasswordChange::Add, Some(User { old_password_sha256: Some(_), .. })) => {
                return Err(Error::TwoPasswords(name.to_owned()));
            }
            (PasswordChange::Add, Some(user)) => (new, Some(user.password_sha256), Some(password)),
            (PasswordChange::DropOld, Some(user)) => (user.password_sha256, None, None),
            (PasswordChange::Keep, Some(user)) => (user.password_sha256, user.old_password_sha256, None),
        };
        self.0.insert(name.to_owned(), User { role, password_sha256, old_password_sha256 });
        Ok(password)
    }

    pub fn remove(&mut self, name: &str) -> Result<(), Error> {
        self.0.remove(name).map(drop).ok_or_else(|| Error::NoSuchUser(name.to_owned()))
    }

    pub fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Rights> {
        let hash = hash(password);
        let user = self.0.get(str::from_utf8(name).ok()?)?;
        let mut known = [user.password_sha256].into_iter().chain(user.old_password_sha256);
        known.any(|known| known.0.ct_eq(&hash.0).into()).then_some(user.role)
    }
}

fn hash(password: &[u8]) -> Hash {
    Hash(digest(&SHA256, password).as_ref().try_into().expect("SHA-256 has 32 bytes"))
}
