//! Upgrade fixtures: the folders of local clusters that earlier releases wrote, which every later one must open whole.
//!
//! Each is an archive under `fixtures/`, with `cluster.toml`, the nodes' folders, and [what clients were told](Expected). The
//! test `upgrades` of `skein-cli` opens them all. **Never change or remake a fixture.** To add those of a release:
//!
//! ```sh
//! cargo run -p skein-upgrade -- --skein RELEASED_BINARY --level L --to testing/upgrade/fixtures/format-N-level-L killed backed-up
//! ```
//!
//! A folder that ends in `under-0.3.0` has clusters that that release ran without their being finalized.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use skein_cluster::resp::Reply;

/// The file in an archive that holds [`Expected`].
pub const EXPECTED_FILE: &str = "expected.json";

/// The place of the backups in the archive `backed-up`.
pub const BACKUPS: &str = "backups";
/// Its export, which has the keys of the last [moment](Expected::moments).
pub const EXPORT: &str = "export.json";
/// The only key that was written after those, and after the [cursor](Expected::cursor).
pub const LAST_KEY: &str = "last";

/// What the clients of a fixture's cluster knew when it ended. Old archives hold this, so a new field needs a default.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Expected {
    /// Every key but those of `transfers` and `expiring`, named as by [`all_keys`].
    pub keys: BTreeMap<String, Dump>,
    /// Keys that had only seconds left.
    pub expiring: Vec<String>,
    /// Blocks that were answered under a token.
    pub answered: Vec<Answered>,
    /// The load that ran until the end.
    pub transfers: Vec<Transfer>,
    /// The Unix time and the keys of each backup.
    #[serde(default)]
    pub moments: Vec<(u64, BTreeMap<String, Dump>)>,
    /// A cursor of the feed.
    #[serde(default)]
    pub cursor: String,
}

/// All that a client can see of a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dump {
    /// Its type, its elements, and what looking each of those up by name gives.
    pub value: Vec<String>,
    /// Its `PTTL`.
    pub left_ms: i64,
    /// The `HPTTL` of each field that has a deadline.
    #[serde(default)]
    pub fields_left_ms: BTreeMap<String, i64>,
}

/// A block, and the answer that its token has saved.
#[derive(Debug, Serialize, Deserialize)]
pub struct Answered {
    /// The arguments of `ONCE`.
    pub token: String,
    /// From `MULTI` to `EXEC`, after a `SELECT` if its database is not 0.
    pub commands: Vec<String>,
    /// The reply to `EXEC`.
    pub reply: Reply,
}

/// A transaction on two keys of its own, on two shards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// The keys.
    pub keys: [String; 2],
    /// Their values without it.
    pub before: [String; 2],
    /// Their values with it.
    pub after: [String; 2],
    /// The lifetime that they were given, or -1.
    pub left_ms: i64,
    /// The arguments of its `ONCE`, if it has one.
    pub token: Option<String>,
    /// `None` if it may end either way.
    pub commits: Option<bool>,
}

/// The archive called `name` of each disk format and level that has one, oldest first.
pub fn archives(name: &str) -> Result<Vec<PathBuf>> {
    let formats = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures"))?;
    let paths = formats.map(|format| Ok(format?.path().join(format!("{name}.tar.zst"))));
    let mut found = paths.collect::<Result<Vec<_>>>()?;
    found.retain(|path| path.exists());
    found.sort();
    anyhow::ensure!(!found.is_empty(), "there is no fixture {name}");
    Ok(found)
}

/// Unpacks an archive as the local cluster `dir`.
pub fn unpack(archive: &Path, dir: &Path) -> Result<Expected> {
    tar::Archive::new(zstd::Decoder::new(File::open(archive)?)?).unpack(dir)?;
    Ok(serde_json::from_slice(&fs::read(dir.join(EXPECTED_FILE))?)?)
}

/// The strings of an array.
pub fn strings(reply: Reply) -> Result<Vec<String>> {
    let Reply::Array(items) = reply else { bail!("{reply:?} is no array") };
    let string = |item| match item {
        Reply::Text(text) => Ok(text),
        Reply::Integer(number) => Ok(number.to_string()),
        other => bail!("{other:?} is no string"),
    };
    items.into_iter().map(string).collect()
}

/// The strings and numbers in a reply, however they are nested.
fn leaves(reply: Reply) -> Vec<Reply> {
    match reply {
        Reply::Array(items) => items.into_iter().flat_map(leaves).collect(),
        leaf => vec![leaf],
    }
}

/// The keys of all databases. Outside database 0, a name comes after its database's number and a space.
///
/// `ask` sends a pipeline, and returns the last reply.
pub fn all_keys(mut ask: impl FnMut(&[String]) -> Result<Reply>) -> Result<BTreeSet<String>> {
    let mut keys = BTreeSet::new();
    for database in 0..16 {
        let select = format!("SELECT {database}");
        if !lacks_level(&ask(std::slice::from_ref(&select))?) {
            let names = strings(ask(&[select, "KEYS *".into()])?)?.into_iter();
            keys.extend(names.map(|name| if database == 0 { name } else { format!("{database} {name}") }));
        }
    }
    Ok(keys)
}

fn lacks_level(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(why) if why.contains("needs level"))
}

impl Dump {
    /// Reads one of [`all_keys`].
    pub fn of(key: &str, mut ask: impl FnMut(&[String]) -> Result<Reply>) -> Result<Self> {
        let (database, key) = key.split_once(' ').unwrap_or(("0", key));
        let mut ask = |command| ask(&[format!("SELECT {database}"), command]);
        let Reply::Status(kind) = ask(format!("TYPE {key}"))? else { bail!("{key} has no type") };
        let (listing, lookup) = match kind.as_str() {
            "string" => (format!("MGET {key}"), None),
            "list" => (format!("LRANGE {key} 0 -1"), None),
            "hash" => (format!("HKEYS {key}"), Some("HMGET")),
            "set" => (format!("SMEMBERS {key}"), Some("SMISMEMBER")),
            "zset" => (format!("ZRANGE {key} 0 -1"), Some("ZMSCORE")),
            "stream" => (format!("XRANGE {key} - +"), None),
            other => bail!("the type of {key} is {other}"),
        };
        let mut listed = leaves(ask(listing)?);
        // These are the streams of `groups.txt`.
        if key.ends_with(":jobs") {
            listed.extend(leaves(ask(format!("XPENDING {key} g"))?));
        }
        let mut elements = strings(Reply::Array(listed))?;
        if matches!(kind.as_str(), "hash" | "set") {
            elements.sort();
        }
        let mut fields_left_ms = BTreeMap::new();
        if kind == "hash" {
            let times = ask(format!("HPTTL {key} FIELDS {} {}", elements.len(), elements.join(" ")))?;
            for (name, time) in
                elements.iter().zip(if lacks_level(&times) { vec![] } else { strings(times)? })
            {
                if time != "-1" {
                    fields_left_ms.insert(name.clone(), time.parse()?);
                }
            }
        }
        if let Some(lookup) = lookup {
            elements.extend(strings(ask(format!("{lookup} {key} {}", elements.join(" ")))?)?);
        }
        let Reply::Integer(left_ms) = ask(format!("PTTL {key}"))? else { bail!("{key} has no PTTL") };
        Ok(Self { value: [vec![kind], elements].concat(), left_ms, fields_left_ms })
    }
}
