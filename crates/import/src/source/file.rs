//! Reads a file or standard input. Its first bytes tell whether it is RDB or JSON.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::json;
use crate::progress::{Progress, Stage};
use crate::staging::Intake;

/// How gzip, Zstandard, LZ4, xz, bzip2 and zip files begin.
const COMPRESSED: [&[u8]; 6] =
    [b"\x1f\x8b", b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18", b"\xfd7zXZ", b"BZh", b"PK\x03"];
const AOF_ADVICE: &str = "Load it into a server, and import from that or from the file that SAVE writes";

pub(super) fn read(path: &Path, intake: &mut Intake) -> Result<()> {
    if path == "-" {
        intake.begin(Stage::ReadingFile, None);
        return read_any(io::stdin().lock(), intake).context("cannot read standard input");
    }
    let mut read = || {
        let file = File::open(path)?;
        let size = Some(file.metadata()?).filter(|about| about.is_file()).map(|about| about.len());
        intake.begin(Stage::ReadingFile, size);
        read_any(file, intake)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn read_any(input: impl Read, intake: &mut Intake) -> Result<()> {
    let (mut input, mut start) = (Counted { input, progress: intake.progress }, Vec::new());
    input.by_ref().take(skein_rdb::MAGIC_BYTES as u64).read_to_end(&mut start)?;
    ensure!(!start.is_empty(), "it is empty, as after an export that has failed");
    let mut input = BufReader::with_capacity(256 << 10, start.chain(input));
    if skein_rdb::has_magic(&start) {
        skein_rdb::read_file(&mut input, intake)?;
        let mut rest = Vec::new();
        input.take(41).read_to_end(&mut rest)?;
        // `redis-cli --rdb -` passes on the mark with which a server ends a transfer.
        let is_mark = rest.len() == 40 && rest.iter().all(u8::is_ascii_hexdigit);
        ensure!(
            rest.is_empty() || is_mark,
            "more follows its RDB data, as in an append-only file. {AOF_ADVICE}"
        );
        Ok(())
    } else if COMPRESSED.iter().any(|magic| start.starts_with(magic)) {
        bail!("it is compressed. Decompress it, or pipe it in and give - for the file")
    } else if start.starts_with(b"VCS") || start.starts_with(b"*") {
        bail!("it is an append-only file, or one that Valkey has compressed as a whole. {AOF_ADVICE}")
    } else {
        json::read(input, intake).context("it is not an RDB file, and as JSON lines it fails")
    }
}

struct Counted<'a, R> {
    input: R,
    progress: &'a dyn Progress,
}

impl<R: Read> Read for Counted<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.input.read(buffer).inspect(|&count| self.progress.advance(count as u64))
    }
}
