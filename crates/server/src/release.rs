//! Which program this is.

use std::fs::File;
use std::io::{self, Read};
use std::sync::LazyLock;

use skein_data::Level;
use skein_monitoring::Release;

/// With a lower level in this variable, the program stands in for an earlier release in tests and rehearsals. It then opens the same
/// folders, and joins the same clusters, as one whose newest level that was.
const NEWEST_LEVEL: &str = "SKEIN_NEWEST_LEVEL";

/// The linker puts the sizes of a program's parts, and a hash of them all, within this many bytes of its start.
const HEAD_BYTES: u64 = 4 << 10;

/// The running program.
pub fn release() -> &'static Release {
    static RELEASE: LazyLock<Release> = LazyLock::new(|| {
        let cap = std::env::var(NEWEST_LEVEL).ok().and_then(|level| level.parse().ok());
        let build = build().map(|build| format!("+{build:08x}")).unwrap_or_default();
        Release {
            version: format!("{}{build}", env!("CARGO_PKG_VERSION")),
            oldest: Level::OLDEST,
            newest: cap.map_or(Level::NEWEST, |cap| Level(cap).clamp(Level::OLDEST, Level::NEWEST)),
        }
    });
    &RELEASE
}

/// Tells two builds of one version apart.
fn build() -> io::Result<u32> {
    // The first path leads to the running program even if its file has been replaced.
    let program = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
    let mut head = Vec::new();
    program.take(HEAD_BYTES).read_to_end(&mut head)?;
    Ok(crc32fast::hash(&head))
}
