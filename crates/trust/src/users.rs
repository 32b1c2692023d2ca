//! `users.toml`: who may log in.
//!
//! Nobody chooses a password: each is 256 random bits. So one round of SHA-256 protects it as well as a slow hash
//! would, and an attacker cannot make a node spend much CPU by guessing.
//!
//! A restricted user's lines begin with `#>`. Release 0.3.0 takes those for comments, and so lets that user do nothing. It would reject a new
//! field, and a node that rejects the file keeps its former users with their former rights.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use ring::digest::{SHA256, digest};
use ring::rand::{SystemRandom, generate};
use serde::{Deserialize, Serialize};
use skein_data::{Acl, Blob, Database, MAX_PATTERN_BYTES, Patterns, Permissions, Rights};
use subtle::ConstantTimeEq;

use crate::{Error, files};

const MARK: &str = "#>";
const LEGEND: &str = "# The lines that begin with #> are in force. They hide restricted users from releases that cannot restrict them.";

/// Each script of a user takes all its patterns to a leader.
const MAX_PATTERNS: usize = 64;

#[derive(Default, Deserialize)]
pub(crate) struct Users(BTreeMap<String, User>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct User {
    role: Rights,
    password_sha256: Hash,
    /// It works too, while clients move to the new one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    old_password_sha256: Option<Hash>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    only: Option<ListedAcl>,
}

/// What a restricted user's lines must have. The databases are written last.
#[derive(Deserialize)]
struct Restricted {
    #[serde(rename = "only")]
    _only: LastList,
}

#[derive(Deserialize)]
struct LastList {
    #[serde(rename = "databases")]
    _databases: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Restrictions", into = "Restrictions")]
struct ListedAcl(Arc<Acl>);

/// What a user is kept to. In a change, a list that is `None` stays as it was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restrictions {
    /// The patterns of the keys that it may read and write.
    pub keys: Option<Vec<String>>,
    /// Those of further keys that it may read.
    pub read_keys: Option<Vec<String>>,
    /// Those of its channels.
    pub channels: Option<Vec<String>>,
    /// The numbers of its databases.
    pub databases: Option<Vec<u8>>,
}

impl Restrictions {
    fn applied_to(&self, old: Acl) -> Result<Acl, Error> {
        let patterns = |new: &Option<Vec<String>>, old: Patterns| match new {
            Some(new) if new.len() > MAX_PATTERNS || new.iter().any(|it| it.len() > MAX_PATTERN_BYTES) => {
                Err(Error::BadRestriction("a list may have 64 patterns of 256 bytes each"))
            }
            Some(new) => {
                Ok(Vec::from_iter(new.iter().filter(|it| !it.is_empty()).map(|it| Blob::from(&it[..])))
                    .into())
            }
            None => Ok(old),
        };
        // Keys that may only be read mean nothing beside the right to write all.
        let keys = if self.read_keys.iter().flatten().any(|it| !it.is_empty()) && old.allows_all(true) {
            Vec::new().into()
        } else {
            old.keys
        };
        let databases = self.databases.as_ref().map(|all| all.iter().copied().map(Database::new).collect());
        Ok(Acl {
            keys: patterns(&self.keys, keys)?,
            read_keys: patterns(&self.read_keys, old.read_keys)?,
            channels: patterns(&self.channels, old.channels)?,
            databases: databases
                .unwrap_or(Some(old.databases))
                .ok_or(Error::BadRestriction("the databases are 0 to 15"))?,
        })
    }
}

impl From<&Acl> for Restrictions {
    fn from(acl: &Acl) -> Self {
        let texts = |all: &Patterns| Some(all.iter().map(|it| String::from_utf8_lossy(it).into()).collect());
        Self {
            keys: texts(&acl.keys),
            read_keys: texts(&acl.read_keys),
            channels: texts(&acl.channels),
            databases: Some(acl.databases.iter().map(Database::number).collect()),
        }
    }
}

impl From<ListedAcl> for Restrictions {
    fn from(listed: ListedAcl) -> Self {
        Self::from(&*listed.0)
    }
}

impl TryFrom<Restrictions> for ListedAcl {
    type Error = Error;

    fn try_from(listed: Restrictions) -> Result<Self, Error> {
        Ok(Self(listed.applied_to(Acl::everything())?.into()))
    }
}

impl User {
    fn permissions(&self) -> Permissions {
        Permissions { role: self.role, acl: self.only.clone().map(|listed| listed.0) }
    }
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
        let text = files::read(path)?;
        let lines = Vec::from_iter(text.lines().map(|line| behind_mark(line).unwrap_or(line)));
        let malformed = || files::malformed(path, "a list of users");
        // A file that has been cut short must not lift a restriction.
        let marked = Vec::from_iter(text.lines().filter_map(behind_mark));
        toml::from_str::<BTreeMap<String, Restricted>>(&marked.join("\n")).map_err(malformed())?;
        toml::from_str(&lines.join("\n")).map_err(malformed())
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write(path, &self.to_text())
    }

    pub fn to_text(&self) -> String {
        let text_of = |is_restricted| {
            let some = self.0.iter().filter(|(_, user)| user.only.is_some() == is_restricted);
            toml::to_string(&BTreeMap::from_iter(some)).expect("users can be written as TOML")
        };
        let mark = |line: &str| if line.is_empty() { "\n".into() } else { format!("{MARK} {line}\n") };
        let marked = String::from_iter(text_of(true).lines().map(mark));
        if marked.is_empty() { text_of(false) } else { format!("{}\n{LEGEND}\n{marked}", text_of(false)) }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn permissions_of(&self, name: &str) -> Option<Permissions> {
        self.0.get(name).map(User::permissions)
    }

    /// Adds or changes a user, and returns their new password if they get one. Without a `role` they keep theirs.
    pub fn change(
        &mut self,
        name: &str,
        (role, restrictions): (Option<Rights>, &Restrictions),
        change: PasswordChange,
    ) -> Result<Option<String>, Error> {
        let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
        if !plain || !(1..=64).contains(&name.len()) {
            return Err(Error::BadName(name.to_owned()));
        }
        let random = generate::<[u8; 32]>(&SystemRandom::new()).expect("the system gives random numbers");
        let password = hex::encode(random.expose());
        let (new, missing) = (hash(password.as_bytes()), || Error::NoSuchUser(name.to_owned()));
        let former = self.permissions_of(name);
        let role = role.or(former.as_ref().map(|it| it.role)).ok_or_else(missing)?;
        let acl = former.and_then(|it| it.acl).map_or_else(Acl::everything, Arc::unwrap_or_clone);
        let acl = restrictions.applied_to(acl)?;
        let is_open =
            acl.allows_all(true) && acl.channels.covers(b"*") && acl.databases.iter().eq(Database::all());
        let only = (!is_open).then(|| ListedAcl(acl.into()));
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
        self.0.insert(name.to_owned(), User { role, password_sha256, old_password_sha256, only });
        self.check_has_unrestricted().map(|()| password)
    }

    pub fn remove(&mut self, name: &str) -> Result<(), Error> {
        self.0.remove(name).ok_or_else(|| Error::NoSuchUser(name.to_owned()))?;
        self.check_has_unrestricted()
    }

    /// Release 0.3.0 would find no user, and reject the file.
    fn check_has_unrestricted(&self) -> Result<(), Error> {
        match !self.is_empty() && self.0.values().all(|user| user.only.is_some()) {
            true => Err(Error::BadRestriction("one user must stay without restrictions")),
            false => Ok(()),
        }
    }

    pub fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<Permissions> {
        let hash = hash(password);
        let user = self.0.get(str::from_utf8(name).ok()?)?;
        let mut known = [user.password_sha256].into_iter().chain(user.old_password_sha256);
        known.any(|known| known.0.ct_eq(&hash.0).into()).then(|| user.permissions())
    }
}

/// The rest of a marked line. No spacing may turn that into a comment, since a list that is missing sets no limit.
fn behind_mark(line: &str) -> Option<&str> {
    let rest = line.trim_start().strip_prefix(MARK)?;
    Some(rest.strip_prefix(' ').unwrap_or(rest))
}

fn hash(password: &[u8]) -> Hash {
    Hash(digest(&SHA256, password).as_ref().try_into().expect("SHA-256 has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_restricted_shop() -> Users {
        let mut users = Users::default();
        let list = |pattern: &str| Some(vec![pattern.to_owned()]);
        let only = Restrictions {
            keys: list("shop:*"),
            read_keys: None,
            channels: list("news"),
            databases: Some(vec![3]),
        };
        for (name, only) in [("admin", &Restrictions::default()), ("shop", &only)] {
            users.change(name, (Some(Rights::Admin), only), PasswordChange::Replace).unwrap();
        }
        users
    }

    #[test]
    fn a_marked_line_is_in_force_however_it_is_spaced() {
        let (users, file) = (with_restricted_shop(), tempfile::NamedTempFile::new().unwrap());
        for mark in ["#>", "#>\t", "#>  ", "  #> "] {
            std::fs::write(file.path(), users.to_text().replace("#> keys", &format!("{mark}keys"))).unwrap();
            let found = Users::load(file.path()).unwrap().permissions_of("shop");
            assert!(found == users.permissions_of("shop"), "{mark:?}");
        }
    }

    #[test]
    fn a_file_that_is_cut_anywhere_gives_no_user_more_rights() {
        let (users, file) = (with_restricted_shop(), tempfile::NamedTempFile::new().unwrap());
        let text = users.to_text();
        for length in (0..=text.len()).rev() {
            std::fs::write(file.path(), &text[..length]).unwrap();
            let found = Users::load(file.path()).ok().and_then(|it| it.permissions_of("shop"));
            assert!(found == users.permissions_of("shop") || found.is_none(), "{}", &text[..length]);
            assert!(found.is_some() || length < text.len());
        }
    }
}
