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
    #[serde(with = "hex")]
    password_sha256: [u8; 32],
}

impl Users {
    pub fn load(path: &Path) -> Result<Self, Error> {
        toml::from_str(&files::read(path)?).map_err(files::malformed(path, "a list of users"))
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write(path, &toml::to_string(self).expect("users can be written as TOML"))
    }

    /// Adds or replaces a user, and returns their new password.
    pub fn set_user(&mut self, name: &str, role: Rights) -> Result<String, Error> {
        let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
        if !plain || !(1..=64).contains(&name.len()) {
            return Err(Error::BadName(name.to_owned()));
        }
        let random = generate::<[u8; 32]>(&SystemRandom::new()).expect("the system gives random numbers");
        let password = hex::encode(random.expose());
        self.0.insert(name.to_owned(), User { role, password_sha256: hash(password.as_bytes()) });
        Ok(password)
    }

    pub fn remove(&mut self, name: &str) -> Result<(), Error> {
        self.0.remove(name).map(drop).ok_or_else(|| Error::NoSuchUser(name.to_owned()))
    }

    pub fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Rights> {
        let hash = hash(password);
        let user = self.0.get(str::from_utf8(name).ok()?)?;
        bool::from(user.password_sha256.ct_eq(&hash)).then_some(user.role)
    }
}

fn hash(password: &[u8]) -> [u8; 32] {
    digest(&SHA256, password).as_ref().try_into().expect("SHA-256 has 32 bytes")
}
