//! Builds the simulator's tests from a patched copy of the workspace.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::patch::Patched;

/// The test programs of the copy.
pub struct Tests {
    pub sim: PathBuf,
    pub exhaustive: PathBuf,
    /// The folder to run them in.
    pub folder: PathBuf,
}

pub fn build(root: &Path, patched: &Patched) -> Result<Tests> {
    let target = root.join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
    let copy = target.join("mutants");

    // The copy shares the target folder, to reuse compiled dependencies. Its crates get a version of their own, or Cargo
    // would take their artifacts for those of the real crates.
    let mut manifest: toml::Table = fs::read_to_string(root.join("Cargo.toml"))?.parse()?;
    manifest["workspace"]["package"]["version"] = "0.0.0-mutants".into();
    let mut patched = patched.clone();
    patched.insert("Cargo.toml".into(), manifest.to_string());
    for path in ["Cargo.toml", "Cargo.lock", "crates", "testing"] {
        mirror(root, &copy, Path::new(path), &patched)?;
    }

    // `--workspace` selects the same features of the dependencies as CI's other builds.
    let output = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()))
        .args(["test", "--no-run", "--workspace", "--test", "sim", "--test", "exhaustive"])
        .arg("--message-format=json")
        .env("CARGO_TARGET_DIR", &target)
        .current_dir(&copy)
        .stderr(Stdio::inherit())
        .output()?;
    let messages: Vec<Value> =
        String::from_utf8(output.stdout)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    let errors = messages.iter().map(|line| &line["message"]).filter(|message| message["level"] == "error");
    let errors: String = errors.filter_map(|error| error["rendered"].as_str()).collect();
    ensure!(output.status.success(), "{errors}The patched copy in {} does not build.", copy.display());
    let program = |name: &str| {
        let mut artifacts = messages.iter().filter(|line| line["target"]["name"] == name);
        artifacts
            .find_map(|line| line["executable"].as_str().map(PathBuf::from))
            .context("a test was not built")
    };
    Ok(Tests { sim: program("sim")?, exhaustive: program("exhaustive")?, folder: copy.join("testing/sim") })
}

/// Makes `path` in the copy what it is in the workspace, or in `patched`. A file that is up to date is left alone, so that
/// Cargo does not rebuild it.
fn mirror(root: &Path, copy: &Path, path: &Path, patched: &Patched) -> Result<()> {
    let (from, to) = (root.join(path), copy.join(path));
    if from.is_file() {
        let contents = patched.get(path).map_or_else(|| fs::read(&from), |text| Ok(text.clone().into()))?;
        if fs::read(&to).ok().as_ref() != Some(&contents) {
            fs::create_dir_all(copy.join(path.parent().unwrap_or(path)))?;
            fs::write(&to, contents)?;
        }
        return Ok(());
    }
    for entry in fs::read_dir(&to).into_iter().flatten() {
        let entry = entry?;
        if !from.join(entry.file_name()).exists() {
            fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
        }
    }
    for entry in fs::read_dir(&from)? {
        let name = entry?.file_name();
        if name != "target" {
            mirror(root, copy, &path.join(name), patched)?;
        }
    }
    Ok(())
}
