//! What a failed round leaves behind, beside the cluster's own logs and data.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;
use skein_cluster::ClusterStatus;

use crate::checker::elle_history;
use crate::history::Operation;
use crate::{InjectedFault, RoundReport};

pub fn keep(
    dir: &Path,
    findings: &RoundReport,
    operations: &[Operation],
    fault_log: &[InjectedFault],
    last_status: &ClusterStatus,
) -> io::Result<()> {
    let violations: String = findings.violations.iter().map(|violation| format!("{violation}\n\n")).collect();
    fs::write(dir.join("violations.txt"), violations)?;
    fs::write(dir.join("timeline.html"), &findings.timeline)?;
    fs::write(dir.join("status.json"), serde_json::to_vec_pretty(last_status)?)?;
    // Elle itself reads this too.
    fs::write(dir.join("history.jsonl"), elle_history(operations))?;
    write_lines(&dir.join("faults.jsonl"), fault_log)?;
    write_lines(&dir.join("operations.jsonl"), operations)
}

fn write_lines(path: &Path, items: &[impl Serialize]) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for item in items {
        serde_json::to_writer(&mut file, item)?;
        writeln!(file)?;
    }
    file.flush()
}
