//! Reading and writing files that hold secrets.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::{Error, durably};

pub(crate) const CA: &str = "ca.pem";
pub(crate) const USERS: &str = "users.toml";
pub(crate) const REVOKED: &str = "revoked.txt";

/// The file with the key of node `id`. The prefix keeps a node called `ca` from doing harm.
pub(crate) fn of_node(id: &str) -> String {
    format!("node-{id}.pem")
}

/// The file with the key of the spares on `host`.
pub(crate) fn of_spare(host: &str) -> String {
    format!("spare-{}.pem", host.to_ascii_lowercase())
}

/// It leaves out the byte order mark that some editors add.
pub(crate) fn read(path: &Path) -> Result<String, Error> {
    let text = fs::read_to_string(path).map_err(|cause| Error::File {
        action: "read",
        path: path.to_owned(),
        cause,
    })?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// A file that does not exist counts as empty.
pub(crate) fn read_if_any(path: &Path) -> Result<String, Error> {
    if path.exists() { read(path) } else { Ok(String::new()) }
}

/// The file's group may read it, as that is how service managers hand secrets over.
pub(crate) fn read_secret(path: &Path) -> Result<String, Error> {
    match fs::metadata(path) {
        Ok(file) if file.permissions().mode() & 0o006 != 0 => Err(Error::Exposed(path.to_owned())),
        _ => read(path),
    }
}

/// Waits for other commands that change a folder, and keeps them waiting until the result is dropped.
pub fn lock(dir: &Path) -> Result<File, Error> {
    let locked = File::open(dir).and_then(|file| file.lock().map(|()| file));
    locked.map_err(|cause| Error::File { action: "lock", path: dir.to_owned(), cause })
}

/// Writes the file atomically and durably, readable only by its owner. Its writers must take turns.
pub fn write(path: &Path, text: &str) -> Result<(), Error> {
    let draft = path.with_extension("draft");
    let write = || {
        durably::create_dirs(&std::path::absolute(path)?.with_file_name(""), 0o700)?;
        durably::write_through(&draft, path, text, 0o600)
    };
    write().map_err(|cause| Error::File { action: "write", path: path.to_owned(), cause })
}

/// For `map_err`. The parser's own error is dropped, since it would quote the file.
pub(crate) fn malformed<E>(path: &Path, expected: &'static str) -> impl FnOnce(E) -> Error {
    move |_| Error::Malformed { path: path.to_owned(), expected }
}

#[test]
fn a_byte_order_mark_is_no_part_of_a_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "\u{feff}# revoked").unwrap();
    assert_eq!(read(file.path()).unwrap(), "# revoked");
}
